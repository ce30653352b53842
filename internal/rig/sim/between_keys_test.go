package sim_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestHashesOutliveAKeyThatIsReplacedWhileItsLogIsDown(t *testing.T) {
	for _, kind := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		for _, how := range []string{"restarts", "new disks", "restarts under a new pin", "restarts under an old pin"} {
			t.Run(fmt.Sprint(kind, ", ", how), func(t *testing.T) {
				simulate(t, func(t *testing.T) { replaceKeyOfDarkLog(t, kind, how) })
			})
		}
	}
}

func replaceKeyOfDarkLog(t *testing.T, kind simlog.API, how string) {
	w, before, heads := foldedWorld(t, 3, kind)
	after := simlog.New(simlog.Config{Origin: before.Origin(), API: kind, Size: before.Size() + 20_000_000, KeyOf: "example.com/new-key"})
	if how == "restarts under an old pin" {
		w.amend(w.relays[0], pinning(before.Tree(before.Size())))
		w.awaitEdition()
		before.Grow(10)
		time.Sleep(time.Minute)
	}
	before.Set(simlog.Dark)
	var isBack atomic.Bool
	w.behind(func() front {
		return func(r *http.Request) *http.Response {
			if !isBack.Load() {
				return nil
			}
			return answerTo(after, "auditor", r)
		}
	})
	w.amend(w.relays[0], func(spec *directory.Spec) {
		spec.Logs[0].Key = after.Key()
		switch how {
		case "restarts under a new pin":
			pinning(after.Tree(after.Size()))(spec)
		case "a forgotten key":
			spec.Former = nil
		}
	})
	w.awaitEdition()
	if how == "new disks" {
		w.wipeInTurn(w.auditors)
	} else {
		for _, name := range w.auditors {
			w.Boot(name)
		}
		time.Sleep(time.Minute)
		// Under a new pin, only the log can show which of the hashes are true.
		if ready := w.answersReady(w.auditors[0]); ready == (how == "restarts under a new pin") {
			t.Errorf("it says ready: %v", ready)
		}
	}
	if how == "a forgotten key" {
		w.wipeInTurn(w.auditors)
	}
	isBack.Store(true)
	w.everyAuditor(2*time.Minute, "follows the new key, and has the roots", func(name string) bool {
		return w.logStatus(name).Size == after.Size() && w.lacksRoots(name, heads) == nil
	})
	w.awaitEdition()
}

func TestASoleAuditorsNewDiskIsNotReadyWithoutTheRelaysArchives(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, before, _ := upgradedAfterFolding(t, 1<<30)
		after := simlog.New(simlog.Config{Origin: before.Origin(), KeyOf: "example.com/new-key"})
		w.awaitEdition()
		before.Set(simlog.Dark)
		w.amend(w.relays[0], func(spec *directory.Spec) { spec.Logs[0].Key = after.Key() })
		w.awaitEdition()
		w.wipe(w.auditors[0])
		time.Sleep(time.Minute)
		if status := w.Status(w.auditors[0]); status.Ready || !strings.Contains(status.Problem, "older hashes") {
			t.Errorf("it says ready: %v, with the problem %q", status.Ready, status.Problem)
		}
		w.amend(w.relays[0], func(spec *directory.Spec) { spec.Logs[0].Keys = []string{before.Key()} })
		w.awaitEdition()
	})
}

func TestHashesUnderAForgottenKeyOutliveNewDisksInTurn(t *testing.T) {
	for _, kind := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		t.Run(fmt.Sprint(kind), func(t *testing.T) {
			simulate(t, func(t *testing.T) { replaceKeyOfDarkLog(t, kind, "a forgotten key") })
		})
	}
}
