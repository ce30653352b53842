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

// Pledges go by key, since a cosignature does not cover the auditor's name.
// A value that is no pledge says that the key has been an auditor's.
func storeKey(auditor ed25519.PublicKey) []byte { return kv.Key(kv.SpaceWitness, auditor) }

func load(disk kv.Store, auditor ed25519.PublicKey) Pledge {
	stored, _ := disk.Get(storeKey(auditor))
	return decode(stored)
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
	b.Set(storeKey(auditor), peer.Encode(p))
	return &b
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
