package alert_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/internal/auditor/alert"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
)

func TestARealAuditorRaisesEachKind(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000})
		n := sim.New(t, 3, 1, sim.Log{Log: log, HeadsPerHour: 10})
		n.BootAll()
		node, sink := n.Node("auditor-0"), &inbox{name: "a"}
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		running.Go(func() { alert.New(node.Env, node.Auditor.Status, node.Auditor, []alert.Sink{sink}).Run(ctx) })
		time.Sleep(time.Minute)
		sink.expect(t)

		for range 15 {
			log.Grow(1)
			time.Sleep(5 * time.Second)
		}
		if got := sink.expect(t, alert.OverBudget)[0].Heads; len(got) <= 10 {
			t.Errorf("%d heads do not show that a budget of 10 is passed", len(got))
		}

		log.Set(simlog.Withhold)
		log.Grow(1000)
		time.Sleep(n.Directory().Timing().Withholding + time.Minute)
		// No client has come in all that time.
		if got := sink.expect(t, alert.OverBudget, alert.Quiet, alert.Withholding)[2].Heads; len(got) == 0 || n.Open([]byte(got[0])).Size() != 2015 {
			t.Errorf("the withheld heads are %q", got)
		}

		victim := n.Open(log.Fork("victim", 1005).Sign(1010).Note)
		n.HandIn("relay-0", n.NewClient(), victim)
		n.Crowd("relay-0", 60)
		time.Sleep(time.Minute)
		fork := sink.expect(t, alert.OverBudget, alert.Quiet, alert.Withholding, alert.Fork)[3]
		if e, err := evidence.Parse(n.Directory().Logs(), fork.Evidence); err != nil || e.Heads()[0].ID() != victim.ID() {
			t.Errorf("the alert's evidence is not against the victim's head: %v", err)
		}
		if fork.Auditor != "auditor-0" || fork.URL != "http://auditor-0.test" || fork.Log.Origin != log.Origin() {
			t.Errorf("got %+v", fork)
		}
	})
}
