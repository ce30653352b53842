package flow

import (
	"maps"
	"slices"
)

// sharesRemembered times a peer's share bounds the ways back that a hop keeps for one link.
const sharesRemembered = 16

// Options describes a hop. The last of a road needs only Share.
type Options[Head any] struct {
	// Share bounds the heads that the hop holds for one sender. It follows from the node's memory.
	Share int
	// Route draws a head's next hop, after so many draws in vain. It must not look at credit.
	Route func(h Head, draws int) string
	// Order sorts the heads of a frame, so that their order tells nothing of when or whence they came.
	Order func(a, b Head) int
}

// Job is a head that a hop holds. Give it to Forward or Answer, exactly once.
type Job[Head, Receipt any] struct {
	Head Head

	wayBack[Receipt]
	draws, drawnAt int
}

// From names the peer that offered the head.
func (j *Job[Head, Receipt]) From() string { return j.from.name }

// Hop is one step of the road at one node.
type Hop[Head, Receipt any] struct {
	options Options[Head]
	now     int
	pace    pace

	// Slices keep a seeded run repeatable.
	senders  []*sender[Receipt]
	links    []*link[Head, Receipt]
	senderOf map[string]*sender[Receipt]
	linkTo   map[string]*link[Head, Receipt]

	arrived, undrawn []*Job[Head, Receipt]
}

// NewHop returns a hop with no streams.
func NewHop[Head, Receipt any](options Options[Head]) *Hop[Head, Receipt] {
	return &Hop[Head, Receipt]{options: options, senderOf: map[string]*sender[Receipt]{}, linkTo: map[string]*link[Head, Receipt]{}}
}

// OpenFrom begins a sender's stream, in place of any earlier one.
func (h *Hop[Head, Receipt]) OpenFrom(name string) {
	h.CloseFrom(name)
	h.senderOf[name] = &sender[Receipt]{name: name}
	h.senders = append(h.senders, h.senderOf[name])
}

// CloseFrom ends a sender's stream, and drops its heads: their receipts would have no way back.
func (h *Hop[Head, Receipt]) CloseFrom(name string) {
	gone := h.senderOf[name]
	if gone == nil {
		return
	}
	gone.closed, gone.results = true, nil
	delete(h.senderOf, name)
	h.senders = slices.DeleteFunc(h.senders, func(s *sender[Receipt]) bool { return s == gone })
	isGone := func(job *Job[Head, Receipt]) bool { return job.from.closed }
	h.arrived, h.undrawn = slices.DeleteFunc(h.arrived, isGone), slices.DeleteFunc(h.undrawn, isGone)
	for _, l := range h.links {
		l.line = slices.DeleteFunc(l.line, isGone)
	}
}

// OpenTo begins a stream to a next hop, in place of any earlier one.
func (h *Hop[Head, Receipt]) OpenTo(name string) {
	h.CloseTo(name)
	h.linkTo[name] = &link[Head, Receipt]{name: name, grantedAt: h.now, unanswered: map[uint64]wayBack[Receipt]{}}
	h.links = append(h.links, h.linkTo[name])
}

// CloseTo ends such a stream. The heads that waited for it are drawn again, and those that it took are reported lost.
func (h *Hop[Head, Receipt]) CloseTo(name string) {
	gone := h.linkTo[name]
	if gone == nil {
		return
	}
	delete(h.linkTo, name)
	h.links = slices.DeleteFunc(h.links, func(l *link[Head, Receipt]) bool { return l == gone })
	h.undrawn = append(h.undrawn, gone.line...)
	for _, offer := range slices.Sorted(maps.Keys(gone.unanswered)) {
		gone.unanswered[offer].answer(nil)
	}
}

// Offered takes a sender's frame. After an error, close the stream.
func (h *Hop[Head, Receipt]) Offered(from string, heads []Head) error {
	s := h.senderOf[from]
	if s == nil || uint64(len(heads)) > s.limit-s.offered {
		return ErrNoCredit
	}
	for _, head := range heads {
		h.arrived = append(h.arrived, &Job[Head, Receipt]{Head: head, wayBack: wayBack[Receipt]{s, s.offered}})
		s.offered++
	}
	return nil
}

// Replied takes a next hop's frame. It passes over results for offers that are not open.
func (h *Hop[Head, Receipt]) Replied(from string, replies Replies[Receipt]) {
	l := h.linkTo[from]
	if l == nil {
		return
	}
	if replies.Limit > l.limit {
		l.limit, l.grantedAt = replies.Limit, h.now
	}
	for _, result := range replies.Results {
		if back, open := l.unanswered[result.Offer]; open {
			delete(l.unanswered, result.Offer)
			back.answer(result.Receipt)
		}
	}
}

// Take returns the head that has waited longest, or nil. How often the node's cores get round
// to calling it is the hop's only measure of them.
func (h *Hop[Head, Receipt]) Take() *Job[Head, Receipt] {
	if len(h.arrived) == 0 {
		return nil
	}
	return shift(&h.arrived)
}

// Forward sends a verified head on, when the link that it draws has credit.
func (h *Hop[Head, Receipt]) Forward(job *Job[Head, Receipt]) { h.undrawn = append(h.undrawn, job) }

// Answer ends a head's way here. A nil receipt tells its relay to try another road.
func (h *Hop[Head, Receipt]) Answer(job *Job[Head, Receipt], receipt *Receipt) {
	h.release(job)
	job.answer(receipt)
}

func (h *Hop[Head, Receipt]) release(job *Job[Head, Receipt]) {
	job.from.left++
	job.from.pace.counted++
	h.pace.counted++
}

// Beat returns at most one frame for each stream. An idle hop has none.
func (h *Hop[Head, Receipt]) Beat() (up []Offers[Head], down []Replies[Receipt]) {
	h.now++
	h.draw()
	for _, l := range h.links {
		var heads []Head
		for _, job := range l.send(h.options.Order, uint64(sharesRemembered*h.options.Share)) {
			h.release(job)
			heads = append(heads, job.Head)
		}
		if heads != nil {
			up = append(up, Offers[Head]{l.name, heads})
		}
	}
	h.leaveSlowLinks()

	evenPace := h.pace.beat() / float64(2*max(len(h.senders), 1))
	for _, s := range h.senders {
		if replies, due := s.reply(evenPace, h.options.Share); due {
			down = append(down, replies)
		}
	}
	return up, down
}

// draw leaves a head whose link is not open for the next beat.
func (h *Hop[Head, Receipt]) draw() {
	h.undrawn = slices.DeleteFunc(h.undrawn, func(job *Job[Head, Receipt]) bool {
		l := h.linkTo[h.options.Route(job.Head, job.draws)]
		if job.draws++; l != nil {
			job.drawnAt, l.line = h.now, append(l.line, job)
		}
		return l != nil
	})
}

func (h *Hop[Head, Receipt]) leaveSlowLinks() {
	longest := 0
	for _, l := range h.links {
		for len(l.line) > 0 && h.now-l.line[0].drawnAt >= max(longest, leastWait) {
			if longest == 0 {
				longest = longestWait(h.links, h.now) // It sorts, so a calm hop never asks.
			} else {
				h.undrawn = append(h.undrawn, shift(&l.line))
			}
		}
	}
}
