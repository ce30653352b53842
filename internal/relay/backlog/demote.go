package backlog

import (
	"sort"

	"keelstone.example/treepollen/internal/shared/receipt"
)

// Demote makes spare heads of entries that Add took, and that then got "retry" for want of copies. Their clients take
// them to other relays, so they must not keep acknowledged heads waiting. One that is urgent or has had its turn stays as it is.
func (b *Backlog) Demote(entries []Entry) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, e := range entries {
		if classOf(e) == ordinary && !b.demoteUncrowded(e) {
			b.demoteInLine(e)
		}
	}
}

// demoteUncrowded reports whether the entry still waits for its crowd.
func (b *Backlog) demoteUncrowded(e Entry) bool {
	i := sort.Search(len(b.uncrowded), func(i int) bool { return b.uncrowded[i].number >= e.Number })
	if i == len(b.uncrowded) || b.uncrowded[i].number != e.Number {
		return false
	}
	h := &b.uncrowded[i]
	if s, fits := b.moveToSpareRoom(e, h.slot); fits {
		b.counts.addUncrowded(h.slot, -1)
		h.slot, h.line = s, b.queues[spare].lineOf(e.line())
	}
	return true
}

func (b *Backlog) demoteInLine(e Entry) {
	l := b.queues[ordinary].lineOf(e.line())
	i := sort.Search(len(l.slots), func(i int) bool { return l.slots[i].number >= e.Number })
	if i == len(l.slots) || l.slots[i].number != e.Number || l.slots[i].class == taken {
		return
	}
	if s, fits := b.moveToSpareRoom(e, l.slots[i]); fits {
		b.endTurn(b.queues[ordinary].take(l, l.first+uint32(i)))
		b.queues[spare].push(b.queues[spare].lineOf(e.line()), s)
		b.counts.add(s, 1)
	}
}

// moveToSpareRoom still counts the head, since custody keeps it too, and offers it again.
func (b *Backlog) moveToSpareRoom(e Entry, old slot) (s slot, fits bool) {
	s = old
	s.class, s.copy = spare, b.copyOf(receipt.SubjectOf(e.Head), spare)
	s.turn = b.hash(e.Head.LogID(), uint64(s.account), e.Index%seatsPerClient)
	if !b.rooms[spare].Take(s.place(), int(s.bytes)) {
		return old, false
	}
	b.giveRoom(old)
	b.countSpare(s, 1)
	b.copies[s.copy]++
	return s, true
}
