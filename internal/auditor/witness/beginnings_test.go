package witness_test

import (
	"errors"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
)

// This looks like a new auditor, one of whose holders is dead.
func TestAPledgeBindsABackupFromBeforeTheFirst(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, log := cosignedWorld(t, 5, false)
		fork := mislead(log)
		n.Crash("relay-4")
		n.Prepare = func(env *host.Env) { env.KeyIsNew = true }
		wipe(n, "relay-0", "relay-1", "relay-2", "relay-3", subject)
		time.Sleep(time.Minute)
		var symptom error
		if offer(n, fork, 130) {
			symptom = errors.New("the auditor has cosigned a second branch")
		}
		knownbug.Expect(t, "T2", symptom)
	})
}

func TestAnAuditorThatIsCutOffFromAllBeginsNoBranch(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log"})
		n := sim.New(t, 4, 3, sim.Log{Log: log, NoURL: true})
		n.BootAll()
		time.Sleep(10 * time.Second)
		n.Net.Partition(func(from, to string) bool { return from == subject || to == subject })
		expectRefused(t, n, log.Fork("fork", 50), 10*time.Second)
		n.Net.Partition(nil)
		expectCosigned(t, n, log.Branch, 140)
	})
}
