package custody

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

// owner answers for this relay's own pending heads.
type owner struct {
	env      host.Env
	shelf    *shelf
	hooks    Hooks
	groups   grouper
	delays   delays
	layouts  layouts
	ready    chan struct{}
	epochDue clock.Signal
	fetching chan struct{} // Held by the one link that fetches.
	detours  *peer.Shares
	making   sync.Mutex // Held while a key is chosen or made. It comes before mu.
	tasks    sync.WaitGroup
	unread   []parcel // From disk, waiting for a newer directory. Only run uses it.

	epochDelays delays // With the answers that took sealTimeout or more.

	sealed, failed, recovered atomic.Int64

	mu        sync.Mutex
	startLink func(*link) // Nil unless running.
	links     map[string]*link
	records   map[Name]*record
	keys      map[Name]*epochKey
	current   *epochKey        // For the parcels of clients.
	retired   recent           // Own parcels and keys that custodians may be told to free.
	secured   recent           // Inherited parcels that their custodians may let go.
	bytes     int64            // The size of all records.
	byLog     map[logSum]int64 // The size of their heads.
	dormant   int64            // The size of their dormant ones.
	fresh     tally            // What was sealed since the last epoch began.
	short     bool             // The last epoch could not make its copies.

	began, syncedAt, epochAt time.Time
	hurriedAt                time.Time // When a mere key holder last brought an epoch forward.
	choked                   time.Duration
	caughtUp                 bool
	// placedUnder is the layout of the last epoch that made its copies, or the one with which this relay caught up.
	placedUnder layout

	assemblies map[string]assembly // By custodian.

	paired      []pairing
	pairedUnder *directory.Directory

	serial      uint64 // Of the directory.
	serialSince time.Time
}

type tally struct {
	parcels int
	bytes   int64
}

// record is a parcel whose heads this relay answers for.
type record struct {
	placed
	cargo
	resting resting
	size    int
	keyName Name
	// key is nil if this process did not seal the parcel.
	key *epochKey
	// serial and mark are those of the edition under which a parcel from an earlier life was sealed.
	serial uint64
	mark   layoutMark
	// sortedUnder is the logs by which an epoch last told the dormant heads from the others.
	sortedUnder *head.Logs
	// since is when the oldest of the heads became pending here.
	since time.Time
	// busy is set while the parcel is being placed or opened. Epochs skip it.
	busy bool
	// owed is set if a client may have been told that the heads are durable.
	owed      bool
	inherited bool
	resealed  bool
	// passedOn is set for an inherited parcel whose copies the vault sees to.
	passedOn bool
	// reclaimed is set for a parcel from an earlier life, until an epoch has dealt with it.
	reclaimed bool
	// ackedAt is when the parcel got its copies. Zero if this process did not see that.
	ackedAt time.Time
	// standIns are later parcels that together have its heads, but got too few copies to replace it.
	standIns []Name
}

func newOwner(env host.Env, shelf *shelf, hooks Hooks) *owner {
	o := &owner{
		env: env, shelf: shelf, hooks: hooks, groups: grouper{wake: clock.NewSignal()}, ready: make(chan struct{}),
		epochDue: clock.NewSignal(), fetching: make(chan struct{}, 1), began: time.Now(), links: map[string]*link{}, records: map[Name]*record{},
		keys: map[Name]*epochKey{}, byLog: map[logSum]int64{}, assemblies: map[string]assembly{},
	}
	o.placedUnder, o.detours = o.layouts.of(env.Directory.Get()), peer.NewShares(detoursPerSecond, detoursPerSecond)
	Detour.Handle(env.Mux, o.serveDetour)
	GiveBack.Handle(env.Mux, o.serveGiveBack)
	return o
}

func (o *owner) run(ctx context.Context) {
	for _, l := range o.shelf.labels(true) {
		if ctx.Err() != nil {
			break
		}
		if p, err := parseParcel(o.shelf.get(l)); err == nil && !o.reclaim(p) {
			o.unread = append(o.unread, p)
		}
	}
	o.setStartLink(func(l *link) { o.tasks.Go(func() { o.tend(ctx, l) }) })
	defer o.takeLeave(ctx) // Last, since any other call would cancel it.
	defer must.Wait(&o.tasks)
	defer o.setStartLink(nil)

	o.tasks.Go(func() { o.groups.run(ctx, o.delays.usual, func(l *load) error { return o.commit(ctx, l) }) })
	o.tasks.Go(func() { o.changeKeys(ctx) })
	o.tasks.Go(func() { o.sendDummies(ctx) })
	o.tasks.Go(func() { o.offerAgain(ctx) })
	o.tasks.Go(func() { o.followDirectory(ctx) })
	o.awaitCustodians(ctx)
	close(o.ready)
	o.runEpochs(ctx)
}

func (o *owner) setStartLink(start func(*link)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.startLink = start
}

// awaitCustodians gives the usual custodians a moment to return what they hold.
func (o *owner) awaitCustodians(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, sealTimeout)
	defer cancel()
	for _, l := range o.renewAll() {
		select {
		case <-l.asked:
		case <-ctx.Done():
		}
	}
}

// commit seals the heads that clients wait for.
func (o *owner) commit(ctx context.Context, l *load) error {
	share := diskShare(o.env)
	o.mu.Lock()
	full := o.bytes >= share/2 || len(o.records) >= maxParcels/2
	o.fresh.parcels++
	o.fresh.bytes += int64(padded(serialSize + l.size))
	if o.fresh.bytes >= share/8 || o.fresh.parcels >= maxParcels/4 {
		o.epochDue.Raise()
	}
	o.mu.Unlock()
	if full {
		o.failed.Add(1)
		return ErrFull
	}
	key := o.takeKey(ctx, false, false)
	reached := o.place(ctx, key, l, false)
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.letGo(key); reached != durable {
		return ErrTooFewCopies
	}
	return nil
}

