package home

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

// Of a folded head only hashes are left, in the mirrors of its homes. So after each start and change of its shards, an
// auditor takes the hashes of the others, and spare relays keep them where auditors are few. One that is silent may be dead,
// so only an empty disk waits for it. It gives when it is back, and is not ready itself until the others have taken.

const askHashes peer.Method[newcomer, giving] = "home.hashes"

type newcomer struct{ Life, Roster uint64 }

type giving struct {
	// Folded means that of some old heads only the hashes are left, and Blank that this disk is not restored itself.
	Folded, Blank bool
	// Done means that this node has the hashes of an auditor that asks, or has given its own to a relay.
	Done bool
}

const errOtherRoster peer.Code = "the auditors have other shards here"

var (
	// markKey has the last mark, and serialKey the directory's serial at that time.
	markKey, serialKey = noteKey(""), noteKey("\x01")
	// foldedKey is there once any home has folded a head.
	foldedKey = noteKey("\x00")
	// untakenKey names the auditors that may have folded heads without this disk.
	untakenKey = noteKey("untaken")
)

// mark says for which roster a disk had its hashes, and when it last ran in touch with the other homes.
// An empty disk has no Roster, and nor has a relay that is no spare.
type mark struct {
	_      struct{} `cbor:",toarray"`
	Roster uint64
	Time   int64
}

// isStale reports whether heads can have come, and been folded, without this disk.
func (m mark) isStale(l *layout) bool {
	return clock.Now().Sub(time.Unix(m.Time, 0)) > l.Timing().Window
}

// progress is how far another node has got with giving its hashes.
type progress int

const (
	awaited progress = iota
	passedBy
	// gaveLittle is for one that has given what it has, on a disk that is not restored itself.
	gaveLittle
	gaveAll
)

// handover is how far the hashes have got under one roster, in both directions.
type handover struct {
	// restored is the roster for which this node has its hashes.
	restored atomic.Uint64
	moved    clock.Signal

	mu       sync.Mutex
	roster   uint64
	partners map[string]*partner
	untaken  []string
	problem  string
	began    time.Time
}

type partner struct {
	progress progress
	// isTaking is set while this auditor waits for it to take its hashes.
	isTaking bool
	// failure is why the hashes that it counts on this auditor for could not be taken.
	failure error
	// A spare has asked in one life, and been given all in another.
	asked, given uint64
	called       clock.Signal
}

func (h *handover) with(use func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	use()
}

// handoverProblem says whom the hashes have long been waiting for.
func (k *Holder) handoverProblem() string {
	if l := k.layout(); l.isAuditor(k.env.Self) && len(l.Auditors()) == 0 {
		return "it is leaving, and the directory lists no auditor to take its hashes"
	}
	h, handedOver := &k.handover, k.HandedOver()
	h.mu.Lock()
	defer h.mu.Unlock()
	var takers []string
	for _, name := range slices.Sorted(maps.Keys(h.partners)) {
		if p := h.partners[name]; p.failure != nil && p.progress == awaited {
			return fmt.Sprintf("it cannot take another auditor's hashes: %s: %v", name, p.failure)
		} else if p.isTaking {
			takers = append(takers, name)
		}
	}
	if h.problem != "" || handedOver || len(takers) == 0 || time.Since(h.began) <= lostAfter {
		return h.problem
	}
	return "these auditors have yet to take its hashes: " + strings.Join(takers[:min(len(takers), maxWalk)], ", ")
}

func (k *Holder) noteFolded() { writeNote(k.env.Store, foldedKey, true) }

func (k *Holder) hasFolded() bool {
	_, folded := k.env.Store.Get(foldedKey)
	return folded
}

// HandedOver reports whether the auditors that answer have this one's hashes of folded heads.
// One that is leaving waits for all auditors, and for all its hashes.
func (k *Holder) HandedOver() (done bool) {
	l := k.layout()
	k.handover.with(func() {
		done = k.handover.roster == l.roster && len(l.Auditors()) > 0
		for _, p := range k.handover.partners {
			done = done && !p.isTaking
		}
	})
	return done || !k.hasFolded() && !l.IsLeaving(k.env.Self)
}

