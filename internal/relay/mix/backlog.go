package mix

import (
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/fair"
)

// backlog has the heads that wait for room in the window. Those offered before, and those from
// custody, get every other turn, so that neither they nor new heads can starve the others.
type backlog struct {
	lines [2]fair.Line[client, *entry]
	next  int
}

func (b *backlog) push(e *entry) {
	line := 0
	if !e.Urgent && (e.offers > 0 || e.client < adoptedPlaces) {
		line = 1
	}
	b.lines[line].Push(e.place(), e)
}

func (b *backlog) len() int { return b.lines[0].Len() + b.lines[1].Len() }

func (b *backlog) pop(hasRoom func(head.LogID) bool) (*entry, bool) {
	for range b.lines {
		if e, ok := b.lines[b.next].PopWhere(hasRoom); ok {
			return e, true
		}
		b.endTurn()
	}
	return nil, false
}

// endTurn passes the turn to the other line.
func (b *backlog) endTurn() { b.next = 1 - b.next }
