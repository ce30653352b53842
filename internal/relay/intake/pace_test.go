package intake

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/visitor"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/entry"
)

func TestAtTenTimesAnyPaceClientsAreServedSoonOrTurnedAwayAtOnce(t *testing.T) {
	const length, patience = 8 * time.Second, time.Second
	for _, turn := range []time.Duration{time.Millisecond, 2 * time.Millisecond, 10 * time.Millisecond, 25 * time.Millisecond} {
		bubble.Test(t, func(t *testing.T) {
			q := newQueue(usual.queue, usual.sources)
			startWorker(t, q, 1)
			var clients sync.WaitGroup
			var served, slow atomic.Int64
			for n := range int(10 * length / turn) {
				clients.Go(func() {
					came := time.Now()
					ok := q.do(visitor.Of(client(n)), turnBytes, func() { time.Sleep(turn) })
					if took := time.Since(came); took > min(patience, 400*max(turn, 2*time.Millisecond)) || !ok && took > 0 {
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

func TestAFullRoadCostsNoCheckButOfAConflict(t *testing.T) {
	r := startRelay(t)
	r.settle(note(1))
	r.full.Store(true)
	r.handIn(note(2)).want(t, 503, api.Retry)
	r.handIn(note(1), note(2), noteLog.Fork("victim", 100).Sign(200).Note).want(t, 503, api.Durable, api.Retry, api.Durable)
	must.Do(r.stop())
	if r.wantCalls(t, "Admit 1 0 200"); r.verified() != 1 {
		t.Errorf("%d heads were checked", r.verified())
	}
}

// A pagedBackend has an almanac with noteLog's true tree at every size, and none of its heads.
type pagedBackend struct{ *fakeBackend }

func (pagedBackend) Conflicts(head.LogID, head.Tree) bool { return false }

func (pagedBackend) Recall(queries []almanac.Query) {
	for i := range queries {
		if _, tree, ok := entry.Claim(queries[i].Raw); ok {
			queries[i].Add(&almanac.Entry{Tree: noteLog.Tree(tree.N)}, almanac.Digest{})
		}
	}
}

func TestAFullRoadTakesAHeadThatTheAlmanacRefutes(t *testing.T) {
	backend := pagedBackend{newFakeBackend()}
	backend.full.Store(true)
	d := startDesk(t, backend)
	if honest, fork := d.statusOf(client(1), note(200)), d.statusOf(client(2), noteLog.Fork("victim", 100).Sign(200).Note); honest != 503 || fork != 200 {
		t.Errorf("an honest head got %d, and its rival %d", honest, fork)
	}
}
