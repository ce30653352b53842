package sim_test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

// retiredWhileBusy leaves each auditor at another last tip of a log without tiles.
func retiredWhileBusy(t *testing.T) (*world, []head.Head) {
	w, log, heads := foldedWorld(t, 3, simlog.RFC6962)
	var isEnding atomic.Bool
	common := fmt.Sprint(log.Size())
	w.behind(func() front {
		var last atomic.Int64
		return refusing(http.StatusBadGateway, "", func(r *http.Request) bool {
			if !isEnding.Load() {
				return false
			}
			if strings.HasSuffix(r.URL.Path, "get-sth") && last.Load() == 0 {
				log.Grow(437)
				last.Store(log.Size())
				return false
			}
			return r.URL.Query().Get("first") != common || r.URL.Query().Get("second") != fmt.Sprint(last.Load())
		})()
	}).BootAll()
	time.Sleep(time.Minute)
	isEnding.Store(true)
	time.Sleep(15 * time.Second)
	log.Set(simlog.Dark)
	w.amend(w.relays[0], func(spec *directory.Spec) { spec.Logs[0].Retired = true })
	time.Sleep(shortWindow)
	return w, heads
}

func TestAuditorsAreReplacedAfterABusyLogHasRetired(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, heads := retiredWhileBusy(t)
		id, leavers := heads[0].LogID(), w.auditors
		var tips []int64
		for _, name := range leavers {
			tips = append(tips, w.logStatus(name).Size)
		}
		w.wipeInTurn(leavers[:1])
		w.succeed(leavers, true)
		w.dismiss(leavers)
		w.mustHaveRootsOnceReady(heads)
		var symptom error
		for _, size := range tips {
			lacks := func(name string) bool {
				_, known := w.Node(name).Auditor.Judge.Mirrors.Of(id).RootAt(size)
				return !known
			}
			if slices.ContainsFunc(w.auditors, lacks) {
				symptom = errors.New("a successor is ready without the root of a leaver's last tip")
			}
		}
		knownbug.Expect(t, "K434", symptom)
	})
}
