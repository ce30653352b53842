// Package pollen picks the heads that a relay hands back to all its clients: for
// each log, the largest settled head that a quorum of auditors has cosigned.
// The choice depends on public heads alone, never on a hand-in.
package pollen

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/auditor/witness"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

const (
	spareAuditors = 1
	// With up to fewAuditors, the pollen has the line of each, since a client may trust only some.
	fewAuditors = 5
	// keptPerLog bounds one auditor's cosignatures, so that it cannot crowd out others'.
	keptPerLog  = 16
	maxLineSize = 512
	// restTime is how long an auditor that failed is left alone.
	restTime = 30 * time.Second
	// One more auditor is asked for each widenPolls polls that some log's pollen is behind.
	widenPolls = 3
)

// Public is what a relay knows in public.
type Public struct {
	// Common returns the head of a key, if it is settled and not off the relay's branch.
	Common func(feed.Key) (head.Head, bool)
	// Rival returns the head of a key, if it conflicts with that branch, and Rejoin moves the branch there.
	Rival  func(feed.Key) (head.Head, bool)
	Rejoin func(head.Head)
	// MayBeRival reports whether a head's log has forked, and the head lies above that branch or conflicts with it.
	MayBeRival func(head.Head) bool
	// Largest is the size of a log's largest public head on that branch.
	Largest func(head.LogID) (int64, bool)
	// Forked lists the logs with a proven fork.
	Forked func() []string
	// News, if set, dates that list.
	News func() (news api.News, isStale func() bool)
	// Proofs is asked once for each head that becomes pollen.
	Proofs func(head.Head) intake.Proofs
}

// Gatherer keeps a relay's pollen fresh.
type Gatherer struct {
	// OnCosignature is told of each auditor's lines, the newest first, and again at each poll. Set it before Run.
	OnCosignature func(auditor directory.Node, key feed.Key, line []byte)
	// OnWitnessed is told once of a line whose head may not become pollen yet, and how to get that head. It may be nil.
	OnWitnessed func(auditor ed25519.PublicKey, key feed.Key, line []byte, open func(feed.Key) (head.Head, bool))

	env     host.Env
	public  Public
	current atomic.Pointer[intake.Pollen]
	full    fullPollen

	directory *directory.Directory
	quorum    *head.Quorum
	sources   map[string]*source
	grains    map[head.LogID]intake.Grain
	// standIns are from the store, for the logs that have no grain.
	standIns map[head.LogID]intake.Grain
	// offered is how many lines there were for each grain's head when it was made.
	offered map[head.LogID]int
	// staleSince is when a log's pollen was first seen to be behind its public heads.
	staleSince map[head.LogID]time.Time
	unreached  map[head.LogID]unreached
}

// source is what one auditor has said.
type source struct {
	next        int64
	restUntil   time.Time
	hasAnswered bool
	lines       map[head.LogID][]witness.Cosignature
}

// New makes a Gatherer with no pollen yet.
func New(env host.Env, public Public) *Gatherer {
	g := &Gatherer{env: env, public: public, OnCosignature: func(directory.Node, feed.Key, []byte) {}}
	g.current.Store(&intake.Pollen{News: intake.Unknown})
	return g
}

// Pollen returns the same pointer until the pollen changes.
func (g *Gatherer) Pollen() *intake.Pollen { return g.current.Load() }

// Run asks auditors for their cosignatures until ctx ends.
func (g *Gatherer) Run(ctx context.Context) {
	var gathering sync.WaitGroup
	defer must.Wait(&gathering)
	gathering.Go(func() { g.gatherFull(ctx) })
	var nextSweep, nextPoll time.Time
	for ctx.Err() == nil {
		d := g.env.Directory.Get()
		renewed := d != g.directory
		if renewed {
			g.reset(d)
		}
		timing, now := d.Timing(), time.Now()
		if sweep := witness.Sweep(timing); g.quorum != nil && (renewed || !now.Before(nextSweep) || !now.Before(nextPoll) && g.stalest() >= sweep) {
			// By then the auditors have made their pledges, and the heads are settled.
			wait := clock.UntilPhase(sweep, timing.Poll/4)
			nextSweep, nextPoll = time.Now().Add(wait), now.Add(timing.Poll)
			g.ask(ctx)
			g.passOn()
		}
		// A head is often settled only after its cosignatures have come.
		moved, fellBack := g.choose(), g.fallBack()
		news := g.news()
		if forked := g.public.Forked(); moved || fellBack || renewed || !slices.Equal(forked, g.Pollen().Forked) || !news.AsOf.Equal(g.Pollen().News.AsOf) {
			g.show(forked, news)
		}
		g.showFull()
		pause := clock.UntilBeat(min(timing.Tick, timing.Poll))
		if g.quorum != nil {
			pause = min(pause, time.Until(nextSweep))
		}
		clock.Sleep(ctx, pause)
	}
}

