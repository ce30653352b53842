package sim_test

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
)

// wantRate checks what every node says of the log's rate. A relay knows only the reports.
func (w *world) wantRate(want api.Rate) {
	w.t.Helper()
	over := want == api.RateProven || want == api.RateSuspected
	for _, name := range w.auditors {
		if got := w.logStatus(name); got.Rate != want || got.OverBudget != over || (got.RateDetail == "") != (want == api.RateWithin) {
			w.t.Errorf("%s does not say %q: %+v", name, want, got)
		}
	}
	if !over {
		want = api.RateUnknown
	}
	for _, name := range w.relays {
		if got := w.logStatus(name); got.Rate != want || got.OverBudget != over {
			w.t.Errorf("%s does not say %q: %+v", name, want, got)
		}
	}
}

func TestEveryNodeSaysHowWellTaggingIsKnown(t *testing.T) {
	for name, c := range map[string]struct {
		api  simlog.API
		kind simlog.TagKind
		want api.Rate
	}{
		"current, with signed times":   {simlog.StaticCT, simlog.TagTimestamp, api.RateProven},
		"current, without":             {simlog.Tiles, simlog.TagExtension, api.RateSuspected},
		"backdated, with signed times": {simlog.StaticCT, simlog.TagBackdated, api.RateProven},
		"backdated, without":           {simlog.Tiles, simlog.TagBackdated, api.RateUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				log := taggingLog(c.api)
				g := newTagger(watching(t, 3, log), log, c.kind)
				g.wantRate(api.RateWithin)
				if c.kind == simlog.TagBackdated {
					g.base = log.HeadAt(time.Now().Add(-2 * time.Hour))
				}
				g.giveAll(g.relays[0], g.many(defaultBudget+30))
				time.Sleep(15 * time.Second)
				g.wantRate(c.want)
				g.BootAll()
				g.wantRate(c.want)
			})
		})
	}
}

func TestANodeThatWasAwayBringsNoLapsedReportBack(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000})
		w := newWorld(t, 3, 2, directory.Timing{Tick: 10 * time.Second, Poll: time.Minute, Lease: time.Hour}, sim.Log{Log: log})
		w.BootAll()
		author := w.Node(w.auditors[0]).Auditor.Judge
		report := ledger.NewReport(w.Open(log.Head().Note).LogID(), ledger.Proven, clock.Now(), nil)
		author.KeepOwnReport(report)
		author.Feed.Publish(feed.Main, []feed.Entry{report})
		time.Sleep(5 * time.Second)
		w.wantRate(api.RateProven)
		away := without(w.all, w.auditors[0])
		for _, name := range away {
			w.Crash(name)
		}
		time.Sleep(61 * time.Minute)
		for _, name := range away {
			w.Boot(name)
		}
		time.Sleep(20 * time.Second)
		w.wantRate(api.RateWithin)
	})
}

func TestReportsSpreadThoughTheirAuditorStoppedAtOnce(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000})
		w := newWorld(t, 3, 2, directory.Timing{}, sim.Log{Log: log})
		w.BootAll()
		author, open := w.Node(w.auditors[0]).Auditor.Judge, w.Open(log.SignRoot(5000, [32]byte{1}, time.Now()).Note)
		author.Publish(open)
		time.Sleep(5 * time.Second)
		// Both are on its disk, and in no block.
		author.KeepOwnReport(ledger.NewReport(open.LogID(), ledger.Proven, clock.Now(), nil))
		author.Feed.Append([]feed.Addition{{Entry: feed.Entry{Key: entry.As(entry.KindWithheld, entry.HeadKey(open)), Time: clock.Now().Unix()}}})
		w.Boot(w.auditors[0])
		time.Sleep(30 * time.Second)
		if got := w.logStatus(w.auditors[1]); !got.Withholding || !got.OverBudget {
			t.Errorf("the other auditor has %+v", got)
		}
	})
}
