package intake

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/visitor"
)

func TestAtTenTimesAnyPaceClientsAreServedSoonOrTurnedAwayAtOnce(t *testing.T) {
	const length = 3 * time.Second
	for _, turn := range []time.Duration{time.Millisecond, 10 * time.Millisecond, 25 * time.Millisecond} {
		bubble.Test(t, func(t *testing.T) {
			q := newQueue(usual.queue, usual.sources)
			startWorker(t, q, 1)
			var clients sync.WaitGroup
			var served, slow atomic.Int64
			for n := range int(10 * length / turn) {
				clients.Go(func() {
					came := time.Now()
					ok := q.do(visitor.Of(client(n)), turnBytes, func() { time.Sleep(turn) })
					if took := time.Since(came); took > time.Second || !ok && took > 0 {
						slow.Add(1)
					} else if ok {
						served.Add(1)
					}
				})
				time.Sleep(turn / 10)
			}
			if clients.Wait(); slow.Load() > 0 || served.Load() < int64(length/turn) {
				t.Errorf("at %v a turn, %d clients were served in time and %d waited too long", turn, served.Load(), slow.Load())
			}
		})
	}
}
