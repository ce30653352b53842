// Package pledge lets an auditor remember what it cosigned, even after losing
// its disk.
//
// Before a cosignature leaves the auditor, two thirds of its keepers have synced
// a signed pledge that names the tree. At start it reads two thirds of them, so
// some keeper that it hears has the last pledge. A keeper can stay silent or
// forget, but cannot make a pledge up.
//
// Each run of the auditor is a life with a random name, and a pledge lists the
// pledges of other lives that it has taken in. A keeper replaces a pledge only by
// one that has taken it in, so no life can get past one that it never heard of.
// When the keepers change, the next pledge needs a quorum of the former ones too.
package pledge

import (
	"bytes"
	"crypto/ed25519"
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

// A keeper's methods.
const (
	// Put stores the caller's pledge and gives zero, or gives the number of the
	// pledge that it would have lost by that.
	Put peer.Method[Pledge, uint64] = "pledge.put"
	// Get gives the caller's pledge back.
	Get peer.Method[struct{}, Pledge] = "pledge.get"
	// GetMark gives just its mark.
	GetMark peer.Method[struct{}, Mark] = "pledge.mark"
)

// getLast gives a keeper the last pledge that the auditor has sent out in this life, if any.
const getLast peer.Method[struct{}, Pledge] = "pledge.last"

// getCopy gives a keeper another's pledge of the named auditor.
const getCopy peer.Method[string, Pledge] = "pledge.copy"

// Pledge names the trees that all of an auditor's cosignatures are prefixes of.
type Pledge struct {
	_    struct{} `cbor:",toarray"`
	Mark Mark
	// Earlier has the last pledge taken in from each other life.
	Earlier []Mark
	// Serial is that of the directory that chose Keepers.
	Serial    uint64
	Keepers   []string
	Claims    []Claim
	Signature []byte
	// DirectoryKey signed that directory. A pledge from a store of format 2 has none.
	DirectoryKey []byte
}

// oldPledge is a Pledge in a store of format 2.
type oldPledge struct {
	_         struct{} `cbor:",toarray"`
	Mark      Mark
	Earlier   []Mark
	Serial    uint64
	Keepers   []string
	Claims    []Claim
	Signature []byte
}

// Mark names a pledge. Each life numbers its pledges from 1.
type Mark struct {
	_            struct{} `cbor:",toarray"`
	Life, Number uint64
}

// Claim is a pledged tree. It binds the auditor even once the key that signed
// Checkpoint has left the directory.
type Claim struct {
	_          struct{} `cbor:",toarray"`
	Log        head.LogID
	Tree       head.Tree
	Checkpoint []byte
}

// ClaimOf is the claim for a head.
func ClaimOf(h head.Head) Claim { return Claim{Log: h.LogID(), Tree: h.Tree(), Checkpoint: h.Bytes()} }

func (p Pledge) message() []byte {
	fields := oldPledge{Mark: p.Mark, Earlier: p.Earlier, Serial: p.Serial, Keepers: p.Keepers, Claims: p.Claims}
	return slices.Concat([]byte("treepollen pledge 1\n"), peer.Encode(fields), p.DirectoryKey)
}

// sharesSerials reports whether p's serial can be compared with d's. Under a new key they may start again.
func (p Pledge) sharesSerials(d *directory.Directory) bool {
	return len(p.DirectoryKey) == 0 || bytes.Equal(p.DirectoryKey, d.Keeper())
}

// covers reports whether p has taken in the pledge of a mark.
func (p Pledge) covers(m Mark) bool {
	reaches := func(own Mark) bool { return own.Life == m.Life && own.Number >= m.Number }
	return m.Number == 0 || reaches(p.Mark) || slices.ContainsFunc(p.Earlier, reaches)
}

// Pledges go by key, since a cosignature does not cover the auditor's name.
func storeKey(auditor ed25519.PublicKey) []byte { return kv.Key(kv.SpaceWitness, auditor) }

func load(disk kv.Store, auditor ed25519.PublicKey) Pledge {
	stored, _ := disk.Get(storeKey(auditor))
	if p, err := peer.Decode[Pledge](stored); err == nil {
		return p
	}
	old, _ := peer.Decode[oldPledge](stored) // Having none is normal.
	return Pledge{Mark: old.Mark, Earlier: old.Earlier, Serial: old.Serial, Keepers: old.Keepers, Claims: old.Claims, Signature: old.Signature}
}

func storing(auditor ed25519.PublicKey, p Pledge) *kv.Batch {
	var b kv.Batch
	b.Set(storeKey(auditor), peer.Encode(p))
	return &b
}
