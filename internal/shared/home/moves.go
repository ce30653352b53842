package home

import (
	"slices"

	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

// A change of the relays moves their arcs. How far decides whom a Safe must ask for its deposits.

// ringKey has the ring under which the Safe was last filled, since that can change while the relay is down.
var ringKey = kv.Key(kv.SpaceSafe, []byte{1})

// maxShift is how far the removals of one edition can move an arc. Each relay that joins or leaves moves it by one at most.
const maxShift = Copies - 1

// relayRing is the relays' keys in order, and how many of them keep a deposit.
type relayRing struct {
	_       struct{} `cbor:",toarray"`
	Keys    [][32]byte
	Keepers int
}

func ringOf(d *directory.Directory) relayRing {
	ring := relayRing{Keepers: keepersFor(d)}
	for _, relay := range d.Relays() {
		ring.Keys = append(ring.Keys, [32]byte(relay.Key))
	}
	return ring
}

func keepersFor(d *directory.Directory) int { return min(safesFor(d), len(d.Relays())) }

func hasSameRelays(a, b *directory.Directory) bool {
	return slices.EqualFunc(a.Relays(), b.Relays(), func(a, b directory.Node) bool { return a.Key.Equal(b.Key) })
}

// filledRing is false for an empty disk, and for an earlier release's.
func (s *Safe) filledRing() (ring relayRing, known bool) {
	value, _ := s.env.Store.Get(ringKey)
	ring, err := peer.Decode[relayRing](value)
	return ring, err == nil
}

func (s *Safe) noteFilled(d *directory.Directory) {
	var b kv.Batch
	b.Delete(unfilledKey)
	b.Set(ringKey, peer.Encode(ringOf(d)))
	s.env.Store.WriteSync(&b)
}

// sharedWith has the relays of r that other has too, in r's order.
func (r relayRing) sharedWith(other relayRing) [][32]byte {
	has := map[[32]byte]bool{}
	for _, key := range other.Keys {
		has[key] = true
	}
	return slices.DeleteFunc(slices.Clone(r.Keys), func(key [32]byte) bool { return !has[key] })
}

// move is how the ring has changed for a Safe.
type move struct {
	moved bool
	// wasFilled is set if the Safe was filled before. Only then is the rest known.
	wasFilled bool
	// left counts the relays that were removed.
	left int
	// joined names those that were added. They had none of its deposits, and may not have started yet.
	joined []string
	// near is set if the former keepers of its arcs are all neighbours or removed. A new salt is no such change.
	near bool
	// grown is set if moreover no keeper was removed, and a deposit has as many as before.
	grown bool
}

// moveTo compares d with the ring that the Safe was filled under, or else with that of this run's first directory.
func (s *Safe) moveTo(d, first *directory.Directory) move {
	before, known := s.filledRing()
	if !known {
		return move{moved: !hasSameRelays(first, d)}
	}
	now := ringOf(d)
	common := before.sharedWith(now)
	m := move{moved: !slices.Equal(before.Keys, now.Keys), wasFilled: true, left: len(before.Keys) - len(common)}
	for i, key := range now.Keys {
		if m.moved && !slices.Contains(before.Keys, key) {
			m.joined = append(m.joined, d.Relays()[i].Name)
		}
	}
	m.near = m.left+len(m.joined) <= maxShift && slices.Equal(common, now.sharedWith(before))
	m.grown = m.near && m.moved && m.left == 0 && now.Keepers == before.Keepers
	return m
}
