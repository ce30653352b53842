package witness

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/mirror"
	"keelstone.example/treepollen/internal/shared/pledge"
)

// One lying answer, or a stranger's witness call, can lead an auditor onto a fork. It leaves that only for
// the head that its own polls bring, and only if the network stands there: by a new pin, or by all that a
// majority of the auditors has polled or cosigned. Its pledge stays, so its key never cosigns both.

// askStand gives the trees of a log that an auditor has polled or cosigned last. It has no stand if there are none.
const askStand peer.Method[head.LogID, []head.Tree] = "witness.stand"

const (
	// rivalPolls is how many intervals every auditor gets to poll what this one has, before they are asked.
	rivalPolls = 2
	// Each branch that is left stays on the disk, so after promptLeaves that wait doubles, up to maxDoublings times.
	promptLeaves, maxDoublings = 3, 16
	// standLimit is for the call, and again for each link.
	standLimit    = 20 * time.Second
	maxStandTrees = 8
	maxStandPause = 5 * time.Minute
)

func (w *Witness) serveStand(ctx context.Context, _ string, log head.LogID) (trees []head.Tree, err error) {
	m := w.judge.Mirrors.Of(log)
	if m == nil {
		return nil, errors.New("the log is not listed")
	}
	err = w.inTurn(ctx, func() error {
		if polled := m.Firsthand(); polled.N > 0 {
			trees = append(trees, polled)
		}
		for _, claim := range w.chains[log] {
			if claim.Tree.N > 0 && !slices.Contains(trees, claim.Tree) {
				trees = append(trees, claim.Tree)
			}
		}
		return nil
	})
	return trees, err
}

// leaveForks gives each log whose polls bring a rival a goroutine, since the log may hang.
func (w *Witness) leaveForks(ctx context.Context) {
	var weighing sync.WaitGroup
	defer must.Wait(&weighing)
	var busy sync.Map
	for w.rest(ctx, 1, w.env.Directory.Changed()) {
		for _, log := range w.env.Directory.Get().Logs().All() {
			if rival, _ := w.judge.PolledRival(log.ID()); rival.IsZero() {
				continue
			}
			if _, isBusy := busy.LoadOrStore(log.ID(), true); !isBusy {
				weighing.Go(func() {
					defer busy.Delete(log.ID())
					w.weighRivals(ctx, log.ID())
				})
			}
		}
	}
}

// weighRivals returns once the polls are on the branch again, one way or the other.
func (w *Witness) weighRivals(ctx context.Context, log head.LogID) {
	m := w.judge.Mirrors.Of(log)
	if m == nil {
		return
	}
	began, doublings := time.Now(), min(max(m.BranchesLeft()-promptLeaves, 0), maxDoublings)
	for due := began.Add(rivalPolls * m.Interval() << doublings); clock.Sleep(ctx, w.env.Directory.Get().Timing().Poll); {
		rival, proven := w.judge.PolledRival(log)
		if rival.IsZero() {
			return
		}
		if time.Now().Before(due) {
			continue
		}
		// The evidence comes first, since it takes the hashes of the present branch.
		if forks, _ := w.judge.ForkCount(log); w.isPinned(ctx, m, rival) || proven && forks > 0 && w.isOutvoted(ctx, m, rival) {
			w.leave(ctx, m, rival)
			return
		}
		due = time.Now().Add(min(time.Since(began)/4, maxStandPause))
	}
}

// isPinned reports whether a pin has overruled this auditor's pledge and tip, and the log links rival to it.
func (w *Witness) isPinned(ctx context.Context, m *mirror.Mirror, rival head.Head) (overruled bool) {
	ctx, cancel := context.WithTimeout(ctx, standLimit)
	defer cancel()
	log := rival.Log()
	if log.Pin.N == 0 || rival.Size() < log.Pin.N || w.judge.HasListedTip(log.ID()) {
		return false
	}
	_ = w.inTurn(ctx, func() error { // Run reports what fails.
		overruled = pledge.Largest(log.ID(), w.chains[log.ID()]).IsOverruled(w.env.Directory.Get(), log)
		return nil
	})
	return overruled && m.AreLinked(ctx, log.Pin, rival.Tree())
}

// isOutvoted reports whether the log links rival with the stands of a majority. Nobody leaves a
// branch on which enough may stand to make pollen. Leavers count toward that, and so do those who are silent.
func (w *Witness) isOutvoted(ctx context.Context, m *mirror.Mirror, rival head.Head) bool {
	d, linked := w.env.Directory.Get(), map[head.Tree]bool{}
	isOff := func(tree head.Tree) bool {
		if _, asked := linked[tree]; !asked {
			ctx, cancel := context.WithTimeout(ctx, standLimit)
			defer cancel()
			linked[tree] = m.AreLinked(ctx, tree, rival.Tree())
		}
		return !linked[tree]
	}
	with, against, stands := 0, 0, w.gatherStands(ctx, d, rival.LogID())
	for _, auditor := range d.Authors() {
		if trees := stands[auditor.Name]; len(trees) == 0 || len(trees) > maxStandTrees || slices.ContainsFunc(trees, isOff) {
			if against++; against >= d.Quorum() {
				return false
			}
		} else if !d.IsLeaving(auditor.Name) {
			with++
		}
	}
	return with > len(d.Auditors())/2
}

// gatherStands leaves out the auditors that fail to answer.
func (w *Witness) gatherStands(ctx context.Context, d *directory.Directory, log head.LogID) map[string][]head.Tree {
	ctx, cancel := context.WithTimeout(ctx, standLimit)
	defer cancel()
	return maps.Collect(peer.Gather(ctx, directory.NamesOf(d.Authors()), func(ctx context.Context, name string) ([]head.Tree, error) {
		if name == w.env.Self {
			return w.serveStand(ctx, name, log)
		}
		return askStand.Call(ctx, w.env.Net, name, log)
	}))
}

// leave changes the branch within a turn, so that no cosignature rests on trees of both.
func (w *Witness) leave(ctx context.Context, m *mirror.Mirror, to head.Head) {
	if err := w.inTurn(ctx, func() error {
		w.judge.Leave(m, to)
		return nil
	}); err == nil {
		w.judge.Retry(ctx, m, to.LogID())
	}
}
