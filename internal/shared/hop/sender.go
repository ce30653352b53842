package hop

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/shared/receipt"
)

// callLimit is how long a peer may take over a reply that it holds for maxHold at most.
const callLimit = maxHold + 1500*time.Millisecond

// Item is a head to send.
type Item struct {
	Head head.Head
	// Urgent is the sender's own opinion. Each receiver forms its own.
	Urgent bool
	// Done is called once, with the peer's receipt if one came. Nobody has verified it.
	Done func(r receipt.Receipt, ok bool)
	// Noticed, if set, may be called once, with a notice that nobody has verified.
	Noticed func(notice receipt.Receipt)
}

// Sender is the sending end of a step.
type Sender struct {
	env    host.Env
	method Method

	mu    sync.Mutex
	peers map[string]*owed
}

// owed is what one peer has yet to answer.
type owed struct {
	items map[uint64]sent
	// calls counts the Sends that are waiting for a reply.
	calls int
}

type sent struct {
	done    func(receipt.Receipt, bool)
	noticed func(receipt.Receipt)
	at      time.Time
}

// NewSender returns a Sender that calls method.
func NewSender(env host.Env, method Method) *Sender {
	return &Sender{env: env, method: method, peers: map[string]*owed{}}
}

// Send offers items to a peer. It returns once the peer has answered for all that it was ever
// sent, or another Send is waiting for that. An error means that the peer did not answer.
func (s *Sender) Send(ctx context.Context, to string, note []byte, items []Item) error {
	part := Part{Note: note}
	part.Offers, items = s.begin(to, items)
	for {
		call, cancel := context.WithTimeout(ctx, callLimit)
		asked := time.Now()
		reply, err := s.method.Call(call, s.env.Net, to, part)
		cancel()
		// A node's call to itself succeeds even after ctx has ended.
		if err = cmp.Or(err, ctx.Err()); err != nil {
			for _, item := range items {
				item.Done(receipt.Receipt{}, false)
			}
			s.end(to, part.Offers, nil, true)
			return err
		}
		answered, again := s.end(to, nil, reply.Results, false)
		if !again && len(items) == 0 {
			return nil
		}
		part = Part{}
		if part.Offers, items = s.begin(to, items); !answered && len(part.Offers) == 0 {
			clock.Sleep(ctx, maxHold/8-time.Since(asked)) // A liar must not keep this node spinning.
		}
	}
}

// begin notes a call, and as many items as fit in its part. Tokens are random, so that they
// do not tell how busy this node is.
func (s *Sender) begin(to string, items []Item) (offers []Offer, rest []Item) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.peers[to] == nil {
		s.peers[to] = &owed{items: map[uint64]sent{}}
	}
	o, now := s.peers[to], time.Now()
	o.calls++
	for size := 0; len(items) > 0 && size < maxPart && len(offers) < maxOffers; items = items[1:] {
		offer := Offer{Token: rand.Uint64(), Head: items[0].Head.Bytes()}
		o.items[offer.Token], offers, size = sent{items[0].Done, items[0].Noticed, now}, append(offers, offer), size+len(offer.Head)
	}
	return offers, items
}

// end notes the end of a call. It reports whether that ended any item, and whether the caller
// must ask for the rest. The last call to fail gives up on all.
func (s *Sender) end(to string, lost []Offer, results []Result, failed bool) (answered, again bool) {
	type ending struct {
		sent
		receipt *receipt.Receipt
	}
	var endings, notices []ending
	s.mu.Lock()
	o := s.peers[to]
	take := func(token uint64, r *receipt.Receipt) {
		if item, ok := o.items[token]; ok {
			delete(o.items, token)
			endings = append(endings, ending{item, r})
		}
	}
	for _, result := range results {
		if !result.Interim {
			take(result.Token, result.Receipt)
		} else if item := o.items[result.Token]; item.noticed != nil && isNotice(result.Receipt) {
			notices = append(notices, ending{item, result.Receipt})
			item.noticed = nil
			o.items[result.Token] = item
		}
	}
	for _, offer := range lost {
		take(offer.Token, nil)
	}
	o.calls--
	expired := time.Now().Add(-Patience)
	for token, item := range o.items {
		if failed && o.calls == 0 || item.at.Before(expired) {
			take(token, nil)
		}
	}
	if again = o.calls == 0 && len(o.items) > 0; o.calls == 0 && !again {
		delete(s.peers, to)
	}
	s.mu.Unlock()
	for _, n := range notices {
		n.noticed(*n.receipt)
	}
	// A step's receipts all come at once, and a busy relay's clients would wait for them.
	var pacer clock.Pacer
	for _, e := range endings {
		if pacer.Pace(); e.receipt != nil && e.receipt.Plausible() {
			e.done(*e.receipt, true)
		} else {
			e.done(receipt.Receipt{}, false)
		}
	}
	return len(endings)+len(notices) > 0, again
}
