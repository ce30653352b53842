package sim_test

import (
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
)

func TestAmongManyAuditorsMarksShareTheirCallsAndAnExcessIsStillReported(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const seconds = 8
		var calls atomic.Int64
		w, log := oldWorld(t, 3, 32, simlog.StaticCT)
		w.Net.Tap = func(_, _, method string, _ []byte) {
			if method == "judge.tally" {
				calls.Add(1)
			}
		}
		w.startBusy()
		past := time.Now().Truncate(time.Hour).Add(-day)
		for i := range int64(20 * seconds) { // All have one home, and the same six counters.
			w.mustGive(w.relays[0], log.SignAt(1<<20+1+i, past.Add(time.Duration(i)*time.Second)))
			time.Sleep(50 * time.Millisecond)
		}
		w.Within(10*time.Second, "every auditor reports the log", sim.Every(w.auditors, func(name string) bool { return w.logStatus(name).OverBudget }))
		if most := int64(6 * (seconds/2 + 2)); calls.Load() > most {
			t.Errorf("the marks took %d calls, want %d at most", calls.Load(), most)
		}
	})
}
