package sim_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestALogThatWithholdsCannotFillAnAuditorPastItsDiskBudget(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const budget, headSize = 256 << 10, 20_000
		w, log := oldWorld(t, 3, 3, simlog.Tiles)
		name := w.auditors[0]
		w.Prepare = func(env *host.Env) {
			if env.Self == name {
				env.DiskBudget = budget
			}
		}
		w.BootAll()
		w.Traffic(w.relays, 10)
		log.Set(simlog.Withhold)
		sign := func(i int64) simlog.Head { return log.Sign(2_000_001+1000*i, strings.Repeat("x", headSize)) }
		w.mustGive(w.relays[0], sign(0))
		w.held(time.Minute, sign(0))
		if size := w.Disk(name).Size(); size > budget/2 {
			t.Fatalf("with one head, the auditor keeps %d bytes", size)
		}
		for i := range int64(3 * budget / headSize) {
			w.give(w.relays[0], sign(1+i))
		}
		time.Sleep(time.Minute)
		var symptom error
		if size := w.Disk(name).Size(); size > 2*budget {
			symptom = fmt.Errorf("the auditor keeps %d bytes, with a budget of %d", size, budget)
		}
		knownbug.Expect(t, "K195", symptom)
	})
}

func TestAnAuditorDoesNotShowWhichOldSizeCameOnceItsHeadIsFolded(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const brought, other = 12_345, 62_345
		log := logOfSize(simlog.Tiles, 1_000_000)
		w := newWorld(t, 3, 3, directory.Timing{Window: 2 * time.Minute}, sim.Log{Log: log})
		w.BootAll()
		old := signOld(log.Branch, brought)
		w.giveAmongCrowds(old)
		w.held(time.Minute, old)
		w.Within(10*time.Minute, "the head is folded", func() bool { return w.copies(w.Open(old.Note)) == 0 })
		showsRoot := func(size int) bool {
			var answer struct{ Root string }
			if !w.Get(w.auditors[0], fmt.Sprintf("/v1/heads?origin=%s&size=%d", log.Origin(), size), &answer) {
				t.Fatalf("no answer for size %d", size)
			}
			return answer.Root != ""
		}
		var symptom error
		if showsRoot(brought) && !showsRoot(other) {
			symptom = errors.New("anyone sees a root for the size that a client brought, and none for another")
		}
		knownbug.Expect(t, "K207", symptom)
	})
}
