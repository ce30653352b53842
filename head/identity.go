package head

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"keelstone.example/treepollen/internal/machine/vouched"
)

// Each kind of key signs another message for one checkpoint, and the first signature gives a head its
// identity. So the order of keys is fixed here, and never follows the order in which they are listed.

func compareKeys(a, b *key) int {
	return cmp.Or(cmp.Compare(a.rank(), b.rank()), bytes.Compare(a.id[:], b.id[:]), cmp.Compare(a.name, b.name))
}

func compareSignatures(a, b signature) int { return compareKeys(a.key, b.key) }

const (
	rankCT = iota // first, so that a checkpoint is the same head as its JSON form
	rankText
	rankCosignature
	rankMLDSA // last, so that extension lines stay if any key has signed them
)

func (k *key) rank() int {
	switch k.kind {
	case typeRFC6962:
		return rankCT
	case typeCosignature:
		return rankCosignature
	case typeMLDSA:
		return rankMLDSA
	default:
		return rankText
	}
}

// Form is a way in which a log signs: one for all keys that sign just the text, and one for each key
// that signs a time of its own. Two heads of one form are two checkpoints. Two heads of one tree and
// different forms may be one checkpoint, from which somebody has removed signature lines.
type Form uint32

// Form returns the form of the signature that gives h its identity.
func (h Head) Form() Form {
	if h.IsZero() || h.v.key.rank() == rankText {
		return rankText
	}
	return Form(binary.BigEndian.Uint32(h.v.key.id[:]))
}

// Identify serves the network's own nodes. It gives the ID that a canonical checkpoint, which was
// verified before, has under these logs. It checks no signature.
func (ls *Logs) Identify(before vouched.Checkpoint) (ID, bool) {
	log, c, err := ls.parse(before.Bytes())
	if err != nil {
		return ID{}, false
	}
	signatures, err := log.ownSignatures(c.signatures)
	if err != nil || len(signatures) == 0 {
		return ID{}, false
	}
	h, ok := log.unchecked(c, slices.MinFunc(signatures, compareSignatures))
	return h.ID(), ok
}
