package mirror

import (
	"net/http"
	"sync/atomic"
	"testing"

	"keelstone.example/treepollen/internal/rig/simlog"
)

func TestOnlyALogThatAnswersIsAskedWhetherItFallsShortAndOnlyNowAndThen(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 1000}, func(t *testing.T, w *world) {
		var status, requests atomic.Int64
		w.front = func(*http.Request) int { requests.Add(1); return int(status.Load()) }
		auditor := w.start("auditor-0")
		wait(poll)
		w.log.Grow(10)
		if auditor.FallsShortOf(t.Context(), 1010) || !auditor.FallsShortOf(t.Context(), 1011) {
			t.Error("want the size that the log serves now")
		}
		auditor.Expect(1020)
		if auditor.FallsShortOf(t.Context(), 1021) {
			t.Error("an answer counts though another auditor has had a newer one")
		}
		w.log.Grow(10)
		flood := func() (asked int64, short bool) {
			before := requests.Load()
			for range 100 {
				short = auditor.FallsShortOf(t.Context(), 2000) || short
			}
			return requests.Load() - before, short
		}
		if asked, _ := flood(); asked > extraPollBurst {
			t.Errorf("100 heads caused %d requests", asked)
		}
		for _, refusal := range []int64{http.StatusTooManyRequests, http.StatusNotFound} {
			status.Store(refusal)
			wait(3 * spreadPolls * poll)
			if asked, short := flood(); asked > 0 || short {
				t.Errorf("after status %d: %d requests, and it falls short: %t", refusal, asked, short)
			}
		}
	})
}
