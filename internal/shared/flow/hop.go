package flow

import (
	"cmp"
	"maps"
	"slices"
)

// sharesRemembered times a peer's share bounds the ways back that a hop keeps for one link, or more if it has far more senders than links.
const sharesRemembered = 16

// Nowhere, from Route, has a head reported lost. It is no node's name.
const Nowhere = " "

// Way is a direction on a link.
type Way int

// Heads go up, and receipts come down.
const (
	Up Way = iota
	Down
)

// Options describes a hop. The last of a road needs no Route or Order.
type Options[Head any] struct {
	// Share bounds the heads that the hop holds for one sender, and Bytes the size of those
	// and of its receipts. What exceeds Bytes is reported lost. Both follow from the node's memory.
	Share, Bytes int
	// Unsent, unless zero, bounds the receipts that all senders together have left at the hop after their frames.
	Unsent int
	// Advance is the credit that a sender has beyond its pace, while its heads do not queue.
	// It grows up to MostAdvance for one whose frames are that large. If all had so much, a burst would bury the hop.
	Advance, MostAdvance int
	// First is set at a relay's own hop, where the advance never ends: the source has its window.
	First bool
	// Size is a head's bytes.
	Size func(Head) int
	// Fits takes room in this beat's frame to a peer, if that can be sent and has any.
	Fits func(peer string, way Way, bytes int) bool
	// Route draws a head's next hop, after so many draws in vain. It must not look at credit.
	Route func(h Head, draws int) string
	// SameLog, if set, lets logs take turns among one sender's heads.
	SameLog func(a, b Head) bool
	// Order sorts the heads of a frame, so that their order tells nothing of when or whence they came.
	Order func(a, b Head) int
}

// Hop is one step of the road at one node.
type Hop[Head any] struct {
	options Options[Head]
	now     int

	// Slices keep a seeded run repeatable.
	senders  []*sender
	links    []*link[Head]
	senderOf map[string]*sender
	linkTo   map[string]*link[Head]
	heldFor  map[string]*holding

	agenda           agenda
	arrived, undrawn []*Job[Head]
	// lined is false if no link has a line.
	lined bool

	scale scale
}

// NewHop returns a hop with no streams.
func NewHop[Head any](options Options[Head]) *Hop[Head] {
	return &Hop[Head]{options: options, senderOf: map[string]*sender{}, linkTo: map[string]*link[Head]{}, heldFor: map[string]*holding{}}
}

// OpenFrom begins a sender's stream, in place of any earlier one.
func (h *Hop[Head]) OpenFrom(name string) {
	h.CloseFrom(name)
	if h.heldFor[name] == nil {
		h.heldFor[name] = &holding{room: h.options.Bytes}
	}
	h.senderOf[name] = &sender{
		name: name, held: h.heldFor[name], advance: h.options.Advance, mostAdvance: h.options.Advance, isSource: h.options.First, agenda: &h.agenda,
	}
	h.heldFor[name].latest = h.senderOf[name]
	h.senderOf[name].list()
	h.senders = append(h.senders, h.senderOf[name])
}

// CloseFrom ends a sender's stream, and drops its heads: their receipts would have no way back.
func (h *Hop[Head]) CloseFrom(name string) {
	gone := h.senderOf[name]
	if gone == nil {
		return
	}
	gone.dropReceipts()
	gone.closed, gone.results = true, nil
	delete(h.senderOf, name)
	h.senders = slices.DeleteFunc(h.senders, func(s *sender) bool { return s == gone })
	if gone.held.heads == 0 {
		return // Or else a peer that only reopens would cost a search each time.
	}
	isGone := (*Job[Head]).dropIfOrphaned
	h.arrived, h.undrawn = slices.DeleteFunc(h.arrived, isGone), slices.DeleteFunc(h.undrawn, isGone)
	for _, l := range h.links {
		l.line = slices.DeleteFunc(l.line, isGone)
	}
}

// OpenTo begins a stream to a next hop, in place of any earlier one.
func (h *Hop[Head]) OpenTo(name string) {
	h.CloseTo(name)
	h.linkTo[name] = &link[Head]{name: name, grantedAt: h.now, latest: map[string]uint64{}, unanswered: map[uint64]wayBack{}}
	h.links = append(h.links, h.linkTo[name])
}

// CloseTo ends such a stream. The heads that waited for it are drawn again, and those that it took are reported lost.
func (h *Hop[Head]) CloseTo(name string) {
	gone := h.linkTo[name]
	if gone == nil {
		return
	}
	delete(h.linkTo, name)
	h.links = slices.DeleteFunc(h.links, func(l *link[Head]) bool { return l == gone })
	h.undrawn = append(h.undrawn, gone.line...)
	for _, offer := range slices.Sorted(maps.Keys(gone.unanswered)) {
		gone.end(Result{Offer: offer})
	}
}

// Doubt says that a next hop may have lost the heads for which it has given no result.
func (h *Hop[Head]) Doubt(name string) {
	if l := h.linkTo[name]; l != nil {
		for _, offer := range slices.Sorted(maps.Keys(l.unanswered)) {
			l.end(Result{Offer: offer, Interim: true})
		}
	}
}

