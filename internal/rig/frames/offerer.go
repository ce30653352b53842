package frames

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/flow/runner"
)

var errUnsent = errors.New("the link ended before it had credit for all heads")

// Item is one offer. Its functions are optional, and must not wait.
type Item struct {
	*runner.Offer
	// Sent says whether the offer has left.
	Sent func(bool)
	// Done is given the result, which is nil if the link has ended.
	Done func(receipt []byte)
	// Withdrawn is closed to keep the offer from leaving.
	Withdrawn <-chan struct{}
}

// OfferOf gives a checkpoint, valid or not, a new nonce.
func OfferOf(note []byte) *runner.Offer {
	o := &runner.Offer{Head: note}
	_, _ = rand.Read(o.Nonce[:]) // It never fails.
	return o
}

func (i Item) sent(ok bool) {
	if i.Sent != nil {
		i.Sent(ok)
	}
}

func (i Item) done(receipt []byte) {
	if i.Done != nil {
		i.Done(receipt)
	}
}

// Offerer is the sending end of a node's links. It spends all credit as soon as it has heads for it.
type Offerer struct {
	life context.Context //nolint:containedctx // Its links end with its life.
	net  peer.Network

	mu    sync.Mutex
	links map[string]*link
}

type link struct {
	stirred     clock.Signal
	waiting     map[Lane][]Item
	sent, limit map[Lane]uint64
	open        map[place]Item
}

type place struct {
	Lane
	offer uint64
}

// NewOfferer opens each link when it has something for it.
func NewOfferer(life context.Context, net peer.Network) *Offerer {
	return &Offerer{life: life, net: net, links: map[string]*link{}}
}

// AnyLane stands for whichever lanes have credit, the urgent ones too.
var AnyLane Lane

// Offer does not wait.
func (o *Offerer) Offer(to string, lane Lane, items ...Item) {
	o.mu.Lock()
	defer o.mu.Unlock()
	l := o.links[to]
	if l == nil {
		l = &link{stirred: clock.NewSignal(), waiting: map[Lane][]Item{}, sent: map[Lane]uint64{}, limit: map[Lane]uint64{}, open: map[place]Item{}}
		o.links[to] = l
		go o.run(to, l)
	}
	l.waiting[lane] = append(l.waiting[lane], items...)
	l.stirred.Raise()
}

// Send offers checkpoints in any lane, and waits until they have left.
func (o *Offerer) Send(ctx context.Context, to string, notes ...[]byte) error {
	sent, items := make(chan bool, len(notes)), make([]Item, len(notes))
	for i, note := range notes {
		items[i] = Item{Offer: OfferOf(note), Sent: func(ok bool) { sent <- ok }, Withdrawn: ctx.Done()}
	}
	o.Offer(to, AnyLane, items...)
	for range notes {
		select {
		case ok := <-sent:
			if !ok {
				return errUnsent
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (o *Offerer) run(to string, l *link) {
	s, err := o.net.Open(o.life, to, runner.StreamName, func(*peer.Stream) (peer.Receive, error) {
		return peer.Decoding(func(f *runner.Frame) error {
			o.mu.Lock()
			defer o.mu.Unlock()
			Each(f, l.take)
			return nil
		}), nil
	})
	if err == nil {
		defer context.AfterFunc(o.life, func() { s.Close(nil) })()
		pump(s, l.stirred, &o.mu, l.fill)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.links, to)
	l.end()
}

func (l *link) take(lane Lane, p *runner.Part) {
	l.limit[lane] = max(l.limit[lane], p.Limit)
	for _, result := range p.Results {
		if at := (place{lane, result.Offer}); !result.Interim {
			l.open[at].done(result.Receipt)
			delete(l.open, at)
		}
	}
	l.stirred.Raise()
}

func (l *link) fill(lane Lane, p *runner.Part) bool {
	for _, line := range []Lane{lane, AnyLane} {
		for ; len(l.waiting[line]) > 0; l.waiting[line] = l.waiting[line][1:] {
			item := l.waiting[line][0]
			select {
			case <-item.Withdrawn:
				continue
			default:
			}
			if l.sent[lane] >= l.limit[lane] || len(p.Offers) == maxItems {
				break
			}
			if item.sent(true); item.Done != nil {
				l.open[place{lane, l.sent[lane]}] = item
			}
			p.Offers = append(p.Offers, item.Offer)
			l.sent[lane]++
		}
	}
	return len(p.Offers) > 0
}

func (l *link) end() {
	for _, items := range l.waiting {
		for _, item := range items {
			item.sent(false)
			item.done(nil)
		}
	}
	for _, item := range l.open {
		item.done(nil)
	}
	clear(l.open)
}
