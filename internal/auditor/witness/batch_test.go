package witness_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
)

func TestTheCallsOfManyLogsShareRounds(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		logs := make([]sim.Log, 300)
		for i := range logs {
			logs[i] = sim.Log{Log: simlog.New(simlog.Config{Origin: fmt.Sprint("example.com/log", i)}), NoURL: true}
		}
		n := sim.New(t, 3, 1, logs...)
		var pledges, follows atomic.Int64
		n.Net.Delay, n.Net.Tap = 20*time.Millisecond, func(from, to, method string, _ []byte) {
			switch {
			case from != subject || to != "relay-0":
			case method == "pledge.put" || method == "pledge.amend":
				pledges.Add(1)
			case strings.HasSuffix(method, ".follow"):
				follows.Add(1)
			}
		}
		n.BootAll()
		time.Sleep(5 * time.Second)
		for _, old := range []int64{0, 100} {
			pledges.Store(0)
			follows.Store(0)
			var late atomic.Int64
			var calls sync.WaitGroup
			for _, log := range logs {
				calls.Go(func() {
					began := time.Now()
					if call(n, subject, log.Branch, old, old+100) != http.StatusOK || time.Since(began) > time.Second {
						late.Add(1)
					}
				})
				time.Sleep(10 * time.Millisecond)
			}
			calls.Wait()
			if most := int64(len(logs) / 3); late.Load() > 0 || pledges.Load() > most || follows.Load() > most {
				t.Errorf("of %d calls from size %d, %d were late, after %d pledges and %d questions for tips", len(logs), old, late.Load(), pledges.Load(), follows.Load())
			}
		}
		wipe(n, subject)
		n.Within(time.Minute, "a new disk recalls every log", func() bool {
			return !slices.ContainsFunc(logs, func(log sim.Log) bool { return latestCosigned(n, log.Log).Size() != 200 })
		})
	})
}

func TestOfRivalCallsInOneRoundOneIsCosigned(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		log, other := simlog.New(simlog.Config{Origin: "example.com/log"}), simlog.New(simlog.Config{Origin: "example.com/other"})
		n := sim.New(t, 3, 1, sim.Log{Log: log, NoURL: true}, sim.Log{Log: other, NoURL: true})
		n.Net.Delay = 20 * time.Millisecond
		n.BootAll()
		expectCosigned(t, n, log.Branch, 100)
		expectCosigned(t, n, other.Branch, 100)
		var calls sync.WaitGroup
		calls.Go(func() { expectCode(t, call(n, subject, other.Branch, 100, 200), http.StatusOK) })
		time.Sleep(time.Millisecond) // The rivals come during that call's round.
		var cosigned atomic.Int64
		for i := range int64(8) {
			calls.Go(func() {
				if call(n, subject, log.Fork(fmt.Sprint(i), 100), 100, 200+i) == http.StatusOK {
					cosigned.Add(1)
				}
			})
		}
		calls.Wait()
		if cosigned.Load() != 1 {
			t.Errorf("%d branches were cosigned", cosigned.Load())
		}
	})
}
