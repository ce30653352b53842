package home

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// A head that has no proof cannot be folded, so it must stay on three relays whatever becomes of
// the auditors. Before its home signs the receipt, it deposits the head in the Safes of the relays
// at the head's spot. Those have nothing to do with the relay that took it from its client.

const (
	// deposit stores heads at a relay, and says for each whether there was room.
	deposit peer.Method[[][]byte, []bool] = "home.deposit"
	// fates tells a relay what has become of heads at one of their homes.
	fates peer.Method[[]feed.Key, []fate] = "home.fates"
	// unproven gives a relay the copies without a proof that a home has of some spots.
	unproven peer.Method[span, deposited] = "home.unproven"

	depositLimit = 2 * time.Second
	// shunTime is how long a relay that has failed is asked last.
	shunTime = 30 * time.Second
	// maxWalk bounds the relays that one head is offered to.
	maxWalk = 16
	// A relay may have an auditor look at so many copies a second.
	looksPerSecond = 2 * namesAtOnce
)

var errNoAnswer = errors.New("home: this auditor cannot answer that, or not yet")

type fate uint8

const (
	stillOpen fate = iota
	proven
	missing
)

// span is a run of the store of copies, as keys without their space.
type span struct {
	From, To []byte
}

type deposited struct {
	Heads [][]byte
	// Next is where to go on, unless the span is done.
	Next []byte
	// Unfilled is set by a Safe that has yet to get its own deposits.
	Unfilled bool
}

// safesFor is how many relays keep a deposit. Some relays may lie.
func safesFor(d *directory.Directory) int { return Copies + d.Sizing().F }

// Public is what a Depositor needs of its auditor's ledger.
type Public struct {
	CaughtUp func() bool
	// Holds reports whether a head is public here, and whether it is so as unresolved or conflicting.
	Holds func(feed.Key) (public, open bool)
}

// Depositor is an auditor's dealings with the relays' Safes.
type Depositor struct {
	homes  *Keeper
	public Public
	shares *peer.Shares

	mu     sync.Mutex
	failed map[string]time.Time
}

// NewDepositor answers the relays' Safes.
func NewDepositor(homes *Keeper, public Public) *Depositor {
	p := &Depositor{homes: homes, public: public, shares: peer.NewShares(looksPerSecond, looksPerSecond), failed: map[string]time.Time{}}
	homes.depositor = p
	fates.Handle(homes.env.Mux, p.serveFates)
	unproven.Handle(homes.env.Mux, p.serveUnproven)
	return p
}

// walk is one head's way along the ring of relays.
type walk struct {
	head       head.Head
	ahead      []string
	kept, full int
}

// Outcome is what came of a deposit.
type Outcome int

// The outcomes.
const (
	Unanswered Outcome = iota // Too few relays were within reach.
	Deposited                 // Enough relays have synced the head.
	NoRoom                    // Its log has filled its room at honest relays.
)

// Deposit puts heads in the Safes at their spots.
func (p *Depositor) Deposit(ctx context.Context, heads []head.Head) []Outcome {
	ctx, cancel := context.WithTimeout(ctx, storeLimit)
	defer cancel()
	d, walks := p.homes.env.Directory.Get(), make([]*walk, len(heads))
	for i, h := range heads {
		walks[i] = &walk{head: h, ahead: p.relaysAt(d, SpotOf(h.LogID(), h.Size()))}
	}
	wanted := func(w *walk) int {
		if w.full > d.Sizing().F {
			return 0
		}
		return safesFor(d) - w.kept
	}
	for ctx.Err() == nil {
		parts := map[string][]*walk{}
		for _, w := range walks {
			n := min(wanted(w), len(w.ahead))
			for _, name := range w.ahead[:n] {
				parts[name] = append(parts[name], w)
			}
			w.ahead = w.ahead[n:]
		}
		if len(parts) == 0 {
			break
		}
		var sending sync.WaitGroup
		for name, part := range parts {
			sending.Go(func() { p.send(ctx, name, part) })
		}
		sending.Wait()
	}
	outcomes := make([]Outcome, len(walks))
	for i, w := range walks {
		if w.kept >= safesFor(d) {
			outcomes[i] = Deposited
		} else if wanted(w) == 0 {
			outcomes[i] = NoRoom
		}
	}
	return outcomes
}

