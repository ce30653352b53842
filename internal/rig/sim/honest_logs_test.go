package sim_test

import (
	"cmp"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestAHomeThatCannotReachTheLogGetsProofsThatOthersHadAlready(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 3, simlog.Tiles)
		w.Amend(func(spec *directory.Spec) { spec.Timing.Withholding = time.Minute })
		w.frontOf(w.auditors[0], refusing(http.StatusForbidden, "", func(*http.Request) bool { return true })()).startBusy()
		time.Sleep(15 * time.Second)
		for _, offset := range []int64{77, 201} {
			for tile := range int64(18) {
				w.mustGive(w.relays[0], signOld(log.Branch, 256*tile+offset))
			}
			time.Sleep(30 * time.Second)
			w.everyAuditor(0, "has a verdict on each head", func(name string) bool { return w.logStatus(name).Unresolved == 0 })
		}
		w.notReported(time.Minute)
	})
}

func isOldTile(r *http.Request) bool {
	return strings.Contains(r.URL.Path, "tile/0/") && !strings.Contains(r.URL.Path, "x039/")
}

func TestAPauseGetsNoPrunedLogReported(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 3, simlog.Tiles)
		w.Amend(func(spec *directory.Spec) { spec.Timing.Withholding, spec.Logs[0].MinIndex = time.Minute, 1e7 })
		var status atomic.Int64
		status.Store(http.StatusNotFound)
		w.behind(func() front {
			return func(r *http.Request) *http.Response { return refusing(int(status.Load()), "", isOldTile)()(r) }
		}).startBusy()
		w.mustGive(w.relays[0], signOld(log.Branch, 5001))
		w.notReported(2 * time.Minute)
		status.Store(http.StatusTooManyRequests)
		w.notReported(3 * time.Minute)
	})
}

func TestMinIndexEndsAReportOfPrunedTiles(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 3, simlog.Tiles)
		w.Amend(func(spec *directory.Spec) { spec.Timing.Withholding = time.Minute })
		w.behind(refusing(http.StatusNotFound, "", isOldTile)).startBusy()
		w.mustGive(w.relays[0], signOld(log.Branch, 5001))
		w.reportedAsWithholding(2 * time.Minute)
		w.Amend(func(spec *directory.Spec) { spec.Logs[0].MinIndex = 5119 })
		w.BootAll()
		w.reportedAsWithholding(0)
		w.Amend(func(spec *directory.Spec) { spec.Logs[0].MinIndex = 5120 })
		w.BootAll()
		w.notReported(2 * time.Minute)
	})
}

// Such a head stays unresolved, though the log gives its proof each time.
func TestShortOutagesDoNotAddUpForAHeadAheadOfTheCheckpoint(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 3, simlog.Tiles)
		w.Amend(func(spec *directory.Spec) { spec.Timing.Withholding = time.Minute })
		var down atomic.Bool
		began := time.Now()
		w.behind(func() front {
			// A checkpoint that stood still would be passed by.
			cache := servingHead(func() []byte { return log.Sign(firstSize + int64(max(time.Since(began)/(6*time.Second)-1, 0))).Note })
			outage := refusing(http.StatusBadGateway, "", func(*http.Request) bool { return down.Load() })()
			return func(r *http.Request) *http.Response { return cmp.Or(outage(r), cache(r)) }
		}).startBusy()
		time.Sleep(10 * time.Second)
		log.Grow(1000) // past a tile, which no auditor caches
		w.mustGive(w.relays[0], log.Head())
		for range 6 {
			w.notReported(40 * time.Second)
			down.Store(true)
			w.notReported(30 * time.Second)
			down.Store(false)
		}
		if w.logStatus(w.auditors[0]).Unresolved == 0 {
			t.Error("the head did not stay unresolved")
		}
	})
}
