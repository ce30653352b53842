// Package pollen picks the heads that a relay hands back to all its clients: for
// each log, the largest settled head that a quorum of auditors has cosigned.
// The choice depends on public heads alone, never on a hand-in.
package pollen

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/entry"
	"keelstone.example/treepollen/internal/feed"
	"keelstone.example/treepollen/internal/host"
	"keelstone.example/treepollen/internal/intake"
	"keelstone.example/treepollen/internal/judge"
	"keelstone.example/treepollen/internal/ledger"
	"keelstone.example/treepollen/internal/witness"
)

const (
	spareAuditors = 1
	// keptPerLog bounds one auditor's cosignatures, so that it cannot crowd out others'.
	keptPerLog  = 16
	maxLineSize = 512
	// restTime is how long an auditor that failed is left alone.
	restTime = 30 * time.Second
)

// Gatherer keeps a relay's pollen fresh.
type Gatherer struct {
	env     host.Env
	ledger  *ledger.Ledger
	current atomic.Pointer[intake.Pollen]

	directory *directory.Directory
	quorum    *head.Quorum
	sources   map[string]*source
	grains    map[head.LogID]intake.Grain
	// staleSince is when a log's pollen was first seen to be behind its public heads.
	staleSince map[head.LogID]time.Time
}

// source is what one auditor has said.
type source struct {
	next      int64
	restUntil time.Time
	lines     map[head.LogID][]witness.Cosignature
}

// New makes a Gatherer with no pollen yet.
func New(env host.Env, l *ledger.Ledger) *Gatherer {
	g := &Gatherer{env: env, ledger: l}
	g.current.Store(&intake.Pollen{})
	return g
}

// Pollen returns the same pointer until the pollen changes.
func (g *Gatherer) Pollen() *intake.Pollen { return g.current.Load() }

// Run asks auditors for their cosignatures until ctx ends.
func (g *Gatherer) Run(ctx context.Context) {
	for ctx.Err() == nil {
		d := g.env.Directory.Get()
		renewed := d != g.directory
		if renewed {
			g.reset(d)
		}
		if g.quorum != nil {
			g.ask(ctx)
		}
		if g.choose() || renewed {
			g.show()
		}
		clock.Sleep(ctx, d.Timing().Poll)
	}
}

func (g *Gatherer) reset(d *directory.Directory) {
	g.quorum, _ = d.Cosigners() // Without auditors there is no pollen.
	g.directory, g.sources = d, map[string]*source{}
	g.grains, g.staleSince = map[head.LogID]intake.Grain{}, map[head.LogID]time.Time{}
}

// auditors walks on past those that are resting, and further the longer
// some log has gone without a quorum.
func (g *Gatherer) auditors() (names []string) {
	want := g.directory.Quorum() + spareAuditors
	for _, since := range g.staleSince {
		want = max(want, min(g.directory.Quorum()+spareAuditors+int(time.Since(since)/restTime), 3*g.directory.Quorum()))
	}
	var resting []string
	for _, auditor := range inTurn(g.directory, g.env.Self) {
		if s := g.sources[auditor.Name]; s != nil && time.Now().Before(s.restUntil) {
			resting = append(resting, auditor.Name)
		} else if names = append(names, auditor.Name); len(names) == want {
			return names
		}
	}
	return append(names, resting[:min(len(resting), want-len(names))]...)
}

// inTurn lists the auditors from those whose feeds the relay follows, so that one connection
// serves for both. Going by rank gives all auditors as many relays, which the ring would not.
func inTurn(d *directory.Directory, relay string) []directory.Node {
	auditors, relays := d.Auditors(), d.Relays()
	rank := slices.IndexFunc(relays, func(n directory.Node) bool { return n.Name == relay })
	first := max(rank, 0) * len(auditors) / max(len(relays), 1)
	return slices.Concat(auditors[first:], auditors[:first])
}

func (g *Gatherer) ask(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	var asking sync.WaitGroup
	defer asking.Wait()
	for _, name := range g.auditors() {
		if g.sources[name] == nil {
			g.sources[name] = &source{lines: map[head.LogID][]witness.Cosignature{}}
		}
		s := g.sources[name]
		asking.Go(func() {
			batch, err := witness.Cosignatures.Call(ctx, g.env.Net, name, s.next)
			if err != nil {
				s.restUntil = time.Now().Add(restTime)
				return
			}
			s.next = batch.Next
			for _, c := range batch.Items {
				log := entry.LogOf(c.Key)
				if _, known := g.directory.Logs().ByID(log); known && len(c.Line) <= maxLineSize {
					s.lines[log] = append(s.lines[log][max(len(s.lines[log])+1-keptPerLog, 0):], c)
				}
			}
		})
	}
}

// choose moves each log's grain on if it can, and reports whether any moved.
func (g *Gatherer) choose() (moved bool) {
	for _, log := range g.directory.Logs().All() {
		if grain, ok := g.better(log.ID()); ok {
			g.grains[log.ID()], moved = grain, true
			delete(g.staleSince, log.ID())
		}
		recent, grain := g.ledger.Judge.Recent(log.ID()), g.grains[log.ID()]
		behind := len(recent) > 0 && (grain.Head.IsZero() || grain.Head.Size() < recent[len(recent)-1].Size())
		if behind && g.staleSince[log.ID()].IsZero() {
			g.staleSince[log.ID()] = time.Now()
		}
	}
	return moved
}

func (g *Gatherer) better(log head.LogID) (intake.Grain, bool) {
	lines := map[feed.Key][][]byte{}
	held := g.grains[log].Head
	for _, name := range slices.Sorted(maps.Keys(g.sources)) {
		for _, c := range g.sources[name].lines[log] {
			if held.IsZero() || entry.SizeOf(c.Key) > held.Size() {
				lines[c.Key] = append(lines[c.Key], c.Line)
			}
		}
	}
	largestFirst := slices.SortedFunc(maps.Keys(lines), func(a, b feed.Key) int { return bytes.Compare(b[:], a[:]) })
	for _, key := range largestFirst {
		if len(lines[key]) < g.directory.Quorum() {
			continue
		}
		if record, _ := g.ledger.Feed.Get(key); record.Marks&feed.Settled == 0 {
			continue
		}
		if h, verdict, ok := g.ledger.Judge.Lookup(key); ok && verdict != judge.Conflicting {
			if note, met := g.cosigned(h, lines[key]); met {
				return intake.Grain{Head: h, Note: note}, true
			}
		}
	}
	return intake.Grain{}, false
}

// cosigned appends to h just enough valid lines for the quorum.
func (g *Gatherer) cosigned(h head.Head, lines [][]byte) (note []byte, met bool) {
	note, signers := slices.Clone(h.Bytes()), map[string]bool{}
	for _, line := range lines {
		if name, valid := g.quorum.Verify(h, line); valid && !signers[name] {
			if signers[name], note = true, append(note, line...); len(signers) == g.directory.Quorum() {
				return note, true
			}
		}
	}
	return nil, false
}

func (g *Gatherer) show() {
	pollen := &intake.Pollen{}
	for _, log := range g.directory.Logs().All() {
		if grain, ok := g.grains[log.ID()]; ok {
			pollen.Grains = append(pollen.Grains, grain)
		}
	}
	g.current.Store(pollen)
}