// relaysAt lists the relays from a spot's own on, and those that have lately failed last.
func (p *Depositor) relaysAt(d *directory.Directory, spot Spot) (names []string) {
	var shunned []string
	relays := d.Relays()
	p.mu.Lock()
	defer p.mu.Unlock()
	for i := 0; i < len(relays) && len(names) < maxWalk; i++ {
		name := relays[(arcOf(spot, len(relays))+i)%len(relays)].Name
		if at, failed := p.failed[name]; failed && time.Since(at) < shunTime {
			shunned = append(shunned, name)
		} else {
			names = append(names, name)
		}
	}
	return append(names, shunned[:min(len(shunned), maxWalk-len(names))]...)
}

func (p *Depositor) send(ctx context.Context, to string, walks []*walk) {
	for len(walks) > 0 {
		var heads [][]byte
		for size := 0; len(heads) < min(len(walks), copiesAtOnce) && size < maxTransfer; {
			raw := walks[len(heads)].head.Bytes()
			heads, size = append(heads, raw), size+len(raw)
		}
		call, cancel := context.WithTimeout(ctx, depositLimit)
		taken, err := deposit.Call(call, p.homes.env.Net, to, heads)
		cancel()
		p.mu.Lock()
		if delete(p.failed, to); err != nil || len(taken) != len(heads) {
			p.failed[to], walks, taken = time.Now(), nil, nil
		}
		for i, ok := range taken {
			if ok {
				walks[i].kept++
			} else {
				walks[i].full++
			}
		}
		p.mu.Unlock()
		walks = walks[len(taken):]
	}
}

// admit lets in relays, once this auditor has its own copies back.
func (p *Depositor) admit(ctx context.Context, from string, looks int) error {
	node, _ := p.homes.env.Directory.Get().Node(from)
	if node.Role != directory.Relay || looks > namesAtOnce || !p.public.CaughtUp() || !p.homes.Restored() {
		return errNoAnswer
	}
	return p.shares.Wait(ctx, from, max(looks, 1))
}

func (p *Depositor) serveFates(ctx context.Context, from string, keys []feed.Key) ([]fate, error) {
	if err := p.admit(ctx, from, len(keys)); err != nil {
		return nil, err
	}
	answers := make([]fate, len(keys))
	for i, key := range keys {
		public, open := p.public.Holds(key)
		if open {
			continue
		}
		if own, kept := p.homes.Get(key); kept && nameOf(own).Bridged {
			answers[i] = proven
		} else if !kept && !public {
			answers[i] = missing
		}
	}
	return answers, nil
}

func (p *Depositor) serveUnproven(ctx context.Context, from string, s span) (page deposited, err error) {
	end := kv.End(kv.Key(kv.SpaceHome))
	if len(s.To) > 0 {
		end = kv.Key(kv.SpaceHome, s.To)
	}
	if err := p.admit(ctx, from, 1); err != nil || slices.Compare(kv.Key(kv.SpaceHome, s.From), end) >= 0 {
		return page, err
	}
	looks, size := 0, 0
	p.homes.scan(kv.Key(kv.SpaceHome, s.From), end, func(e feed.Entry) bool {
		if !nameOf(e).Bridged {
			body, _ := entry.Decode(e.Body) // The relay verifies it.
			page.Heads, size = append(page.Heads, slices.Clone(body.Checkpoint)), size+len(body.Checkpoint)
		}
		if looks++; looks == namesAtOnce || size >= maxTransfer {
			page.Next = keyAfter(e.Key)[1:]
		}
		return page.Next == nil
	})
	return page, p.admit(ctx, from, looks)
}
