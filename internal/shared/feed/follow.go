package feed

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	steadyAuditors = 2
	// standInsAtOnce is how many auditors a relay that has none tries together.
	standInsAtOnce = 8
	// A pause between the starts of a relay's polls lets a flood of urgent blocks share replies. Exposure does not wait for it.
	pausePerAuditor = 50 * time.Millisecond
	maxPause        = time.Second
	minRetry        = 50 * time.Millisecond
	maxRetry        = time.Second
)

// link is how following one auditor goes.
type link struct {
	Health
	standIn bool
	stop    context.CancelFunc
	// ready is the auditor's word. level means that this node also has all its blocks.
	ready, level bool
	// outdated counts its last pages that came under an older directory than this node's.
	outdated int
	// failing is since when it has not been connected. tried is set by the first outcome.
	failing time.Time
	tried   bool
	// answered is when its last page was made. A node that was paused reads that much later.
	answered time.Time
	// brought is when it last had blocks to give.
	brought time.Time
	// unheard is its Page.Unheard, as of rolled.
	unheard []string
	rolled  time.Time
	// timedOut is set if its last poll failed for want of time.
	timedOut bool
	// turnedAway is set once the auditor has refused this node's key, and until it is heard again.
	turnedAway bool
	// woken ends the rest of a lane's poll. inTurn, which is the poll's own, means that its last rest was whole.
	woken  [lanes]clock.Signal
	inTurn bool
}

// AuditorsFor lists the auditors in the order in which a node turns to them. Relays are dealt evenly.
func AuditorsFor(d *directory.Directory, self string) []string {
	rank := slices.IndexFunc(d.Relays(), func(n directory.Node) bool { return n.Name == self })
	if rank < 0 || len(d.Auditors()) == 0 {
		return names(d.After(self, directory.Auditor))
	}
	all := names(d.Auditors())
	return slices.Concat(all[rank%len(all):], all[:rank%len(all)])
}

// SteadyPeers names the auditors that a node follows while all is well. An auditor follows all others.
func SteadyPeers(d *directory.Directory, self string) []string {
	switch node, _ := d.Node(self); node.Role {
	case directory.Auditor:
		return AuditorsFor(d, self)
	case directory.Relay:
		return first(AuditorsFor(d, self), steadyAuditors)
	}
	return nil
}

// followAuditors keeps the steady auditors followed, and for a relay stand-ins while those fail.
func (f *Feed) followAuditors(ctx context.Context) {
	var running sync.WaitGroup
	defer must.Wait(&running)
	start := func(name string, standIn bool) {
		ctx, stop := context.WithCancel(ctx)
		l := &link{standIn: standIn, stop: stop, failing: clock.Now(), woken: [lanes]clock.Signal{clock.NewSignal(), clock.NewSignal()}}
		f.links[name] = l
		running.Go(func() { f.follow(ctx, name, Main, l) })
		if f.options.Auditor {
			running.Go(func() { f.follow(ctx, name, Unresolved, &link{woken: l.woken}) })
			for lane := range lanes {
				running.Go(func() { f.tell(ctx, name, lane) })
			}
		}
	}
	var d *directory.Directory
	var steady, spare []string
	for next := rand.N(1 << 16); ctx.Err() == nil; {
		changed := f.env.Directory.Changed()
		if latest := f.env.Directory.Get(); latest != d {
			d, steady = latest, SteadyPeers(latest, f.env.Self)
			spare = AuditorsFor(d, f.env.Self)[len(steady):]
		}
		f.mu.Lock()
		for range min(f.pruneLinks(steady, spare), len(spare)) {
			if next++; f.links[spare[next%len(spare)]] == nil {
				start(spare[next%len(spare)], true)
			}
		}
		for _, name := range slices.Backward(steady) {
			if f.firstAuditor = name; f.links[name] == nil {
				start(name, false)
			}
		}
		f.mu.Unlock()
		clock.SleepOrWake(ctx, clock.UntilBeat(time.Second), changed)
	}
}

// pruneLinks ends the links that are not needed, and says how many stand-ins to try.
func (f *Feed) pruneLinks(steady, spare []string) (wanted int) {
	good, trying, needed := 0, 0, len(steady)
	stranded := !f.options.Auditor
	for _, name := range steady {
		if l := f.links[name]; l == nil || l.Connected || !l.tried && clock.Now().Sub(l.failing) < overdue {
			good, stranded = good+1, stranded && f.missesMost(name)
		}
	}
	// Auditors on the small side of a partition have too few relays for rounds, so one more is needed that is not.
	if stranded = stranded && good > 0; stranded {
		needed = good + 1
	}
	for name, l := range f.links {
		switch {
		case !l.standIn && slices.Contains(steady, name):
		case !l.standIn || good >= needed || l.tried && !l.Connected || !slices.Contains(spare, name) || stranded && f.missesMost(name):
			l.stop()
			delete(f.links, name)
		case l.Connected:
			good++
		default:
			trying++
		}
	}
	if good == 0 && len(steady) > 0 {
		return standInsAtOnce - trying
	}
	return needed - good - trying
}

// follow polls an auditor for a lane: an auditor for that one's own blocks, a relay for all.
func (f *Feed) follow(ctx context.Context, name string, lane Lane, l *link) {
	for ctx.Err() == nil {
		err := f.poll(ctx, name, lane, l)
		f.env.Log.Debug("lost an auditor", "peer", name, "err", err)
		f.mu.Lock()
		if l.Connected {
			l.failing = clock.Now()
		}
		l.Connected, l.level, l.tried, l.timedOut = false, false, true, !l.standIn && peer.IsTimeout(err)
		f.mu.Unlock()
		if l.standIn {
			return
		}
		f.awaitAnswer(ctx, name, l)
	}
}

