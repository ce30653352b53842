package alert_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/internal/alert"
	"keelstone.example/treepollen/internal/bubble"
	"keelstone.example/treepollen/internal/sim"
	"keelstone.example/treepollen/internal/simlog"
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
		running.Go(func() { alert.New(node.Env, node.Auditor, []alert.Sink{sink}).Run(ctx) })
		time.Sleep(time.Minute)
		sink.expect(t)

		for range 15 {
			log.Grow(1)
			time.Sleep(5 * time.Second)
		}
		sink.expect(t, alert.OverBudget)

		log.Set(simlog.Withhold)
		log.Grow(1000)
		time.Sleep(n.Directory().Timing().Withholding + time.Minute)
		sink.expect(t, alert.OverBudget, alert.Withholding)

		victim := n.Open(log.Fork("victim", 1005).Sign(1010).Note)
		n.HandIn("relay-0", n.NewClient(), victim)
		n.Crowd("relay-0", 60)
		time.Sleep(time.Minute)
		fork := sink.expect(t, alert.OverBudget, alert.Withholding, alert.Fork)[2]
		if e, err := evidence.Parse(n.Directory().Logs(), fork.Evidence); err != nil || e.Heads()[0].ID() != victim.ID() {
			t.Errorf("the alert's evidence is not against the victim's head: %v", err)
		}
		if fork.Auditor != "auditor-0" || fork.URL != "http://auditor-0.test" || fork.Log.Origin != log.Origin() {
			t.Errorf("got %+v", fork)
		}
	})
}
