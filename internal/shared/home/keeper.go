package home

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/receipt"
)

const (
	// keep stores copies, and gives the keeper's life once they are synced.
	keep peer.Method[[]feed.Entry, uint64] = "home.keep"
	// lacks says which of the copies the keeper wants.
	lacks peer.Method[[]name, lack] = "home.lacks"
	// mended asks whether the keeper has given the caller all that it should have.
	mended peer.Method[newcomer, mending] = "home.mended"

	callLimit = 3 * time.Second
	// storeLimit ends the search for disks when the relay has given up on its receipt.
	storeLimit = 8 * time.Second
	// A message has at most so many copies, in about so many bytes.
	copiesAtOnce, maxTransfer = 256, 512 << 10
	// unstampedRate is how many copies a second a relay may bring that no listed auditor has stamped.
	unstampedRate = 100
)

// Keeper is one node's copies.
type Keeper struct {
	Restoring Restoring

	env host.Env
	// kept is told of each head that another node has brought.
	kept func(h head.Head, bridged bool)
	// life names this run, since the disk may be another than in the last.
	life  uint64
	peers peers
	// writing keeps a copy without a bridge from replacing one that has it.
	writing sync.Mutex

	changed clock.Signal
	// restored is the duty for which this node has all that it can get, and sure that for which it lacks nothing.
	restored, sure atomic.Uint64
	// hearsAll is set once any relay may have copies that no auditor has.
	hearsAll atomic.Bool
	mu       sync.Mutex
	passes   map[string]pass
	// problem says why this one cannot be restored.
	problem string
	// withheld is what this keeper could not give to each under its directory, and owed what others could not give to it.
	withheld map[string]arrears
	owed     map[string]arrears
	debts    debts
	handover handover
	// turn is held while many copies are offered.
	turn chan struct{}
	// waiting has the turns of the keepers that wait for their pass. It needs mu.
	waiting map[string]chan struct{}

	depositor *Depositor
	stamps    receipt.Verifier
	unstamped *peer.Shares
}

// NewKeeper answers other keepers. kept may be nil. A relay's door never reads these copies.
func NewKeeper(env host.Env, kept func(h head.Head, bridged bool)) *Keeper {
	k := &Keeper{
		env: env, kept: kept, life: rand.Uint64() | 1, changed: clock.NewSignal(), turn: make(chan struct{}, 1),
		passes: map[string]pass{}, waiting: map[string]chan struct{}{}, withheld: map[string]arrears{}, owed: map[string]arrears{},
		unstamped: peer.NewShares(unstampedRate, copiesAtOnce),
		peers:     peers{down: map[string]time.Time{}, lives: map[string]uint64{}, born: map[string]time.Time{}},
	}
	keep.Handle(env.Mux, guarded(k, k.serveKeep))
	keepFormer.Handle(env.Mux, guarded(k, k.serveKeepFormer))
	lacks.Handle(env.Mux, guarded(k, k.serveLacks))
	mended.Handle(env.Mux, guarded(k, k.serveMended))
	withheld.Handle(env.Mux, guarded(k, k.serveWithheld))
	taken.Handle(env.Mux, guarded(k, k.serveTaken))
	find.Handle(env.Mux, guarded(k, k.serveFind))
	return k
}

// guarded lets in auditors, and relays where they make up copies for an auditor, or may have done so.
func guarded[Request, Reply any](k *Keeper, serve func(context.Context, string, Request) (Reply, error)) func(context.Context, string, Request) (Reply, error) {
	return func(ctx context.Context, from string, request Request) (reply Reply, err error) {
		d := k.env.Directory.Get()
		mayHold := len(d.Auditors()) < Copies || k.hearsAll.Load() || slices.Contains(spareRelays(d, maxSpare, anyone), from)
		if !isAuditor(d, from) && (!isAuditor(d, k.env.Self) || !mayHold) {
			return reply, errors.New("the caller keeps no copies")
		}
		return serve(ctx, from, request)
	}
}

// Run replaces lost copies until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { k.probeDown(ctx) })
	running.Go(func() { k.stayRestored(ctx) })
	running.Go(func() { k.handOver(ctx) })
	k.mend(ctx)
}

func (k *Keeper) serveKeep(ctx context.Context, from string, copies []feed.Entry) (uint64, error) {
	heads, copies, err := k.take(ctx, from, k.env.Directory.Get().Logs(), copies)
	if err != nil {
		return 0, err
	}
	for i, h := range heads {
		if k.kept != nil {
			k.kept(h, nameOf(copies[i]).Bridged)
		}
	}
	return k.life, nil
}

