// Package pledge lets an auditor remember what it cosigned, even after losing
// its disk.
//
// Before a cosignature leaves the auditor, two thirds of its holders have synced
// a signed pledge that names the tree. At start it reads two thirds of them, so
// some holder that it hears has the last pledge. A holder can stay silent or
// forget, but cannot make a pledge up.
//
// Each run of the auditor is a life with a random name, and a pledge lists the
// pledges of other lives that it has taken in. A holder replaces a pledge only by
// one that has taken it in, so no life can get past one that it never heard of.
// When the holders change, the next pledge needs a quorum of the former ones too.
package pledge

import (
	"bytes"
	"crypto/ed25519"
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

// A holder's methods.
const (
	// Put stores the caller's pledge and gives zero, or gives the number of the
	// pledge that it would have lost by that.
	Put peer.Method[Pledge, uint64] = "pledge.put"
	// Get gives the caller's pledge back.
	Get peer.Method[struct{}, Pledge] = "pledge.get"
	// GetMark gives just its mark.
	GetMark peer.Method[struct{}, Mark] = "pledge.mark"
)

// getLast gives a holder the last pledge that the auditor has sent out in this life, if any.
const getLast peer.Method[struct{}, Pledge] = "pledge.last"

// getCopy gives a holder's pledge of the auditor with a key.
const getCopy peer.Method[ed25519.PublicKey, Pledge] = "pledge.copy"

// lineageRoom is what the lineages of all logs may add to a pledge, which must fit in a message.
const lineageRoom = 1 << 20

// Pledge names the trees that all of an auditor's cosignatures are prefixes of.
// Its encoding is signed, so a new field must be left out when it is empty.
type Pledge struct {
	Mark Mark
	// Earlier has the last pledge taken in from each other life.
	Earlier []Mark
	// Serial is that of the directory that chose Holders, which DirectoryKey signed.
	// A pledge from a store of format 2 has no such key.
	Serial       uint64
	DirectoryKey []byte
	Holders      []string
	Claims       []Claim
	Signature    []byte
	// SignedAsArray is set on a pledge from a store of format 2 or 3.
	SignedAsArray bool `cbor:",omitempty"`
	// SignedByDigest is set from format 6 on. The claims are then in the order of their logs.
	SignedByDigest bool `cbor:",omitempty"`
}

// Mark names a pledge. Each life numbers its pledges from 1.
type Mark struct{ Life, Number uint64 }

// Claim is a pledged tree. It binds the auditor even once the key that signed
// Checkpoint has left the directory.
type Claim struct {
	Log        head.LogID
	Tree       head.Tree
	Checkpoint []byte
	// Lineage has the hashes that lead to Tree from earlier trees.
	Lineage []byte `cbor:",omitempty"`
	// Pin is what the directory pinned for the log at the time.
	Pin string `cbor:",omitempty"`
	// Passed lets a later life cosign heads below Tree.
	Passed []Passed `cbor:",omitempty"`
}

// Passed names a prefix of a claim's tree, by which the auditor passed the sizes from Floor on, at the Unix time At.
type Passed struct {
	Tree      head.Tree
	Floor, At int64
}

// ClaimOf is the claim for a head.
func ClaimOf(h head.Head) Claim {
	return Claim{Log: h.LogID(), Tree: h.Tree(), Checkpoint: h.Bytes(), Pin: h.Log().Config().Pin}
}

// WithLineage adds a lineage, unless it is more than the share of one of so many logs.
func (c Claim) WithLineage(lineage []byte, logs int) Claim {
	if len(lineage)*logs <= lineageRoom {
		c.Lineage = lineage
	}
	return c
}

// IsOverruled reports whether a log's pin takes a claim's place in choosing the branch. A tree under a
// removed key may be a thief's, and only the keeper can say so, by a new pin.
func (c Claim) IsOverruled(d *directory.Directory, log *head.Log) bool {
	if log.Pin.N == 0 || c.Pin == log.Config().Pin {
		return false
	}
	_, err := d.LogsFor(log.ID()).Open(c.Checkpoint)
	return err != nil
}

// Largest returns the claim with a log's largest tree, whose size is 0 if there is none.
func Largest(log head.LogID, claims []Claim) (largest Claim) {
	for _, c := range claims {
		if c.Log == log && c.Tree.N > largest.Tree.N {
			largest = c
		}
	}
	return largest
}

// LargestOfEach is Largest for all logs at once.
func LargestOfEach(claims []Claim) map[head.LogID]Claim {
	largest := map[head.LogID]Claim{}
	for _, c := range claims {
		if c.Tree.N > largest[c.Log].Tree.N {
			largest[c.Log] = c
		}
	}
	return largest
}

func (p Pledge) message() []byte {
	if p.Signature = nil; p.SignedAsArray {
		return p.arrayMessage()
	}
	if p.SignedByDigest {
		var logs []logClaims
		for _, claims := range byLog(p.Claims) {
			logs = append(logs, summarize(claims))
		}
		return p.digestMessage(logs)
	}
	return append([]byte("treepollen pledge 2\n"), peer.Encode(p)...)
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
