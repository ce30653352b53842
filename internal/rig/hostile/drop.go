package hostile

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/relay/custody"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/rig/frames"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/flow/runner"
	"keelstone.example/treepollen/internal/shared/pledge"
)

// dropForks handles honest heads well, and lets no fork or evidence through.
func (r *Relay) dropForks() {
	r.answerClients(func(_ context.Context, h head.Head) (api.Result, bool) {
		return api.Result{Status: api.Durable}, r.isFork(h)
	})
	r.swallowForks()
	showsFork := func(e feed.Entry) bool {
		return e.Key[0] == entry.KindEvidence || slices.ContainsFunc(notesIn(e), r.isForkNote)
	}
	intercept(r, feed.Pull, func(ctx context.Context, c call[feed.Want, feed.Page]) (feed.Page, error) {
		page, err := c.honest(ctx, c.request)
		page.Blocks = slices.DeleteFunc(page.Blocks, func(block []byte) bool { return slices.ContainsFunc(entriesIn(block), showsFork) })
		return page, err
	})
	intercept(r, feed.Fetch, func(ctx context.Context, c call[[]feed.Key, feed.Fetched]) (feed.Fetched, error) {
		fetched, err := c.honest(ctx, c.request)
		fetched.Entries = slices.DeleteFunc(fetched.Entries, showsFork)
		return fetched, err
	})
}

// dropAll acknowledges every head and forgets it. A relay gets a receipt of its own making.
func (r *Relay) dropAll() {
	r.answerClients(func(context.Context, head.Head) (api.Result, bool) { return api.Result{Status: api.Durable}, true })
	r.insteadOfRoad(frames.Taking(frames.Endless, func(_ frames.Lane, offer *runner.Offer, answer func([]byte)) { answer(r.ownReceipt(offer)) }))
}

// answerClients lets lie answer for the heads of a hand-in. Those that it leaves are handled honestly.
func (r *Relay) answerClients(lie func(context.Context, head.Head) (api.Result, bool)) {
	r.backends = append(r.backends, func(next intake.Backend) intake.Backend { return lyingBackend{next, lie} })
}

type lyingBackend struct {
	intake.Backend
	lie func(context.Context, head.Head) (api.Result, bool)
}

func (b lyingBackend) Admit(ctx context.Context, in intake.HandIn) ([]api.Result, string) {
	lies := map[int]api.Result{}
	in.Heads = slices.Clone(in.Heads)
	for i, h := range in.Heads {
		if h.IsZero() {
			continue
		}
		if result, lied := b.lie(ctx, h); lied {
			lies[i], in.Heads[i] = result, head.Head{}
		}
	}
	results, ticket := b.Backend.Admit(ctx, in)
	for i, lie := range lies {
		results[i] = lie
	}
	return results, ticket
}

// keepNothing confirms all storage. It remembers the names of parcels and keys, so no owner finds out.
// It gives heirs wrong shares or none, and tells them that it has every estate.
func (r *Relay) keepNothing() {
	var mu sync.Mutex
	names := map[string]map[custody.Name]bool{}
	pretend(r, custody.Store, func(owner string, request custody.StoreRequest) custody.StoreReply {
		mu.Lock()
		defer mu.Unlock()
		if names[owner] == nil {
			names[owner] = map[custody.Name]bool{}
		}
		names[owner][nameOf(request.Parcel)] = len(lockOf(request.Parcel)) == len(request.Parcel)
		return custody.StoreReply{}
	})
	pretend(r, custody.Lease, func(owner string, request custody.LeaseRequest) (reply custody.LeaseReply) {
		mu.Lock()
		defer mu.Unlock()
		for _, name := range request.Free {
			delete(names[owner], name)
		}
		for name, isKey := range names[owner] {
			if isKey {
				reply.Keys = append(reply.Keys, name)
			} else {
				reply.Held = append(reply.Held, name)
			}
		}
		return reply
	})
	pretend(r, custody.Reveal, func(_ string, request custody.RevealRequest) custody.RevealReply {
		reply := custody.RevealReply{Holds: true}
		for _, key := range request.Keys[:rand.IntN(len(request.Keys)+1)] {
			reply.Shares = append(reply.Shares, custody.KeyShare{Key: key, Share: custody.Share{rand.N[byte](6), 1}})
		}
		return reply
	})
	pretend(r, custody.Lacks, func(string, custody.Names) custody.Names { return custody.Names{} })
	pretend(r, custody.Bequeath, func(string, custody.BequeathRequest) custody.Empty { return custody.Empty{} })
	pretend(r, pledge.Put, func(string, pledge.Pledge) uint64 { return 0 })
	pretend(r, pledge.Amend, func(_ string, a pledge.Amendment) pledge.Held { return pledge.Held{Number: a.Pledge.Mark.Number} })
}

const longestStall = 20 * time.Second

func stallAWhile(ctx context.Context) bool {
	return rand.IntN(8) == 0 || clock.Sleep(ctx, rand.N(longestStall))
}

// stall answers just enough to keep its connections from being given up.
func (r *Relay) stall() {
	r.stallFrames()
	next := r.handler
	r.handler = peer.Funcs{Accept: next.AcceptStream, Serve: func(ctx context.Context, from, method string, request []byte) ([]byte, error) {
		if !stallAWhile(ctx) {
			return nil, ctx.Err()
		}
		return next.ServePeer(ctx, from, method, request)
	}}
	r.answerClients(func(ctx context.Context, _ head.Head) (api.Result, bool) {
		clock.Sleep(ctx, longestStall)
		return api.Result{Status: api.Retry}, true
	})
}
