package sim_test

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/rig/simlog"
)

func TestAForkKeepsItsDateThoughTheNewDiskThatMadeItAgainRestarts(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 3, simlog.Tiles)
		w.BootAll()
		fork, name := log.Fork("victim", firstSize-1).Sign(firstSize), w.auditors[0]
		w.giveAmongCrowds(fork)
		w.exposed(time.Minute, fork)
		want := w.firstSeen(name)
		time.Sleep(time.Minute)
		w.Net.Partition(func(from, to string) bool { return from == name || to == name })
		w.wipe(name)
		w.Node(name).Auditor.Judge.Publish(w.Open(log.Sign(firstSize).Note), w.Open(fork.Note))
		w.Within(2*time.Minute, "the new disk makes the evidence", func() bool { return w.logStatus(name).Forks > 0 })
		time.Sleep(5 * time.Second)
		w.Disk(name).WriteSync(&kv.Batch{})
		w.Boot(name)
		w.Net.Partition(nil)
		w.exposed(time.Minute, fork)
		time.Sleep(2 * time.Minute)
		if late := w.firstSeen(name).Sub(want); late > time.Second {
			t.Errorf("the fork is dated %v later", late)
		}
	})
}
