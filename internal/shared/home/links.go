package home

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/placement"
)

// Busy holders always differ by the heads that are under way. So they only greet each other, and compare
// when one has cause to: a start, an edition, a lost holder, a missed push, or a long time without any.

const greet peer.Method[greeting, welcome] = "home.greet"

type greeting struct {
	// State changes with the life and the edition of the caller.
	State uint64 `cbor:"t"`
	// Lost names the nodes that the greeted one should stand in for.
	Lost []string `cbor:"x,omitempty"`
}

type welcome struct {
	Life    uint64 `cbor:"l"`
	Edition uint64 `cbor:"e"`
	// Owed grows whenever the caller has missed a push.
	Owed uint64 `cbor:"o,omitempty"`
	// Unsure counts the shards that the node cannot vouch for.
	Unsure     int                `cbor:"s,omitempty"`
	Unresolved map[head.LogID]int `cbor:"u,omitempty"`
}

const (
	// A link with business goes on after firstPause, and then ever more slowly.
	firstPause = 50 * time.Millisecond
	// probePause is the longest pause while something waits for the peer.
	probePause = time.Second
	// silentAfter is how long a peer may fail before nothing waits for it.
	silentAfter, editionTime = 2 * time.Second, 10 * time.Second
	// reviewPause bounds how long a loss that nobody noticed goes unmended.
	reviewPause = 6 * time.Hour
	// A comparison that nothing waits for is followed by a rest, restShare times as long.
	restShare, longestRest = 4, time.Minute
)

var errOtherEdition = errors.New("the peer's edition has other holders")

// greetPause is shortest where a receipt may wait for the peer, and longest where pushes tell enough.
func (l *layout) greetPause(from, to string) time.Duration {
	switch {
	case l.isAuditor(from) && l.isAuditor(to):
		return 5 * time.Second
	case l.isAuditor(to):
		return 10 * time.Second
	case l.isAuditor(from):
		return time.Minute
	}
	return 20 * time.Second
}

func (k *Holder) serveGreet(_ context.Context, from string, g greeting) (welcome, error) {
	l := k.layout()
	w := welcome{Life: k.life, Edition: l.edition.ID, Unsure: len(l.own), Unresolved: map[head.LogID]int{}}
	if s := k.state.Load(); s.duty == l.duty {
		w.Unsure = s.unsure
	}
	k.peers.with(from, func(a *acquaintance) {
		if w.Owed, a.greetedAt = a.owed, time.Now(); g.State != a.greeted {
			a.greeted = g.State
			a.called.Raise()
		}
	})
	var credible map[string]bool
	if len(g.Lost) > 0 {
		credible = l.reportable(from, k.env.Self)
	}
	for _, name := range g.Lost[:min(len(g.Lost), 2*maxWalk)] {
		if credible[name] {
			k.peers.report(name)
		}
	}
	for _, log := range l.Logs().All() {
		if count := k.Auditor.Unresolved(log.ID()); count > 0 {
			w.Unresolved[log.ID()] = count
		}
	}
	return w, nil
}

// reportable has the nodes for which one may have to stand in, in the shards of the one that reports them lost.
func (l *layout) reportable(from, to string) map[string]bool {
	names := map[string]bool{}
	node, _ := l.Node(to)
	for shard, holders := range l.edition.Holders {
		if slices.Contains(holders.Present, from) {
			line := slices.Collect(walk(l.Directory, byte(shard), node.Role))
			for _, name := range line[:max(slices.Index(line, to), 0)] {
				names[name] = true
			}
		}
	}
	return names
}

