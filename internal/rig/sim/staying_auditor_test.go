package sim_test

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestAnUpgradedAuditorWhoseWitnessCallsPassedItsPollsIsReadyBesideALeaver(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := logOfSize(simlog.Tiles, 1000)
		w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log})
		w.BootAll()
		w.pollenReaches(time.Minute, 1000)
		log.Set(simlog.Dark)
		name, id := w.auditors[0], w.Directory().Logs().All()[0].ID()
		log.Grow(300)
		w.Within(time.Minute, "the witness call is cosigned", func() bool { return w.cosign(name, log.Branch, 1300) })
		var upgrade kv.Batch // a584703 has no record of what it cosigned for the pollen.
		key := kv.Key(kv.SpaceJudge, []byte("majority"), id[:])
		if _, stored := w.Disk(name).Get(key); !stored {
			t.Fatal("the record has another key")
		}
		upgrade.Delete(key)
		w.Disk(name).WriteSync(&upgrade)
		w.Boot(name)
		w.succeed(w.auditors[1:2], true)
		time.Sleep(2 * time.Minute)
		if !w.answersReady(name) {
			t.Errorf("it is not ready, with the problem %q", w.Status(name).Problem)
		}
	})
}