// stalest is the longest that a log's pollen has been behind without moving.
func (g *Gatherer) stalest() (longest time.Duration) {
	for _, since := range g.staleSince {
		longest = max(longest, time.Since(since))
	}
	return longest
}

func (g *Gatherer) reset(d *directory.Directory) {
	g.quorum, _ = d.Cosigners() // Without auditors there is no pollen.
	g.directory, g.sources, g.standIns = d, map[string]*source{}, map[head.LogID]intake.Grain{}
	g.offered, g.unreached = map[head.LogID]int{}, map[head.LogID]unreached{}
	g.grains, g.staleSince = map[head.LogID]intake.Grain{}, map[head.LogID]time.Time{}
}

// auditors walks on past those that are resting, and further the longer
// some log has gone without a quorum.
func (g *Gatherer) auditors() (names []string) {
	want := g.directory.Quorum() + spareAuditors
	want = max(want, min(want+int(g.stalest()/(widenPolls*g.directory.Timing().Poll)), g.mostAsked()))
	var resting []string
	// The first are those that the relay follows, so one connection serves for both.
	for _, auditor := range feed.AuditorsFor(g.directory, g.env.Self) {
		if s := g.sources[auditor]; s != nil && time.Now().Before(s.restUntil) {
			resting = append(resting, auditor)
		} else if names = append(names, auditor); len(names) == want && !g.wantsAll() {
			return names
		}
	}
	return append(names, resting[:min(len(resting), max(want-len(names), 0))]...)
}

func (g *Gatherer) mostAsked() int { return min(3*g.directory.Quorum(), len(g.directory.Auditors())) }

// wideningTime is how long it takes to ask that many. Until then, a branch's quorum may be among the rest.
func (g *Gatherer) wideningTime() time.Duration {
	if g.wantsAll() {
		return 0
	}
	return time.Duration(max(g.mostAsked()-g.directory.Quorum()-spareAuditors, 0)) * widenPolls * g.directory.Timing().Poll
}

func (g *Gatherer) wantsAll() bool { return len(g.directory.Auditors()) <= fewAuditors }

func (g *Gatherer) ask(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	var asking sync.WaitGroup
	defer must.Wait(&asking)
	for _, name := range g.auditors() {
		if g.sources[name] == nil {
			g.sources[name] = &source{lines: map[head.LogID][]witness.Cosignature{}}
		}
		s := g.sources[name]
		asking.Go(func() {
			batch, err := witness.Cosignatures.Call(ctx, g.env.Net, name, witness.Wanted{After: s.next})
			if err != nil {
				s.restUntil = time.Now().Add(restTime)
				return
			}
			s.next, s.hasAnswered = batch.Next, true
			for _, c := range g.forPollen(name, batch) {
				log := entry.LogOf(c.Key)
				if _, known := g.directory.Logs().ByID(log); known && len(c.Line) <= maxLineSize {
					s.lines[log] = append(s.lines[log][max(len(s.lines[log])+1-keptPerLog, 0):], c)
				}
			}
		})
	}
}

// forPollen returns the lines whose heads may become pollen, and passes the others on.
func (g *Gatherer) forPollen(auditor string, batch witness.Batch) []witness.Cosignature {
	d := g.env.Directory.Get()
	node, listed := d.Node(auditor)
	return slices.DeleteFunc(batch.Items, func(c witness.Cosignature) bool {
		if c.Checkpoint != nil && listed && g.OnWitnessed != nil && len(c.Line) <= maxLineSize {
			g.OnWitnessed(node.Key, c.Key, c.Line, func(key feed.Key) (head.Head, bool) {
				h, err := d.Logs().Open(c.Checkpoint)
				return h, err == nil && entry.HeadKey(h) == key
			})
		}
		return c.Checkpoint != nil
	})
}