// tendLinks keeps a link to each peer of the replica, and to each node that is down, until ctx ends.
func (k *Holder) tendLinks(ctx context.Context) {
	for more := true; more && ctx.Err() == nil; {
		k.locked(func() { more = k.replica.Prepare() })
	}
	close(k.prepared)
	var running sync.WaitGroup
	defer must.Wait(&running)
	stops := map[string]context.CancelFunc{}
	var under *directory.Directory
	var lost, reported []string
	for ctx.Err() == nil {
		changed, l := k.env.Directory.Changed(), k.layout()
		isListed := func(name string) bool { _, listed := l.Node(name); return listed }
		nowLost, nowReported := k.peers.lost(), k.peers.all(k.peers.isConfirmedLost)
		if l.Directory != under || !slices.Equal(nowLost, lost) || !slices.Equal(nowReported, reported) {
			// A lost auditor may have had heads in its outbox, and no longer says who has missed a push.
			doubt := slices.ContainsFunc(nowLost, func(name string) bool { return l.isAuditor(name) && !slices.Contains(lost, name) })
			under, lost, reported = l.Directory, nowLost, nowReported
			k.appoint(l, lost, reported, doubt)
		}
		names := only(k.peers.all(func(a *acquaintance) bool { return a.reported || a.failed }), isListed)
		pause, lingers := time.Minute, k.peers.lingers()
		if k.review(); len(names) > 0 || lingers || !k.isSure() {
			pause = probePause
		}
		k.locked(func() {
			k.replica.Linger(lingers)
			names = append(names, k.replica.Peers()...)
		})
		for name, stop := range stops {
			if !slices.Contains(names, name) {
				stop()
				delete(stops, name)
			}
		}
		for _, name := range names {
			if stops[name] == nil {
				linked, stop := context.WithCancel(ctx)
				stops[name] = stop
				running.Go(func() { (&link{Holder: k, name: name}).run(linked) })
			}
		}
		select {
		case <-changed:
		case <-k.peers.stirred:
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
}

// appoint gives the lost holders their stand-ins, and has the links look again where something has changed.
// A node stands in only if a holder has reported the loss, or one that is cut off would take on every shard.
func (k *Holder) appoint(l *layout, lost, reported []string, changed bool) {
	duties := map[string][]string{}
	for i := range placement.Shards {
		shard := byte(i)
		placed, absent := slices.Contains(l.own, shard), reported
		if placed {
			absent = lost
		}
		standIns := l.standIns(shard, absent)
		holds := placed || slices.Contains(standIns, k.env.Self)
		k.locked(func() { changed = k.replica.SetStandIns(shard, standIns) && holds || changed })
		for _, name := range standIns {
			node, _ := l.Node(name)
			for before := range walk(l.Directory, shard, node.Role) {
				if before == name || !placed {
					break
				}
				if slices.Contains(lost, before) && !slices.Contains(duties[name], before) {
					duties[name] = append(duties[name], before)
				}
			}
		}
	}
	for _, name := range slices.AppendSeq(k.peers.all(func(*acquaintance) bool { return true }), maps.Keys(duties)) {
		k.peers.with(name, func(a *acquaintance) {
			if a.standsInFor = duties[name]; changed {
				k.peers.doubts++
			}
			a.called.Raise()
		})
	}
}

// link is this node's dealings with one other.
type link struct {
	*Holder
	name string
	// compared is what the last whole comparison went by.
	compared             cause
	restsUntil, reviewAt time.Time
	unsure               int // the peer's count at that time
	failingSince         time.Time
}

// cause changes whenever a peer may have come to have what this node lacks.
type cause struct{ life, duty, owed, doubts uint64 }

func (n *link) run(ctx context.Context) {
	var called, offered clock.Signal
	n.peers.with(n.name, func(a *acquaintance) { called, offered = a.called, a.offered })
	for pause := firstPause; ctx.Err() == nil; {
		err := n.visit(ctx)
		if ctx.Err() != nil {
			return
		}
		n.judgeSilence(err)
		l := n.layout()
		longest := l.greetPause(n.env.Self, n.name)
		wanted, awaited := n.business()
		switch {
		case awaited, n.state.Load().unready > 0, err != nil && l.isAuditor(n.name) && l.isAuditor(n.env.Self):
			longest = probePause
		case err != nil:
			longest = min(longest, lostAfter/3)
		case !wanted && n.compared != (cause{}):
			pause = longest
		}
		pause = min(2*pause, longest)
		visited, wait := time.Now(), pause-rand.N(pause/8)
		if pause > 2*probePause { // Greetings that are due in one second share a wake-up.
			wait = pause - time.Second + clock.UntilPhase(time.Second, -pause)
		}
		select {
		case <-called:
			pause = firstPause
			clock.Sleep(ctx, firstPause-time.Since(visited))
		case <-offered: // Two nodes that each hand back the other's records wake each other with every visit.
			pause = min(pause, probePause/2)
			clock.Sleep(ctx, min(wait, probePause)-time.Since(visited))
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
}

func (n *link) business() (wanted, awaited bool) {
	n.locked(func() {
		wanted = n.replica.Wants(n.name)
		awaited = wanted && n.replica.Awaits(n.name)
	})
	return wanted, awaited
}

// judgeSilence ends the wait for a peer whose visits keep failing. An edition takes longer to spread.
func (n *link) judgeSilence(err error) {
	patience := silentAfter
	if errors.Is(err, errOtherEdition) {
		patience = editionTime
	}
	switch {
	case err == nil:
		n.failingSince = time.Time{}
	case n.failingSince.IsZero() && !errors.Is(err, context.DeadlineExceeded):
		n.failingSince = time.Now()
	case time.Since(n.failingSince) >= patience:
		n.locked(func() { n.replica.Pull(n.name).Fail() })
	}
}

// visit greets the peer, and compares if there is cause.
func (n *link) visit(ctx context.Context) error {
	g := greeting{State: n.life ^ n.layout().edition.ID}
	n.peers.with(n.name, func(a *acquaintance) { g.Lost = a.standsInFor })
	call, cancel := peer.Patient(ctx, callLimit)
	done := n.env.Peers.Ask(n.name)
	w, err := greet.Call(call, n.env.Net, n.name, g)
	done(err)
	cancel()
	l := n.layout()
	if err != nil {
		if ctx.Err() == nil {
			n.peers.fail(n.name, !l.isAuditor(n.name))
		}
		return err
	}
	if !l.isAuditor(n.name) {
		w.Owed, w.Unresolved = 0, nil
	}
	if n.peers.hear(n.name, l.isAuditor(n.name), w); w.Edition != l.edition.ID {
		return errOtherEdition
	}
	now := cause{life: w.Life, duty: l.duty, owed: w.Owed}
	n.peers.with(n.name, func(a *acquaintance) {
		if now.doubts = n.peers.doubts; !l.isAuditor(n.name) {
			now.owed = a.owed // The relay may have missed the proof of a head that it keeps.
		}
	})
	wanted, awaited := n.business()
	began := time.Now()
	if !wanted && now == n.compared && began.Before(n.reviewAt) && (w.Unsure == n.unsure || n.isSure()) {
		n.peers.with(n.name, func(a *acquaintance) { a.levelAt = began })
		return nil
	}
	if n.compared = (cause{}); !awaited && began.Before(n.restsUntil) {
		return nil
	}
	whole, err := n.pullFrom(ctx, n.name)
	if err == nil {
		n.peers.with(n.name, func(a *acquaintance) { a.settledDoubts = now.doubts })
	}
	if !n.isSure() {
		n.review()
	}
	if n.restsUntil = time.Now().Add(min(restShare*time.Since(began), longestRest)); whole {
		n.compared, n.unsure, n.reviewAt = now, w.Unsure, time.Now().Add(reviewPause/2+rand.N(reviewPause/2))
	}
	return err
}