// Offered takes a sender's frame. After an error, close the stream.
func (h *Hop[Head]) Offered(from string, heads []Head) error {
	s := h.senderOf[from]
	if s == nil || uint64(len(heads)) > s.limit-s.offered {
		return ErrNoCredit
	}
	s.list()
	s.mostAdvance = max(min(max(2*len(heads), s.mostAdvance*7/8), h.options.MostAdvance), h.options.Advance)
	for _, head := range heads {
		job := &Job[Head]{Head: head, wayBack: wayBack{from: s, offer: s.offered}, cameAt: h.agenda.beats, stride: h.stride(s), bytes: h.options.Size(head)}
		if s.offered++; s.held.take(job.bytes) {
			s.held.heads++
			h.arrived = append(h.arrived, job)
		} else {
			job.answer(nil)
		}
	}
	return nil
}

// Replied takes a next hop's frame. It passes over results for offers that are not open.
func (h *Hop[Head]) Replied(from string, replies Replies) {
	l := h.linkTo[from]
	if l == nil {
		return
	}
	if replies.Limit > l.limit {
		l.limit, l.grantedAt = replies.Limit, h.now
	}
	for _, result := range replies.Results {
		l.end(result)
	}
}

// Take returns the head that has waited longest, or nil. How often the node's cores get round
// to calling it is the hop's only measure of them.
func (h *Hop[Head]) Take() *Job[Head] {
	if len(h.arrived) == 0 {
		return nil
	}
	return shift(&h.arrived)
}

// Forward sends a verified head on, when the link that it draws has credit. The head may
// have come to another Hop of this node, and so change roads.
func (h *Hop[Head]) Forward(job *Job[Head]) { h.undrawn = append(h.undrawn, job) }

// Len counts the heads that the hop holds.
func (h *Hop[Head]) Len() (heads int) {
	for _, held := range h.heldFor {
		heads += held.heads
	}
	return heads
}

// Awaits reports whether a next hop owes results or credit.
func (h *Hop[Head]) Awaits(name string) bool {
	l := h.linkTo[name]
	return l != nil && (len(l.unanswered) > 0 || l.sent == l.limit)
}

// Beat returns at most one frame for each stream. If no Hop of a node is busy,
// no beat is needed until the next call to one of them, or to a Job.
func (h *Hop[Head]) Beat() (up []Offers[Head], down []Replies, busy bool) {
	h.now++
	up, sending := h.Send()
	if h.lined {
		h.leaveSlowLinks()
	}
	h.agenda.beats++
	down, replying := h.Reply()
	return up, down, sending || replying
}

// Send is the part of a beat that sends heads on. It may also be called between beats.
func (h *Hop[Head]) Send() (up []Offers[Head], busy bool) {
	busy = len(h.undrawn) > 0
	if h.draw(); !h.lined {
		return nil, busy
	}
	h.lined = false
	remembered := sharesRemembered * h.options.Share * max(len(h.senders)/(2*len(h.links)+1), 1)
	for _, l := range h.links {
		if heads := l.send(&h.options, remembered); heads != nil {
			up = append(up, Offers[Head]{l.name, heads})
		}
		h.lined = h.lined || len(l.line) > 0
	}
	return up, true
}

// Reply is the part of a beat that answers senders. It may also be called between beats.
func (h *Hop[Head]) Reply() (down []Replies, busy bool) {
	h.agenda.senders = slices.DeleteFunc(h.agenda.senders, func(s *sender) bool {
		if s.closed {
			return true
		}
		replies, due, more := s.reply(h.options.Share, func(bytes int) bool { return h.options.Fits(s.name, Down, bytes) })
		if busy = busy || more; due {
			down = append(down, replies)
		}
		s.listed = more || s.left > 0
		return !s.listed
	})
	if busy && h.options.Unsent > 0 {
		h.shedReceipts()
	}
	return down, busy
}

// shedReceipts charges the senders that have left the most, so one within its even part loses none.
func (h *Hop[Head]) shedReceipts() {
	unsent := 0
	for _, s := range h.agenda.senders {
		unsent += s.unsent
	}
	for unsent > h.options.Unsent {
		most := slices.MaxFunc(h.agenda.senders, func(a, b *sender) int { return cmp.Compare(a.unsent, b.unsent) })
		unsent -= most.unsent
		most.dropReceipts()
	}
}

// draw leaves a head whose link is not open for the next beat.
func (h *Hop[Head]) draw() {
	h.undrawn = slices.DeleteFunc(h.undrawn, func(job *Job[Head]) bool {
		if job.dropIfOrphaned() {
			return true
		}
		if job.draws > 0 && job.drawnAt == h.now {
			return false
		}
		to := h.options.Route(job.Head, job.draws)
		if to == Nowhere {
			job.Answer(nil)
			return true
		}
		l := h.linkTo[to]
		if job.draws, job.drawnAt = job.draws+1, h.now; l != nil {
			l.join(job, h.options.SameLog)
			h.lined = true
		}
		return l != nil
	})
}

func (h *Hop[Head]) leaveSlowLinks() {
	longest := 0
	for _, l := range h.links {
		for len(l.line) > 0 && h.now-l.line[0].drawnAt >= max(longest, leastWait) {
			if longest == 0 {
				longest = longestWait(h.links, h.now) // It sorts, so a calm hop never asks.
			} else {
				h.undrawn = append(h.undrawn, l.leave())
			}
		}
	}
}