// passOn repeats itself, since a head may become public here only after its line has come.
func (g *Gatherer) passOn() {
	for name, s := range g.sources {
		auditor, _ := g.directory.Node(name)
		for log, lines := range s.lines {
			for _, c := range slices.Backward(lines) {
				g.OnCosignature(auditor, c.Key, c.Line)
			}
			// The pollen never goes back, so older lines have had their use.
			for len(lines) > 1 && entry.SizeOf(lines[0].Key) < g.grains[log].Head.Size() {
				lines = lines[1:]
			}
			s.lines[log] = lines
		}
	}
}

// choose moves each log's grain on if it can, and reports whether any moved.
func (g *Gatherer) choose() (moved bool) {
	for _, log := range g.directory.Logs().All() {
		if grain, ok := g.better(log.ID()); ok {
			g.grains[log.ID()], moved = grain, true
			delete(g.staleSince, log.ID())
			g.store(grain)
		}
		g.rejoinIfLeftBehind(log.ID())
		largest, known := g.public.Largest(log.ID())
		held := g.grains[log.ID()].Head
		behind := known && (held.IsZero() || held.Size() < largest)
		if behind && g.staleSince[log.ID()].IsZero() {
			g.staleSince[log.ID()] = time.Now()
		}
	}
	return moved
}

func (g *Gatherer) better(log head.LogID) (intake.Grain, bool) {
	lines := map[feed.Key][][]byte{}
	held := g.grains[log].Head
	heldKey := entry.HeadKey(held)
	for _, name := range slices.Sorted(maps.Keys(g.sources)) {
		for _, c := range g.sources[name].lines[log] {
			if held.IsZero() || entry.SizeOf(c.Key) >= held.Size() && (c.Key != heldKey || g.wantsAll()) {
				lines[c.Key] = append(lines[c.Key], c.Line)
			}
		}
	}
	largestFirst := slices.SortedFunc(maps.Keys(lines), func(a, b feed.Key) int { return bytes.Compare(b[:], a[:]) })
	for _, key := range largestFirst {
		if len(lines[key]) < g.directory.Quorum() || key == heldKey && len(lines[key]) <= g.offered[log] {
			continue
		}
		if key == heldKey {
			grain := g.grains[log]
			note, _ := g.cosigned(held, append(slices.Collect(bytes.Lines(grain.Note[len(held.Bytes()):])), lines[key]...))
			g.offered[log] = len(lines[key])
			return intake.Grain{Head: held, Note: note, Proofs: grain.Proofs}, len(note) > len(grain.Note)
		}
		if h, ok := g.public.Common(key); ok && succeeds(h, held) {
			if note, met := g.cosigned(h, lines[key]); met {
				g.offered[log] = len(lines[key])
				return intake.Grain{Head: h, Note: note, Proofs: g.public.Proofs(h)}, true
			}
		}
		g.rejoinIfOutvoted(key, lines[key])
	}
	return intake.Grain{}, false
}

// succeeds reports whether h is a larger tree than held, or the same one signed later.
func succeeds(h, held head.Head) bool {
	signed, _ := h.Timestamp()
	heldSigned, _ := held.Timestamp()
	return held.IsZero() || h.Size() > held.Size() || signed.After(heldSigned)
}

// cosigned appends to h just enough valid lines for the quorum, or all if the auditors are few.
func (g *Gatherer) cosigned(h head.Head, lines [][]byte) (note []byte, met bool) {
	note, signers := slices.Clone(h.Bytes()), map[string]bool{}
	for _, line := range lines {
		if name, valid := g.quorum.Verify(h, line); valid && !signers[name] {
			if signers[name], note = true, append(note, line...); len(signers) == g.directory.Quorum() && !g.wantsAll() {
				break
			}
		}
	}
	return note, len(signers) >= g.directory.Quorum()
}

func (g *Gatherer) news() (news intake.News) {
	if g.public.News != nil {
		news.News, news.IsStale = g.public.News()
	}
	return news
}

func (g *Gatherer) show(forked []string, news intake.News) {
	pollen := &intake.Pollen{Forked: forked, News: news, Fuller: g.full.get}
	for _, log := range g.directory.Logs().All() {
		if grain, ok := g.grains[log.ID()]; ok {
			pollen.Grains = append(pollen.Grains, grain)
		} else if grain, ok := g.standIns[log.ID()]; ok {
			pollen.Grains = append(pollen.Grains, grain)
		}
	}
	g.current.Store(pollen)
}