func (k *Holder) serveHashes(_ context.Context, from string, n newcomer) (g giving, err error) {
	h, isAuditor, owes := &k.handover, k.layout().isAuditor(from), k.Auditor.OwesHashes()
	g = giving{Folded: k.hasFolded(), Blank: readNote[mark](k.env.Store, markKey).Roster == 0 || !isAuditor && !k.Auditor.Copied()}
	h.with(func() {
		p := h.partners[from]
		if p == nil || h.roster != n.Roster {
			err = errOtherRoster
			return
		}
		if g.Done = !slices.Contains(h.untaken, from); !isAuditor {
			g.Done = !owes || p.given == n.Life
		}
		if p.asked != n.Life {
			p.asked = n.Life
			p.called.Raise()
		}
	})
	return g, err
}

// tendHashes restores the hashes at the start, after each change of the roster, and after a window out of touch.
func (k *Holder) tendHashes(ctx context.Context) {
	for ctx.Err() == nil {
		l, last := k.layout(), readNote[mark](k.env.Store, markKey)
		term, end := context.WithCancel(peer.Brief(ctx))
		var trading sync.WaitGroup
		for name, p := range k.beginTerm(l, last) {
			trading.Go(func() { k.trade(term, l, name, p) })
		}
		for began := time.Now(); k.layout().roster == l.roster && ctx.Err() == nil; k.handover.moved.Wait(ctx, probePause/4) {
			var wasStuck bool
			k.handover.with(func() { wasStuck = k.handover.problem != "" })
			if k.hasHashes(l, last.Roster == 0, time.Since(began)) {
				if wasStuck {
					k.compareAgain(ctx, l)
				}
				k.stayMarked(ctx, l.roster)
				break
			}
		}
		k.handover.restored.Store(0)
		end()
		trading.Wait()
	}
}

// compareAgain takes the records of the homes that have given their hashes. An empty disk that had to wait
// for one of them has passed it by in the store, and may lack a head that had yet to reach its relays.
func (k *Holder) compareAgain(ctx context.Context, l *layout) {
	var givers []string
	k.handover.with(func() {
		for name, p := range k.handover.partners {
			if p.progress == gaveAll && l.isAuditor(name) && l.fellows[name] {
				givers = append(givers, name)
			}
		}
	})
	began, doubts := time.Now(), map[string]uint64{}
	for _, name := range givers {
		k.peers.with(name, func(a *acquaintance) {
			k.peers.doubts++
			doubts[name] = k.peers.doubts
			a.called.Raise()
		})
	}
	isOwed := func(name string) (owed bool) {
		k.peers.with(name, func(a *acquaintance) { owed = a.settledDoubts < doubts[name] })
		return owed && min(k.DownFor(name), time.Since(began)) < lostAfter
	}
	for slices.ContainsFunc(givers, isOwed) && k.layout().roster == l.roster && ctx.Err() == nil {
		clock.Sleep(ctx, firstPause)
	}
}

func (k *Holder) beginTerm(l *layout, last mark) map[string]*partner {
	self, partners := k.env.Self, map[string]*partner{}
	untaken := readNote[[]string](k.env.Store, untakenKey)
	// Under an edition that this disk has missed, the window may have been shorter.
	serial, _ := k.env.Store.Get(serialKey)
	wasAway := last.isStale(l) || !slices.Equal(serial, kv.Uint(l.Serial()))
	for _, name := range slices.Concat(l.auditors(), l.spares()) {
		if name == self || !l.isAuditor(self) && (!l.isAuditor(name) || !slices.Contains(l.spares(), self)) {
			continue
		}
		bothAuditors := l.isAuditor(self) && l.isAuditor(name)
		partners[name] = &partner{isTaking: l.takesFrom(name, self), called: clock.NewSignal()}
		// A leaver's hashes go with it, so each start makes sure of them. Any auditor may have stood in for one that was away.
		if bothAuditors && (last.Roster != l.roster || l.IsLeaving(name) || wasAway) && !slices.Contains(untaken, name) {
			untaken = append(untaken, name)
		}
	}
	untaken = only(untaken, l.isAuditor)
	writeNote(k.env.Store, untakenKey, untaken) // It is synced with the mark, without which the next start repeats this.
	h := &k.handover
	h.with(func() {
		h.roster, h.partners, h.untaken, h.problem, h.began = l.roster, partners, untaken, "", time.Now()
	})
	return partners
}

