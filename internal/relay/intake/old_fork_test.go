package intake

import (
	"math"
	"testing"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/visitor"
	"keelstone.example/treepollen/internal/shared/api"
)

func TestAFullRelayReadsAForkThatItsMirrorCannotJudge(t *testing.T) {
	r := startRelay(t)
	r.full.Store(true)
	r.handIn(noteLog.Fork("old", 1).Sign(1001).Note).want(t, 503, api.Retry)
	r.full.Store(false)
	must.Do(r.stop())
	r.wantCalls(t, "Mix 1001")
}

func TestParkedHeadsLeaveRoomForThoseThatCanBeReadNow(t *testing.T) {
	q := newQueue(1<<20, math.MaxInt)
	jobOf := func(n int) job { return job{at: place{Sender: visitor.Of(client(n))}, bytes: 1000, run: func() {}} }
	for n := range 2000 {
		parked := jobOf(n)
		parked.mayRun = func() bool { return false }
		q.add(parked)
	}
	for range 20 {
		if !q.add(jobOf(2000)) {
			t.Fatal("a head that needs no room on the road is refused")
		}
	}
}