// take verifies and stores the copies that this node wants, durably, and returns them with their heads.
func (k *Keeper) take(ctx context.Context, from string, logs *head.Logs, copies []feed.Entry) ([]head.Head, []feed.Entry, error) {
	d := k.env.Directory.Get()
	atRelay := !isAuditor(d, k.env.Self)
	if atRelay && k.env.Store.Size() > k.env.Budget() {
		return nil, nil, errors.New("the relay's disk budget is spent")
	}
	var heads []head.Head
	copies = slices.DeleteFunc(copies, func(e feed.Entry) bool {
		own, held := k.Get(e.Key)
		return !k.gains(e, own, held)
	})
	for i, e := range copies {
		h, bridge, err := entry.Open(logs, e)
		if err != nil {
			if !entry.Unverifiable(err) {
				k.env.Bans.Forged(from)
			}
			return nil, nil, fmt.Errorf("a copy does not verify: %w", err)
		}
		// A bridge to a tree that this node does not know is worth only the word of its maker.
		if !isAuditor(d, from) && !k.isStamped(d, e) {
			if bridge, err = nil, k.unstamped.Wait(ctx, from, 1); err != nil {
				return nil, nil, err
			}
		}
		if heads = append(heads, h); !atRelay {
			e.Body = entry.Encode(h, bridge)
		}
		copies[i] = feed.Entry{Key: entry.HeadKey(h), Time: min(e.Time, clock.Now().Unix()), Body: e.Body}
	}
	k.write(copies, false)
	k.env.Store.WriteSync(&kv.Batch{})
	if k.noteStrays(d, from, copies); atRelay {
		k.changed.Raise()
	}
	return heads, copies, nil
}

// Store puts copies on this auditor's disk and on two more: their homes', or the next that answer.
// It says which were new here, and fails if there are too few disks.
func (k *Keeper) Store(ctx context.Context, copies []feed.Entry) (isNew []bool, err error) {
	isNew = k.write(copies, true)
	var syncing sync.WaitGroup
	defer syncing.Wait()
	syncing.Go(func() { k.env.Store.WriteSync(&kv.Batch{}) })

	d := k.env.Directory.Get()
	if !isAuditor(d, k.env.Self) {
		return isNew, errors.New("this node is no auditor")
	}
	ctx, cancel := context.WithTimeout(ctx, storeLimit)
	defer cancel()
	defer k.noteStrays(d, k.env.Self, copies)
	// Arcs whose homes are down share their stand-ins, and so their messages.
	arcs, groups := map[string]int{}, map[string][]feed.Entry{}
	for _, e := range copies {
		if !nameOf(e).Bridged { // A relay that joined the signatures itself would lose the stamp.
			if own, _ := k.Get(e.Key); len(nameOf(own).Signers) > len(nameOf(e).Signers) {
				e = own
			}
		}
		arc := arcOf(spotOfKey(e.Key), len(d.Auditors()))
		first := strings.Join(auditorsFrom(d, arc, 1, k.Up), "")
		arcs[first], groups[first] = arc, append(groups[first], e)
	}
	var spreading errgroup.Group
	for first, copies := range groups {
		spreading.Go(func() error {
			missing := k.spread(ctx, copies, Copies-1, func(n int, up func(string) bool) []string { return auditorsFrom(d, arcs[first], n, up) })
			if k.spread(ctx, copies, relaysFor(d, missing), func(n int, up func(string) bool) []string { return spareRelays(d, n, up) }) > 0 {
				return errors.New("too few copies could be made")
			}
			return nil
		})
	}
	return isNew, spreading.Wait()
}

// spread sends copies to the first nodes that pick names and that take them. It returns how many more it wanted.
func (k *Keeper) spread(ctx context.Context, copies []feed.Entry, wanted int, pick func(n int, up func(string) bool) []string) int {
	tried, results := []string{k.env.Self}, make(chan error)
	for calls := 0; ; calls-- {
		for _, to := range pick(wanted-calls, func(name string) bool { return ctx.Err() == nil && k.Up(name) && !slices.Contains(tried, name) }) {
			tried, calls = append(tried, to), calls+1
			go func() { results <- k.send(ctx, to, copies, callLimit) }()
		}
		if calls == 0 {
			return wanted
		}
		if <-results == nil {
			wanted--
		}
	}
}

func (k *Keeper) send(ctx context.Context, to string, copies []feed.Entry, limit time.Duration) error {
	return k.inParts(to, copies, func(part []feed.Entry) error {
		call, cancel := context.WithTimeout(ctx, limit)
		life, err := keep.Call(call, k.env.Net, to, part)
		if cancel(); ctx.Err() == nil {
			k.note(to, life, err)
		}
		return err
	})
}

// inParts makes messages of copies for a keeper, and stops at the first that fails.
func (k *Keeper) inParts(to string, copies []feed.Entry, send func(part []feed.Entry) error) error {
	if !isAuditor(k.env.Directory.Get(), to) {
		copies = k.stamp(copies)
	}
	for len(copies) > 0 {
		n := 0
		for size := 0; n < min(len(copies), copiesAtOnce) && size < maxTransfer; n++ {
			size += len(copies[n].Body)
		}
		if err := send(copies[:n]); err != nil {
			return err
		}
		copies = copies[n:]
	}
	return nil
}