// takesFrom reports whether a node is to keep the hashes of an auditor.
func (l *layout) takesFrom(taker, giver string) bool {
	return l.isAuditor(taker) && l.isAuditor(giver) && !l.IsLeaving(taker)
}

// isNear reports whether an auditor shares one of this node's shards, or would soon stand in there.
func (l *layout) isNear(auditor string) bool {
	return slices.ContainsFunc(l.own, func(shard byte) bool {
		return slices.Contains(Of(l.Directory, Spot(shard)<<56, Searched, anyone), auditor)
	})
}

// hasHashes is the rule. Everyone who answers has given. For each shard, an empty disk also needs one holder that has all,
// or if it is an auditor's, then whatever all of them have.
func (k *Holder) hasHashes(l *layout, blank bool, waited time.Duration) bool {
	h, founder := &k.handover, k.Auditor.Founder()
	h.mu.Lock()
	defer h.mu.Unlock()
	lateRelays := 0
	for name, p := range h.partners {
		if p.progress != awaited {
			continue
		}
		// So few relays may be liars that are never done.
		if lateRelays++; l.isAuditor(name) || lateRelays > l.edition.Liars || waited < lostAfter {
			return false
		}
	}
	var needed []string
	for _, shard := range l.own {
		if blank && !founder {
			needed = append(needed, k.needs(l, shard)...)
		}
	}
	if waited > lostAfter {
		h.problem = waitingFor(needed)
	}
	return len(needed) == 0
}

// needs names the holders of a shard's hashes that this node has yet to hear. It needs the handover's lock.
func (k *Holder) needs(l *layout, shard byte) (names []string) {
	homes := l.Shards(directory.Auditor)[shard]
	for _, name := range slices.Concat(homes.Present, homes.Previous, l.spares()) {
		switch p := k.handover.partners[name]; {
		case p == nil:
		case p.progress == gaveAll:
			return nil
		case p.progress < gaveLittle || k.room.isLimited():
			names = append(names, name)
		}
	}
	return names
}

// stayMarked notes that the disk has its hashes, until the roster changes or the node is back from a window out of touch.
func (k *Holder) stayMarked(ctx context.Context, roster uint64) {
	for last := (mark{}); ctx.Err() == nil; {
		changed, l := k.env.Directory.Changed(), k.layout()
		switch {
		case l.roster != roster:
			return
		case last.Roster == 0 || !l.isAuditor(k.env.Self):
		case k.isCutOff(l):
			clock.SleepOrWake(ctx, probePause, changed)
			continue
		case last.isStale(l):
			return
		}
		if last = (mark{Time: clock.Now().Unix()}); l.isAuditor(k.env.Self) || slices.Contains(l.spares(), k.env.Self) {
			last.Roster = roster
		}
		var b kv.Batch
		b.Set(markKey, peer.Encode(last))
		b.Set(serialKey, kv.Uint(l.Serial()))
		k.env.Store.WriteSync(&b)
		k.handover.restored.Store(roster)
		clock.SleepOrWake(ctx, l.Timing().Window/4, changed)
	}
}

// isCutOff reports whether some shard of this auditor has other homes, and none of them answers.
func (k *Holder) isCutOff(l *layout) bool {
	return slices.ContainsFunc(l.own, func(shard byte) bool {
		others := only(l.Shards(directory.Auditor)[shard].Present, func(name string) bool { return name != k.env.Self })
		return len(others) > 0 && !slices.ContainsFunc(others, k.Up)
	})
}

