package feed

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	// relaySample is how many relays a starting node asks, if auditors cannot vouch for it.
	relaySample = 15
	// stragglerWait is how long it waits for peers that have neither answered nor failed.
	stragglerWait = 3 * time.Second
	// relaysAfter gives the auditors a head start, which spares most restarts any call to relays.
	relaysAfter    = 500 * time.Millisecond
	auditorsAtOnce = 8
)

// readiness collects what a node has heard in its latest inquiry.
type readiness struct {
	done                      chan struct{}
	changed                   clock.Signal
	blank, hasVitals, founder atomic.Bool
	diskName                  uint64

	mu sync.Mutex
	// began is when the latest inquiry did, and confirmed when the last that succeeded did.
	began, confirmed time.Time
	// relaysHeard is when half of an auditor's relays last answered it.
	relaysHeard time.Time
	// heard has the peers of which this node has everything, and vitals those of which it has the evidence.
	heard, vitals map[string]Standing
	// tried is true for a peer that answered a ping, and false for one that failed.
	tried map[string]bool
	// silent names the peers for lack of which the inquiry cannot end.
	silent []string
	// ahead has the relays that may have heads for which this node can get no block.
	ahead map[string]bool
}

func newReadiness(disk kv.Store) *readiness {
	r := &readiness{
		done: make(chan struct{}), changed: clock.NewSignal(), began: time.Now(),
		heard: map[string]Standing{}, vitals: map[string]Standing{}, tried: map[string]bool{}, ahead: map[string]bool{},
	}
	_, caughtUp := disk.Get(tableKey(tableCaughtUp, nil))
	if r.blank.Store(!caughtUp); !caughtUp {
		r.diskName = diskName(disk)
	}
	return r
}

// Ready is closed once the node has caught up with the network.
func (f *Feed) Ready() <-chan struct{} { return f.ready.done }

// HasVitals reports whether the node has caught up with the evidence, which comes before the rest.
func (f *Feed) HasVitals() bool { return f.ready.hasVitals.Load() && !f.Lags() }

func (f *Feed) isBlank() bool { return f.ready.blank.Load() || f.Lags() }

// HasNewDisk reports whether this disk has yet to catch up for the first time.
func (f *Feed) HasNewDisk() bool { return f.ready.blank.Load() }

// IsFounder reports whether this auditor found the network new.
func (f *Feed) IsFounder() bool { return f.ready.founder.Load() }

func (r *readiness) isDone() bool {
	select {
	case <-r.done:
		return true
	default:
		return false
	}
}

func (r *readiness) beginAgain() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.began = time.Now()
	clear(r.heard)
	clear(r.vitals)
	clear(r.tried)
	clear(r.ahead)
	r.silent = nil
}

// weigh leaves a peer Current only if it has made sure since this inquiry began. It needs r.mu.
func (r *readiness) weigh(s Standing, asked time.Time) Standing {
	s.Current, s.Age = s.Current && asked.Add(-s.Age).After(r.began), 0
	return s
}

func (r *readiness) hear(heard map[string]Standing, name string, page Page) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !page.asked.Before(r.began) {
		if heard[name] = r.weigh(page.Standing, page.asked); page.ahead {
			r.ahead[name] = true
		}
		r.changed.Raise()
	}
}

// try notes a ping's outcome, and reports whether the peer has more to give than it has given.
func (r *readiness) try(name string, standing Standing, asked time.Time, err error) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.tried[name] = err == nil
	r.changed.Raise()
	last, heard := r.heard[name]
	return err == nil && (!heard || last != r.weigh(standing, asked))
}

// noteSilent keeps the names that have failed, once some peer has been heard and no other is still giving.
func (r *readiness) noteSilent(asked []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.silent = slices.DeleteFunc(asked, func(name string) bool { _, heard := r.heard[name]; return heard })
	if len(r.heard) == 0 || slices.ContainsFunc(r.silent, func(name string) bool { return r.tried[name] }) {
		r.silent = nil
	}
}

// markDisk notes that the disk has caught up once, so that its word counts from now on.
func (f *Feed) markDisk() {
	if f.ready.blank.Load() {
		var b kv.Batch
		b.Set(tableKey(tableCaughtUp, nil), nil)
		f.disk.WriteSync(&b)
		f.ready.blank.Store(false)
	}
}

