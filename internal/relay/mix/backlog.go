package mix

import (
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/fair"
)

// seatsPerClient lets the heads of an ordinary hand-in go in one round of turns. Each further
// round would be as long as the whole backlog.
const seatsPerClient = 8

// A seat is what takes turns in the backlog.
type seat struct {
	client client
	number int
}

// backlog has the heads that wait for room in the window. Those offered before, and those from
// custody, get every other turn, so that neither they nor new heads can starve the others.
type backlog struct {
	lines [2]fair.Line[seat, *entry]
	next  int
}

func (b *backlog) push(e *entry) {
	line := 0
	if !e.Urgent && (e.offers > 0 || e.client < adoptedPlaces) {
		line = 1
	}
	b.lines[line].Push(fair.Place[seat]{Urgent: e.Urgent, Log: e.Head.LogID(), Sender: seat{e.client, e.index % seatsPerClient}}, e)
}

func (b *backlog) len() int { return b.lines[0].Len() + b.lines[1].Len() }

// seats is how many wait with heads of a log.
func (b *backlog) seats(log head.LogID) int { return b.lines[0].Senders(log) + b.lines[1].Senders(log) }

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
