package sim_test

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/shared/api"
)

// A head's place in the backlog is chosen at its hand-in, when the mirror may not have reached its size.
func TestAForkThatTheMirrorRefutesAfterItsRetryPassesTheBacklog(t *testing.T) {
	simulate(t, func(t *testing.T) {
		o := newOverload(t, 4, 3, 50*time.Millisecond)
		relay := o.honest[0]
		handInOld := func(count int) string {
			o.size += 131 * int64(count)
			return o.HandInAll(relay, o.NewClient(), o.oldHeads(o.log, o.size, -131, count)...)[0].Status
		}
		for range 16 {
			handInOld(64)
		}
		time.Sleep(15 * time.Second) // The relay learns its road's pace.
		o.Within(time.Minute, "the relay has three minutes of heads", func() bool { return handInOld(64) == api.Retry })
		retries := 0
		o.Within(time.Minute, "spare heads queue", func() bool {
			if handInOld(8) == api.Retry {
				retries++
			}
			return retries == 8
		})
		fork := o.Open(o.log.Fork("young", firstSize).Sign(firstSize + 1).Note)
		if got := o.HandInAll(relay, o.NewClient(), fork)[0]; got.Status != api.Retry {
			t.Fatalf("the fork got %+v", got)
		}
		o.log.Grow(1)
		took := o.Within(10*time.Minute, "the fork is proven", func() bool {
			time.Sleep(time.Second)
			return o.isProven(fork)
		})
		if took > 20*time.Second {
			t.Errorf("the fork was proven %v after the log had reached its size", took)
		}
	})
}
