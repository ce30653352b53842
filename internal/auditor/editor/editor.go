// Package editor is an auditor's part of the almanac.
//
// Each log has one editor: the first of three auditors that is up. The others tell it which heads keep coming up
// (repeats.go). It binds those and the public ones (drafts.go, binding.go), gives each new page to a few relays (giving.go),
// and signs the contents (desk.go). Every auditor keeps a copy of those for its relays.
//
// Two editors at once only waste some work: the later contents win.
package editor

import (
	"context"
	"errors"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/auditor/judge"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/home"
)

// announce tells an auditor that the caller has news of a log.
const announce peer.Method[head.LogID, struct{}] = "almanac.announce"

const (
	// absentAfter is how long an editor may be down before the next takes over.
	absentAfter = time.Minute
	// A relay that has failed is not asked for shunTime.
	shunTime = 30 * time.Second
)

// Editor is one auditor's work on the almanac.
type Editor struct {
	env      host.Env
	judge    *judge.Judge
	contents *almanac.Set
	fetcher  almanac.Fetcher
	repeats  repeats
	desks    sync.Map
}

// New answers other nodes.
func New(env host.Env, j *judge.Judge) *Editor {
	e := &Editor{
		env: env, judge: j, contents: almanac.NewSet(env, j.Mirrors),
		fetcher: almanac.Fetcher{Net: env.Net, ShunTime: shunTime}, repeats: repeats{filled: clock.NewSignal()},
	}
	e.contents.Serve(e.awaitCaughtUp)
	announce.Handle(env.ForAuditors(), e.serveAnnounce)
	suggest.Handle(env.ForAuditors(), e.serveSuggest)
	askBridges.Handle(env.ForAuditors(), e.serveBridges)
	j.AnswerForBudgets()
	return e
}

// awaitCaughtUp holds a relay back, which could else take the almanac for empty.
func (e *Editor) awaitCaughtUp(ctx context.Context, from string) error {
	d := e.env.Directory.Get()
	if caller, _ := d.Node(from); caller.Role == directory.Auditor {
		return nil
	}
	for _, log := range d.Logs().All() {
		select {
		case <-e.deskOf(log.ID()).caughtUp:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// Run keeps a desk for each log until ctx ends. That of a log which leaves the directory idles.
func (e *Editor) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer must.Wait(&running)
	running.Go(func() { e.sendRepeats(ctx) })
	running.Go(func() { e.publishRivals(ctx) })
	running.Go(func() { e.compareUnresolved(ctx) })
	for begun := map[head.LogID]bool{}; ctx.Err() == nil; {
		changed := e.env.Directory.Changed()
		for _, log := range e.env.Directory.Get().Logs().All() {
			if !begun[log.ID()] {
				begun[log.ID()] = true
				running.Go(func() { e.deskOf(log.ID()).run(ctx) })
			}
		}
		clock.SleepOrWake(ctx, time.Hour, changed)
	}
}

func (e *Editor) deskOf(log head.LogID) *desk {
	stored, ok := e.desks.Load(log)
	if !ok {
		stored, _ = e.desks.LoadOrStore(log, newDesk(e, log))
	}
	d, _ := stored.(*desk)
	return d
}

// candidates names the auditors that may edit a log, in order.
func candidates(d *directory.Directory, log head.LogID) []string {
	return home.Of(d, home.SpotNamed(log, []byte("almanac")), home.Copies, func(string) bool { return true })
}

// editorOf is empty if all candidates are away.
func (e *Editor) editorOf(log head.LogID) string {
	for _, name := range candidates(e.env.Directory.Get(), log) {
		if name == e.env.Self || e.judge.Homes.DownFor(name) < absentAfter {
			return name
		}
	}
	return ""
}

// deskFor admits another auditor to the desk of a listed log.
func (e *Editor) deskFor(log head.LogID) (*desk, error) {
	if !e.env.Directory.Get().Lists(log) {
		return nil, errors.New("the almanac has only listed logs")
	}
	return e.deskOf(log), nil
}

func (e *Editor) serveAnnounce(_ context.Context, from string, log head.LogID) (struct{}, error) {
	d, err := e.deskFor(log)
	if err == nil {
		d.announcer.Store(&from)
		d.stirred.Raise()
	}
	return struct{}{}, err
}
