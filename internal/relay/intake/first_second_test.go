package intake

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/visitor"
)

func TestTheFirstClientsOfABurstAreServedWithinASecond(t *testing.T) {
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
					if ok {
						served.Add(1)
					}
					if took := time.Since(came); !ok && took > 0 {
						t.Errorf("a client was turned away after %v", took)
					} else if took > time.Second {
						slow.Add(1)
					}
				})
				time.Sleep(turn / 10)
			}
			if clients.Wait(); served.Load() < int64(length/turn) {
				t.Errorf("at %v a turn, only %d clients were served", turn, served.Load())
			}
			if slow.Load() > 0 {
				t.Errorf("at %v a turn, %d of %d clients waited over a second", turn, slow.Load(), served.Load())
			}
		})
	}
}
