package sim_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
)

func TestFullRelaysBesideALostAuditorTakeHeadsOrSayWhyNot(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 3, simlog.Tiles)
		w.Prepare = func(env *host.Env) { env.DiskBudget = 4 << 20 }
		w.startBusy()
		time.Sleep(10 * time.Second)
		w.Crash(w.auditors[0])
		refusals := 0
		for i := int64(0); i < 900 && refusals < 120; i++ {
			if refusals++; w.give(w.relays[0], log.Sign(2_000_001+1000*i, strings.Repeat("x", 20_000))) != api.Retry {
				refusals = 0
			}
			time.Sleep(time.Second)
		}
		if status := w.Status(w.relays[0]); refusals == 120 && status.Ready && status.Problem == "" && status.Stuck == "" {
			t.Error("the relay has answered only retry for two minutes, but is ready and names no problem")
		}
		var symptom error
		if refusals == 120 {
			symptom = errors.New("with two of three auditors up, the relay has answered only retry for two minutes")
		}
		knownbug.Allow(t, "K197", symptom)
		w.Boot(w.auditors[0])
		next := log.Sign(1_000_001, strings.Repeat("x", 20_000))
		w.Within(10*time.Minute, "the relay takes heads once the auditor is back", func() bool { return w.give(w.relays[0], next) == api.Durable })
	})
}
