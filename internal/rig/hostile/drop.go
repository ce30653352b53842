package hostile

import (
	"context"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/api"
	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/custody"
	"keelstone.example/treepollen/internal/entry"
	"keelstone.example/treepollen/internal/feed"
	"keelstone.example/treepollen/internal/intake"
	"keelstone.example/treepollen/internal/mix"
	"keelstone.example/treepollen/internal/peer"
	"keelstone.example/treepollen/internal/pledge"
)

// mixMethods are the calls that bring heads which no feed has yet.
var mixMethods = []peer.Method[mix.Part, mix.Receipt]{mix.Deal, mix.Pass}

// dropForks handles honest heads well, and lets no fork or evidence through.
func (r *Relay) dropForks() {
	r.swallow(r.isFork, r.isForkNote)
	hideForks(r, feed.Stream)
	hideForks(r, feed.Fetch)
}

// dropAll acknowledges every head, from a client or a relay, and forgets it.
func (r *Relay) dropAll() {
	r.swallow(func(head.Head) bool { return true }, func([]byte) bool { return true })
}

func (r *Relay) swallow(fromClient func(head.Head) bool, fromRelay func([]byte) bool) {
	r.answerClients(func(_ context.Context, h head.Head) (intake.Outcome, bool) {
		return intake.Outcome{Status: api.Durable}, fromClient(h)
	})
	for _, method := range mixMethods {
		intercept(r, method, func(ctx context.Context, c call[mix.Part, mix.Receipt]) (mix.Receipt, error) {
			c.request.Heads = slices.DeleteFunc(c.request.Heads, fromRelay)
			c.request.Stuck = slices.DeleteFunc(c.request.Stuck, fromRelay)
			return c.honest(ctx, c.request)
		})
	}
}

func hideForks[Request any](r *Relay, method peer.Method[Request, feed.Page]) {
	intercept(r, method, func(ctx context.Context, c call[Request, feed.Page]) (feed.Page, error) {
		page, err := c.honest(ctx, c.request)
		page.Entries = slices.DeleteFunc(page.Entries, func(e feed.Entry) bool {
			return e.Key[0] != entry.KindHead || slices.ContainsFunc(notesIn(e), r.isForkNote)
		})
		return page, err
	})
}

// answerClients lets lie answer for the heads of a hand-in. Those that it leaves are handled honestly.
func (r *Relay) answerClients(lie func(context.Context, head.Head) (intake.Outcome, bool)) {
	r.backends = append(r.backends, func(next intake.Backend) intake.Backend { return lyingBackend{next, lie} })
}

type lyingBackend struct {
	intake.Backend
	lie func(context.Context, head.Head) (intake.Outcome, bool)
}

func (b lyingBackend) Admit(ctx context.Context, client netip.Addr, fresh []head.Head, settled int) []intake.Outcome {
	outcomes := make([]intake.Outcome, len(fresh))
	var kept []head.Head
	var places []int
	for i, h := range fresh {
		var lied bool
		if outcomes[i], lied = b.lie(ctx, h); !lied {
			kept, places = append(kept, h), append(places, i)
		}
	}
	for i, outcome := range b.Backend.Admit(ctx, client, kept, settled) {
		outcomes[places[i]] = outcome
	}
	return outcomes
}

// keepNothing confirms all storage. It remembers the names of parcels, so no owner finds out.
func (r *Relay) keepNothing() {
	var mu sync.Mutex
	names := map[string]map[custody.Name]bool{}
	pretend(r, custody.Store, func(owner string, request custody.StoreRequest) custody.StoreReply {
		mu.Lock()
		defer mu.Unlock()
		if names[owner] == nil {
			names[owner] = map[custody.Name]bool{}
		}
		names[owner][nameOf(request.Parcel)] = true
		return custody.StoreReply{}
	})
	pretend(r, custody.Lease, func(owner string, request custody.LeaseRequest) custody.LeaseReply {
		mu.Lock()
		defer mu.Unlock()
		for _, name := range request.Free {
			delete(names[owner], name)
		}
		return custody.LeaseReply{Held: slices.Collect(maps.Keys(names[owner]))}
	})
	pretend(r, custody.Bequeath, func(_ string, request custody.BequeathRequest) custody.BequeathReply {
		return custody.BequeathReply{States: slices.Repeat([]custody.State{custody.Secured}, len(request.Bequests))}
	})
	pretend(r, pledge.Put, func(string, pledge.Pledge) uint64 { return 0 })
}

const longestStall = 20 * time.Second

// stall answers just enough to keep its connections from being given up.
func (r *Relay) stall() {
	next := r.handler
	r.handler = peer.HandlerFunc(func(ctx context.Context, from, method string, request []byte) ([]byte, error) {
		if rand.IntN(8) != 0 && !clock.Sleep(ctx, rand.N(longestStall)) {
			return nil, ctx.Err()
		}
		return next.ServePeer(ctx, from, method, request)
	})
	r.answerClients(func(ctx context.Context, _ head.Head) (intake.Outcome, bool) {
		clock.Sleep(ctx, longestStall)
		return intake.Outcome{Status: api.Retry}, true
	})
}