func (f *Feed) poll(ctx context.Context, name string, lane Lane, l *link) error {
	want := Want{Lane: lane, Own: f.options.Auditor}
	var told Vector
	var rolled time.Time
	for {
		have := f.vectorFor(name, want)
		if want.Have = have; !want.Own {
			want.Base, want.Turn, want.Have, told = want.Turn, rand.Uint64()|1, have.since(told), have
			want.Beat, want.Stale = f.beatFor(name), f.isStale()
		}
		if want.Roll = (want.Own || f.troubled()) && lane == Main && time.Since(rolled) >= rollEvery-time.Duration(f.rests())*holdTime; want.Roll {
			rolled = time.Now()
		}
		done := f.env.Peers.Ask(name)
		page, fresh, err := f.pull(ctx, name, want)
		if !l.standIn { // Nobody would ask a stand-in again.
			done(err)
		}
		if err != nil {
			return err
		}
		level := f.isLevel(name, page)
		f.mu.Lock()
		l.Health, l.ready, l.level, l.tried = Health{Connected: true, LastHeard: clock.Now()}, page.Standing.Ready, level, true
		l.timedOut, l.turnedAway = false, false
		l.answered = page.asked.Add(min(time.Since(page.asked), holdTime+minHold))
		if len(page.Blocks) > 0 {
			l.brought = l.LastHeard
		}
		if want.Roll {
			l.unheard, l.rolled = page.Unheard, time.Now()
		}
		serial := f.env.Directory.Get().Serial()
		if l.outdated++; page.Serial >= serial {
			l.outdated = 0
		}
		f.mu.Unlock()
		if want.Own {
			f.roll.merge(page.Roll, f.env.Directory.Get())
			f.rest(ctx, l, &want, page)
		} else if !page.More {
			if err := f.compareEvidence(ctx, name, page, compareEvery); err != nil {
				return err
			}
			if err := f.finish(ctx, name, page); err != nil {
				return err
			}
		}
		// A page of nothing new may come again, for instance while the two directories differ.
		// It does not if its blocks have come another way meanwhile.
		repeats := len(page.Blocks) > 0 && fresh == 0 && (!want.Own || len(f.vectorFor(name, want).since(have)) == 0)
		refreshed := want.Stale && !f.isStale()     // That is no flood.
		if want.Wait = true; page.Serial > serial { // No poll is held then.
			clock.Sleep(ctx, maxPause)
		} else if !want.Own && !page.More && !refreshed || repeats {
			pause := pausePerAuditor * time.Duration(1+len(f.env.Directory.Get().Auditors()))
			clock.Sleep(ctx, min(pause, maxPause, cmp.Or(want.Beat/2, pause))-time.Since(page.asked))
		}
	}
}

// vectorFor says what this node has of the streams that a poll of name can bring.
func (f *Feed) vectorFor(name string, want Want) Vector {
	node, listed := f.env.Directory.Get().Node(name)
	if !listed || !want.Own {
		return f.shelf.vector(want.Lane, anySigner)
	}
	have := f.shelf.vector(want.Lane, SignerOf(node.Key))
	if node.OldKey != nil {
		maps.Copy(have, f.shelf.vector(want.Lane, SignerOf(node.OldKey)))
	}
	return have
}

// awaitAnswer returns when a peer is back. Its pings overlap, so that a lost one does not delay that.
func (f *Feed) awaitAnswer(ctx context.Context, name string, l *link) {
	var pings sync.WaitGroup
	defer must.Wait(&pings)
	ctx, answered := context.WithCancel(ctx)
	defer answered()
	for pause := minRetry; clock.Sleep(ctx, pause); pause = min(2*pause, maxRetry) {
		pings.Go(func() {
			done := f.env.Peers.Ask(name)
			_, err := call(ctx, f, name, Ping, false)
			if err == nil {
				answered()
				return
			}
			done(err)
			f.mu.Lock()
			defer f.mu.Unlock()
			l.turnedAway = l.turnedAway || errors.Is(err, peer.ErrTurnedAway)
		})
	}
}

// pull takes in one page, after both nodes have been offered the newer of their directories.
func (f *Feed) pull(ctx context.Context, name string, want Want) (page Page, fresh int, err error) {
	want.Serial, want.Version, want.Problem = f.env.Directory.Get().Serial(), f.options.Version, f.roll.ownProblem()
	asked := time.Now()
	if page, err = f.callPull(ctx, name, want); err != nil {
		return page, 0, err
	}
	if page.asked = asked; page.Serial > f.env.Directory.Get().Serial() {
		f.takeDirectory(name, page.Directory)
	}
	if d := f.env.Directory.Get(); page.Serial < d.Serial() {
		if err := f.give(ctx, name, Gift{Directory: d.Bytes()}); err != nil {
			return page, 0, err
		}
	}
	page.ahead = f.options.Auditor && !f.isAuditor(name) && (f.upgraded || f.isBlank() || f.shelf.lacksAny(page.Gone))
	if page.Gone == nil || !f.isAuditor(name) {
		page.Gone = Vector{}
	}
	fresh, err = f.takeBlocks(ctx, name, page.Blocks)
	f.takeBulletin(name, page)
	return page, fresh, err
}

func (f *Feed) give(ctx context.Context, name string, gift Gift) error {
	if err := f.charge(ctx, name, len(gift.Directory)+blockBytes(gift.Blocks)+bodyBytes(gift.Evidence)); err != nil {
		return err
	}
	_, err := call(ctx, f, name, Give, gift)
	return err
}
