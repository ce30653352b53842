package mix

import (
	"bytes"
	"math/rand/v2"
	"slices"

	"keelstone.example/treepollen/head"
)

// publishersPerStep bounds the connections that a step opens beyond the ring.
const publishersPerStep = 2

// Batch is a sorted set of heads that have had their crowd. Only a mix can
// build one.
type Batch struct{ heads []head.Head }

// Heads returns the batch's heads.
func (b Batch) Heads() []head.Head { return b.heads }

// outbox collects what leaves in one step. Everything in it is sorted, so that
// the order tells nothing of when or whence a head came.
type outbox struct {
	view       View
	rand       *rand.Rand
	publishers []string
	parts      []Message
	published  []head.Head
}

// announce tells every carrier of a crowd, whether or not it gets a head.
func (o *outbox) announce() {
	for _, name := range o.view.carriers() {
		o.part(name, true).Crowd = true
	}
}

func (o *outbox) deal(h head.Head) { o.sendToOne(o.view.carriers(), true, h) }

func (o *outbox) pass(h head.Head) { o.sendToOne(o.drawPublishers(), false, h) }

func (o *outbox) passToAll(h head.Head) {
	for _, name := range o.drawPublishers() {
		o.send(name, false, h)
	}
}

func (o *outbox) publish(h head.Head) { o.published = append(o.published, h) }

func (o *outbox) sendToOne(names []string, dealt bool, h head.Head) {
	if len(names) > 0 {
		o.send(names[o.rand.IntN(len(names))], dealt, h)
	}
}

func (o *outbox) send(to string, dealt bool, h head.Head) {
	part := o.part(to, dealt)
	part.Heads = append(part.Heads, h.Bytes())
}

func (o *outbox) part(to string, dealt bool) *Part {
	i := slices.IndexFunc(o.parts, func(m Message) bool { return m.To == to && m.Dealt == dealt })
	if i < 0 {
		i = len(o.parts)
		o.parts = append(o.parts, Message{To: to, Dealt: dealt})
	}
	return &o.parts[i].Part
}

// drawPublishers returns this step's publishers, drawn from all other relays.
func (o *outbox) drawPublishers() []string {
	for len(o.publishers) < min(publishersPerStep, len(o.view.Others)) {
		if name := o.view.Others[o.rand.IntN(len(o.view.Others))]; !slices.Contains(o.publishers, name) {
			o.publishers = append(o.publishers, name)
		}
	}
	return o.publishers
}

func (o *outbox) messages() []Message {
	for i := range o.parts {
		part := &o.parts[i].Part
		slices.SortFunc(part.Heads, bytes.Compare)
		part.Heads = slices.CompactFunc(part.Heads, bytes.Equal)
	}
	return o.parts
}

func (o *outbox) batch() Batch {
	slices.SortFunc(o.published, func(a, b head.Head) int {
		x, y := a.ID(), b.ID()
		return bytes.Compare(x[:], y[:])
	})
	return Batch{slices.CompactFunc(o.published, func(a, b head.Head) bool { return a.ID() == b.ID() })}
}