// sendDummies seals an empty parcel now and then, at random, so that a
// parcel is no proof of a new head.
func (o *owner) sendDummies(ctx context.Context) {
	for clock.Sleep(ctx, time.Duration(rand.ExpFloat64()*float64(paceOf(o.env).dummy))) {
		if o.hooks.Dummy != nil && rand.IntN(2) == 0 {
			o.hooks.Dummy()
		}
		_ = o.commit(ctx, &load{}) // Nobody waits for a dummy.
	}
}

// offerAgain gives the mix, which may have had no room for them, the heads that
// stay unsafe. However many wait, it takes a tenth of the time at most.
func (o *owner) offerAgain(ctx context.Context) {
	for took := time.Duration(0); clock.Sleep(ctx, max(paceOf(o.env).epoch, 9*took)); {
		began := time.Now()
		for _, heads := range o.pendingSince(began.Add(-paceOf(o.env).epoch)) {
			if heads = slices.DeleteFunc(slices.Clone(heads), paced(o.hooks.Safe)); len(heads) > 0 {
				o.hooks.Adopt(heads, false)
			}
		}
		took = time.Since(began)
	}
}

// pendingSince lists the heads of the parcels that have any so old. Their order
// is random, so that the same ones are not always last.
func (o *owner) pendingSince(t time.Time) (found [][]head.Head) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, r := range o.records {
		if !r.since.After(t) {
			found = append(found, r.heads)
		}
	}
	return found
}

// followDirectory moves the parcels at once when the ring may have changed.
func (o *owner) followDirectory(ctx context.Context) {
	for caughtUp := o.hooks.CaughtUp; ; {
		select {
		case <-o.env.Directory.Changed():
			o.epochDue.Raise()
		case <-caughtUp: // The edition that it began with says nothing of where its parcels are.
			o.mu.Lock()
			o.placedUnder, caughtUp = o.layouts.of(o.env.Directory.Get()), nil
			o.mu.Unlock()
			o.epochDue.Raise()
		case <-ctx.Done():
			return
		}
	}
}

// reclaim takes back one of this relay's parcels, and reports whether it did.
func (o *owner) reclaim(p parcel) bool {
	contents, err := p.openAsOwner(privateKeyFor(o.env, p.owner))
	if err != nil || !o.adopt(p, contents) {
		return false
	}
	o.recovered.Add(1)
	return true
}

// adopt makes the heads of one of this relay's own parcels pending again, for the next epoch to
// reseal. It reports false if the parcel has to be opened again later.
func (o *owner) adopt(p parcel, contents []byte) bool {
	r := &record{
		placed: placed{name: p.name}, keyName: p.keyName, size: len(p.raw), since: time.Now(),
		busy: true, owed: true, reclaimed: true, serial: binary.BigEndian.Uint64(contents), mark: p.mark(),
	}
	if !o.track(r) {
		return true
	}
	opened, complete := verifyContents(o.env.Directory.Get(), contents)
	opened = o.mix(opened, false)
	o.mu.Lock()
	complete = complete && o.takesBack(p.name, opened.dormantSize())
	o.reload(r, opened)
	o.mu.Unlock()
	if complete && o.hooks.Fate != nil && (r.size >= keepSize || o.hasLongBacklog()) {
		o.shelf.keepReadable(label{name: p.name}, p.raw)
		o.rest(r)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if !complete {
		o.untrack(r)
		return false
	}
	r.busy = false
	o.epochDue.Raise()
	return true
}

// mix gives the mix the heads that are unsafe, and returns those with the dormant ones.
func (o *owner) mix(opened cargo, inherited bool) cargo {
	opened.heads = slices.DeleteFunc(opened.heads, paced(o.hooks.Safe))
	if inherited && o.hooks.Unsettled != nil {
		opened.heads = o.hooks.Unsettled(opened.heads)
	}
	if len(opened.heads) > 0 {
		o.hooks.Adopt(slices.Clone(opened.heads), inherited)
	}
	return opened
}

// paced lets clients in between the calls of a test that is put to many heads.
func paced(test func(head.Head) bool) func(head.Head) bool {
	var pacer clock.Pacer
	return func(h head.Head) bool {
		pacer.Pace()
		return test(h)
	}
}

// track starts to answer for a parcel, unless it is already known.
func (o *owner) track(r *record) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.knows(r.name) {
		return false
	}
	if o.records[r.name] = r; r.key != nil {
		r.key.uses++
	}
	o.bytes += int64(r.size)
	o.count(r.cargo, 1)
	for log, bytes := range r.resting.byLog {
		o.byLog[log] += bytes
	}
	return true
}

// untrack needs o.mu.
func (o *owner) untrack(r *record) {
	delete(o.records, r.name)
	o.letGo(r.key)
	o.bytes -= int64(r.size)
	o.count(r.cargo, -1)
	for log, bytes := range r.resting.byLog {
		o.byLog[log] -= bytes
	}
}

// reload gives a record another cargo. It needs o.mu.
func (o *owner) reload(r *record, c cargo) {
	o.count(r.cargo, -1)
	r.cargo = c
	o.count(r.cargo, 1)
}

// count needs o.mu.
func (o *owner) count(c cargo, sign int64) {
	o.dormant += sign * int64(c.dormantSize())
	for _, h := range c.heads {
		o.byLog[logSumOf(h.LogID())] += sign * int64(len(h.Bytes()))
	}
}

// knows needs o.mu.
func (o *owner) knows(name Name) bool {
	return o.records[name] != nil || o.keys[name] != nil || o.retired.has(name) || o.secured.has(name)
}

func (o *owner) isRunning() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.startLink != nil
}