// trade goes on until a partner has given all, and taken all. An auditor looks after a spare for good.
func (k *Holder) trade(ctx context.Context, l *layout, name string, p *partner) {
	h, state := &k.handover, awaited
	var untaken, hasTaken bool
	h.with(func() { untaken = slices.Contains(h.untaken, name) })
	for gave, took := time.Now(), time.Now(); ; {
		call, cancel := context.WithTimeout(ctx, callLimit)
		g, err := askHashes.Call(call, k.env.Net, name, newcomer{Life: k.life, Roster: l.roster})
		cancel()
		patience := callLimit
		if err == nil || errors.Is(err, errOtherRoster) {
			patience = lostAfter
		}
		if err == nil {
			took, hasTaken = time.Now(), g.Done
		}
		isAwaited := time.Since(took) < patience || l.IsLeaving(k.env.Self)
		h.with(func() { p.isTaking = l.takesFrom(name, k.env.Self) && !hasTaken && isAwaited })
		switch given := g.worth(); {
		case err != nil || state >= given:
		case k.mustWait(name, g):
			if state, gave = awaited, time.Now(); k.room.isLimited() {
				gave = took
			}
		default:
			k.report(name, p, awaited)
			all := untaken && k.needsAll(l, name, g)
			failure := k.takeHashes(ctx, l, name, g, all)
			if failure == nil {
				state = given
			} else if all {
				state, gave = awaited, time.Now()
				h.with(func() { p.failure = failure })
			}
		}
		pause := probePause / 5
		if state <= passedBy && time.Since(gave) >= patience {
			state = passedBy
		}
		if k.report(name, p, state); state == gaveAll && (g.Done || !l.isAuditor(name)) {
			break
		}
		if state == gaveLittle && !l.isAuditor(name) {
			k.supply(ctx, name, p)
		}
		if time.Since(gave) >= patience {
			pause = probePause
		}
		if !p.called.Wait(ctx, pause) {
			return
		}
	}
	for ; !l.isAuditor(name) && ctx.Err() == nil; p.called.Wait(ctx, lostAfter/3) {
		k.supply(ctx, name, p)
	}
}

func (g giving) worth() progress {
	if g.Blank {
		return gaveLittle
	}
	return gaveAll
}

// mustWait puts an auditor's copies before its hashes, since it may fold some meanwhile. A spare waits to be given them.
func (k *Holder) mustWait(name string, g giving) (waits bool) {
	if k.room.isLimited() {
		return !g.Done
	}
	k.locked(func() { waits = k.under.isAuditor(name) && k.replica.Awaits(name) })
	return waits
}

// needsAll reports whether hashes would be lost unless this auditor takes another's. In a new network none would.
func (k *Holder) needsAll(l *layout, giver string, g giving) bool {
	mayReplace := l.Serial() > 1 && !k.Auditor.Founder() && l.isNear(giver)
	return l.takesFrom(k.env.Self, giver) && (g.Folded || l.IsLeaving(giver) || mayReplace)
}

func (k *Holder) takeHashes(ctx context.Context, l *layout, name string, g giving, all bool) error {
	if g.Folded {
		k.noteFolded()
	}
	if all || !l.isAuditor(name) || l.isNear(name) {
		return k.Auditor.CopyHashes(ctx, name, all)
	}
	return nil
}

func (k *Holder) report(name string, p *partner, state progress) {
	h := &k.handover
	h.with(func() {
		if i := slices.Index(h.untaken, name); i >= 0 && state >= gaveLittle {
			h.untaken = slices.Delete(h.untaken, i, i+1)
			writeNote(k.env.Store, untakenKey, h.untaken)
			k.env.Store.WriteSync(&kv.Batch{}) // The hashes too, before the giver hears of it.
		}
		if p.progress != state {
			p.progress = state
			h.moved.Raise()
		}
	})
}

// supply gives a spare the hashes that it lacks.
func (k *Holder) supply(ctx context.Context, relay string, p *partner) {
	var life uint64
	if k.handover.with(func() { life = p.asked }); k.Auditor.OwesHashes() && k.Auditor.GiveHashes(ctx, relay) == nil {
		k.handover.with(func() { p.given = life })
	}
}
