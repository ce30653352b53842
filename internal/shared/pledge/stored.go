package pledge

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
)

// Pledges go by key, since a cosignature does not cover the auditor's name. Those of earlier releases are
// whole at this key. A value that is no pledge says that the key has been an auditor's.
func storeKey(auditor ed25519.PublicKey) []byte { return kv.Key(kv.SpaceWitness, auditor) }

// partsKey has a pledge that is signed by digest, without its claims. Those follow, one key for each log, so one scan reads all at one moment.
func partsKey(auditor ed25519.PublicKey, log ...byte) []byte {
	return kv.Key(kv.SpaceWitness, []byte("parts"), auditor, log)
}

// loadWhole comes before any look at the parts, since those may replace it meanwhile.
func loadWhole(disk kv.Store, auditor ed25519.PublicKey) Pledge {
	stored, _ := disk.Get(storeKey(auditor))
	return decode(stored)
}

func load(disk kv.Store, auditor ed25519.PublicKey) Pledge {
	p, first := loadWhole(disk, auditor), partsKey(auditor)
	disk.Scan(first, kv.End(first), func(key, value []byte) bool {
		if len(key) == len(first) {
			p = decode(value)
		} else {
			claims, _ := peer.Decode[[]Claim](value) // The signature shows any damage.
			p.Claims = append(p.Claims, claims...)
		}
		return true
	})
	return p
}

func loadMark(disk kv.Store, auditor ed25519.PublicKey) Mark {
	whole := loadWhole(disk, auditor)
	if stored, found := disk.Get(partsKey(auditor)); found {
		return decode(stored).Mark
	}
	return whole.Mark
}

// hasClaim reports whether the stored pledge has a tree of a log.
func hasClaim(disk kv.Store, auditor ed25519.PublicKey, log head.LogID) bool {
	whole := loadWhole(disk, auditor)
	stored, _ := disk.Get(partsKey(auditor, log[:]...))
	claims, _ := peer.Decode[[]Claim](stored) // Having none is normal.
	return Largest(log, append(claims, whole.Claims...)).Tree.N > 0
}

func decode(stored []byte) Pledge {
	if p, err := peer.Decode[Pledge](stored); err == nil {
		return p
	}
	if p, err := peer.Decode[storedInFormat3](stored); err == nil {
		return p.named(p.DirectoryKey)
	}
	if p, err := peer.Decode[arrayPledge](stored); err == nil {
		return p.named(nil)
	}
	return Pledge{}
}

func storing(auditor ed25519.PublicKey, p Pledge) *kv.Batch {
	var b kv.Batch
	b.DeleteRange(partsKey(auditor), kv.End(partsKey(auditor)))
	if p.SignedByDigest {
		b.Set(storeKey(auditor), nil)
		setParts(&b, auditor, p)
	} else {
		b.Set(storeKey(auditor), peer.Encode(p))
	}
	return &b
}

// amending leaves the claims on other logs as they are.
func amending(auditor ed25519.PublicKey, p Pledge) *kv.Batch {
	var b kv.Batch
	setParts(&b, auditor, p)
	return &b
}

func setParts(b *kv.Batch, auditor ed25519.PublicKey, p Pledge) {
	for log, claims := range byLog(p.Claims) {
		b.Set(partsKey(auditor, log[:]...), peer.Encode(claims))
	}
	p.Claims = nil
	b.Set(partsKey(auditor), peer.Encode(p))
}

// arrayPledge is a pledge as stores of format 2 have it, and as those of format 3 signed it.
// Only its auditor could sign it anew, so the way back to this form must stay.
type arrayPledge struct {
	_         struct{} `cbor:",toarray"`
	Mark      arrayMark
	Earlier   []arrayMark
	Serial    uint64
	Holders   []string
	Claims    []arrayClaim
	Signature []byte
}

type storedInFormat3 struct {
	_ struct{} `cbor:",toarray"`
	arrayPledge
	DirectoryKey []byte
}

type arrayMark [2]uint64

type arrayClaim struct {
	_    struct{} `cbor:",toarray"`
	Log  head.LogID
	Tree head.Tree
	// Note is the checkpoint, and may end in a line with the lineage.
	Note []byte
}

const lineagePrefix = "— treepollen/lineage "

func (a arrayPledge) named(directoryKey []byte) Pledge {
	return Pledge{
		Mark: a.Mark.named(), Earlier: convert(a.Earlier, arrayMark.named), Serial: a.Serial, DirectoryKey: directoryKey,
		Holders: a.Holders, Claims: convert(a.Claims, arrayClaim.named), Signature: a.Signature, SignedAsArray: true,
	}
}

func (m arrayMark) named() Mark { return Mark{Life: m[0], Number: m[1]} }
func (m Mark) array() arrayMark { return arrayMark{m.Life, m.Number} }

func (a arrayClaim) named() Claim {
	checkpoint, encoded, _ := bytes.Cut(a.Note, []byte(lineagePrefix))
	lineage, _ := base64.StdEncoding.AppendDecode(nil, encoded) // It is checked by encoding it again.
	if c := (Claim{Log: a.Log, Tree: a.Tree, Checkpoint: checkpoint, Lineage: lineage}); bytes.Equal(c.array().Note, a.Note) {
		return c
	}
	return Claim{Log: a.Log, Tree: a.Tree, Checkpoint: a.Note}
}

func (c Claim) array() arrayClaim {
	a := arrayClaim{Log: c.Log, Tree: c.Tree, Note: c.Checkpoint}
	if len(c.Lineage) > 0 {
		a.Note = append(base64.StdEncoding.AppendEncode(slices.Concat(c.Checkpoint, []byte(lineagePrefix)), c.Lineage), '\n')
	}
	return a
}

func (p Pledge) array() arrayPledge {
	return arrayPledge{
		Mark: p.Mark.array(), Earlier: convert(p.Earlier, Mark.array), Serial: p.Serial, Holders: p.Holders,
		Claims: convert(p.Claims, Claim.array), Signature: p.Signature,
	}
}

func (p Pledge) arrayMessage() []byte {
	return slices.Concat([]byte("treepollen pledge 1\n"), peer.Encode(p.array()), p.DirectoryKey)
}

// convert keeps nil apart from empty, as the signed encoding does.
func convert[From, To any](items []From, each func(From) To) []To {
	if items == nil {
		return nil
	}
	converted := make([]To, len(items))
	for i, item := range items {
		converted[i] = each(item)
	}
	return converted
}