// catchUp makes the node ready. It inquires again when it lags, and an auditor whenever others need its word.
func (f *Feed) catchUp(ctx context.Context) {
	f.inquire(ctx, func() bool { return true })
	vouching := func() bool { return f.options.Auditor && f.mustVouch() && !f.Lags() }
	for ctx.Err() == nil {
		changed := f.env.Directory.Changed()
		if f.Lags() {
			f.retake(ctx)
		} else if clock.SleepOrWake(ctx, clock.UntilBeat(stragglerWait), changed) && vouching() {
			f.ready.beginAgain()
			f.inquire(ctx, vouching)
		}
	}
}

// inquire visits peers while it is wanted, and reports whether this node has heard enough of them.
func (f *Feed) inquire(ctx context.Context, wanted func() bool) bool {
	var asking sync.WaitGroup
	defer must.Wait(&asking)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	began, asked, turns := time.Now(), map[string]bool{}, semaphore.NewWeighted(auditorsAtOnce)
	for ; ctx.Err() == nil && wanted(); f.ready.changed.Wait(ctx, relaysAfter/2) {
		d := f.env.Directory.Get()
		auditors := append(SteadyPeers(d, f.env.Self), f.inTouch()...)
		if f.options.Auditor {
			auditors = d.Sources(f.env.Self, directory.Auditor)
		} else if f.isBlank() { // All but the leavers may be as new as this relay.
			auditors = append(auditors, first(d.Leavers(directory.Auditor), copies)...)
		}
		auditors = slices.Compact(slices.Sorted(slices.Values(auditors)))
		relays := names(first(d.After(f.env.Self, directory.Relay), relaySample))
		waited := time.Since(began)
		for i, name := range slices.Concat(auditors, relays) {
			if !asked[name] && (i < len(auditors) || waited >= relaysAfter || len(d.Auditors()) < copies || f.isBlank()) {
				asked[name] = true
				asking.Go(func() { f.ask(ctx, name, turns) })
			}
		}
		enough := func(heard map[string]Standing) bool {
			a, r := f.tally(auditors, heard, waited < stragglerWait), f.tally(relays, heard, waited < stragglerWait)
			if _, listed := d.Node(f.env.Self); !listed {
				return false
			}
			if f.options.Auditor {
				return auditorCaughtUp(a, r, f.ready.blank.Load(), f.env.KeyIsNew)
			}
			return relayCaughtUp(a, r, d.Sizing().F)
		}
		done := enough(f.ready.heard)
		if waited > uncalledLimit {
			f.ready.noteSilent(slices.Concat(auditors, relays))
		}
		if done || enough(f.ready.vitals) {
			f.ready.hasVitals.Store(true)
		}
		if done && (!f.ready.isDone() || f.Lags()) && !f.recoverHeads(ctx, d.Sizing().F) {
			f.ready.beginAgain()
		} else if done {
			f.confirm(f.tally(auditors, f.ready.heard, false).heard > 0)
			return true
		}
	}
	return false
}

func (f *Feed) confirm(heardAuditor bool) {
	f.ready.mu.Lock()
	f.ready.confirmed = f.ready.began
	allNew, heard := f.ready.blank.Load(), maps.Clone(f.ready.heard)
	for _, standing := range f.ready.vitals {
		allNew = allNew && standing.Blank
	}
	f.ready.mu.Unlock()
	f.mu.Lock()
	f.scanned = f.scanned || f.options.Auditor || heardAuditor && !f.ready.isDone() // Those were blank, or it would be set.
	f.mu.Unlock()
	if f.ready.isDone() {
		return
	}
	if f.options.Auditor {
		f.ready.founder.Store(allNew && len(f.env.Directory.Get().Leavers(directory.Auditor)) == 0)
		f.noteDisks(heard)
		f.markDisk()
	}
	close(f.ready.done)
}

func (f *Feed) ask(ctx context.Context, name string, turns *semaphore.Weighted) {
	if !f.isAuditor(name) {
		ctx, turns = peer.Brief(ctx), semaphore.NewWeighted(1)
	}
	for pause := minRetry; ctx.Err() == nil; pause = min(2*pause, maxRetry) {
		asked := time.Now()
		standing, err := call(ctx, f, name, Ping, false)
		if f.ready.try(name, standing, asked, err) && turns.Acquire(ctx, 1) == nil {
			f.visit(ctx, name)
			turns.Release(1)
		}
		clock.Sleep(ctx, pause)
	}
}
