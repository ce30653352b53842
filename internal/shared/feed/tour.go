package feed

import (
	"context"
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
	// A tour takes a step each second, and visits all other nodes in at most lapTime.
	lapTime = 150 * time.Second
	// visitLimit bounds a trade of one lane, and a relay's list of evidence. Both go on at the next visit.
	visitLimit  = 20 * time.Second
	maxContacts = 8
	// contactLife outlasts the pause between reports, which keep a path through a partition in use.
	contactLife = 3 * reportEvery
	parentSteps = 5
	// A new disk makes no lap of over foundingLap nodes in its first foundingSteps.
	foundingSteps, foundingLap = 60, 100
	// calmPause is the time between an auditor's visits to others while all is well.
	calmPause = 5 * time.Second
)

// contact is a peer that is visited at every step, since the usual ways do not reach what it does.
type contact struct {
	useful time.Time
	route  []string
	routed time.Time
}

// tour visits all other nodes in turn, for as long as the network is not whole.
func (f *Feed) tour(ctx context.Context) {
	var visits sync.WaitGroup
	defer must.Wait(&visits)
	isNew := f.ready.blank.Load()
	for step, next, wasShort := 0, rand.N(1<<16), false; clock.AwaitBeat(ctx, time.Second); step++ {
		auditors := f.inTouch()
		// An auditor that cannot take a directory cannot pass it on either.
		outdated := len(f.followed(func(l *link) bool { return l.Connected && l.outdated > 1 })) > 0
		whole := (len(auditors) > 0 || f.awaitsSlowAuditor()) && !f.mayBeCut() && !outdated
		f.mu.Lock()
		maps.DeleteFunc(f.contacts, func(_ string, c *contact) bool { return whole || clock.Now().Sub(c.useful) > contactLife })
		if step%parentSteps == 0 {
			f.drawParent()
		}
		due := slices.Collect(maps.Keys(f.contacts))
		f.mu.Unlock()
		d := f.env.Directory.Get()
		if whole || f.options.Auditor && len(d.Auditors()) == 1 {
			continue
		}
		others := f.shortLap(auditors)
		// What has ended a short lap is news to the auditors too.
		if !f.options.Auditor && (f.split() || wasShort && others == nil) {
			due = append(due, auditors...)
		}
		if wasShort = others != nil && !outdated; !wasShort {
			others = names(slices.Concat(d.Others(f.env.Self, directory.Relay), d.After(f.env.Self, directory.Auditor)))
		}
		// Where all nodes are new, those that are missing have yet to start, and dials would hold them up.
		if isNew && step < foundingSteps && len(others) > foundingLap {
			others = nil
		}
		for range visitsAt(step, len(others), len(d.Relays())+len(d.Auditors())-1) {
			next++
			due = append(due, others[next%len(others)])
		}
		for _, name := range due {
			visits.Go(func() { f.visit(peer.Brief(ctx), name) })
		}
	}
}

// visitsAt is how many nodes of a lap a step visits. A short lap takes no longer than one of all others.
func visitsAt(step, lap, others int) int {
	ceilDiv := func(a, b int) int { return (a + b - 1) / b }
	others = max(others, 1)
	steps := others / ceilDiv(others, int(lapTime/time.Second))
	if lap == 0 || lap < steps && step%min(steps/lap, shortLapSteps) != 0 {
		return 0
	}
	return min(ceilDiv(lap, steps), ceilDiv(others, int(lapTime/time.Second)))
}

// compareWithAuditors gets from other auditors what their authors did not give: the last blocks of
// one that died, those of one that is out of reach, and what is gone.
func (f *Feed) compareWithAuditors(ctx context.Context) {
	var visits sync.WaitGroup
	defer must.Wait(&visits)
	for calm := time.Duration(0); clock.AwaitBeat(ctx, time.Second); calm += time.Second {
		if auditors := f.inTouch(); len(auditors) > 0 && (calm >= calmPause || f.troubled()) {
			visits.Go(func() { f.visit(ctx, auditors[rand.N(len(auditors))]) })
			calm = 0
		}
	}
}

// errand is a part of a visit that is under way.
type errand struct {
	peer string
	lane Lane
}

func (f *Feed) begin(e errand) bool {
	_, busy := f.errands.LoadOrStore(e, nil)
	return !busy
}

// visit trades with a peer both ways. A long trade of the Unresolved lane, or a snapshot, does not
// hold up the next visit's trade of Main and evidence.
func (f *Feed) visit(ctx context.Context, name string) {
	if !f.begin(errand{name, Main}) {
		return
	}
	page, whole := f.trade(ctx, name, Main)
	whole = whole && f.compareEvidence(ctx, name, page, 0) == nil
	f.errands.Delete(errand{name, Main})
	if !whole || !f.begin(errand{name, Unresolved}) {
		return
	}
	defer f.errands.Delete(errand{name, Unresolved})
	if f.options.Auditor && f.isAuditor(name) {
		unresolved, whole := f.trade(ctx, name, Unresolved)
		if !whole {
			return
		}
		maps.Copy(page.Gone, unresolved.Gone)
	} else if f.split() {
		defer f.trade(ctx, name, Unresolved)
	}
	_ = f.finish(ctx, name, page)
}

// trade pulls and pushes the blocks of a lane. It gives the last page, and whether this node now has all the peer's.
func (f *Feed) trade(ctx context.Context, name string, lane Lane) (last Page, whole bool) {
	for end := time.Now().Add(visitLimit); time.Now().Before(end); {
		page, fresh, err := f.pull(ctx, name, Want{Lane: lane, Have: f.shelf.vector(lane, anySigner), Trade: true})
		if err != nil || page.Closed {
			return last, false
		}
		if lane == Main && page.More && last.Serial == 0 {
			_ = f.compareEvidence(ctx, name, page, 0) // It must not wait for a backlog.
		}
		ours := f.shelf.pageFor(page.Have, lane, anySigner)
		if len(ours.Blocks) > 0 && f.give(ctx, name, Gift{Blocks: ours.Blocks}) != nil {
			ours = Page{}
		}
		f.noteTrade(name, page, fresh+len(ours.Blocks) > 0, fresh > 0 && page.Overdue || ours.Overdue)
		// Only an auditor is believed when it keeps asking for more.
		needsMore := ours.More && f.isAuditor(name)
		if last, whole = page, !page.More; whole && !needsMore || page.More && fresh == 0 {
			break
		}
	}
	return last, whole
}

// noteTrade makes a contact of a peer that brought or needed overdue blocks, or that has the way up which this relay lacks.
func (f *Feed) noteTrade(name string, page Page, moved, late bool) {
	route := page.Route
	if f.options.Auditor || len(route) == 0 || len(route) >= maxRoute || route[0] != name || len(f.inTouch()) > 0 ||
		slices.ContainsFunc(route, func(hop string) bool { _, listed := f.env.Directory.Get().Node(hop); return !listed }) {
		route = nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	c, now := f.contacts[name], clock.Now()
	if c == nil && !late && route == nil {
		return
	}
	if c == nil {
		if len(f.contacts) == maxContacts {
			delete(f.contacts, slices.MinFunc(slices.Collect(maps.Keys(f.contacts)), func(a, b string) int {
				return f.contacts[a].useful.Compare(f.contacts[b].useful)
			}))
		}
		c = &contact{}
		f.contacts[name] = c
	}
	if c.route, c.routed = route, now; moved || route != nil {
		c.useful = now
	}
}
