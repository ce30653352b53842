package sim_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/rig/simlog"
)

// shunned is unwelcome but for its fellows.
type shunned struct {
	unwelcome
	fellows []string
}

func (n shunned) Call(ctx context.Context, to, method string, request []byte) ([]byte, error) {
	if slices.Contains(n.fellows, to) {
		return n.Network.Call(ctx, to, method, request)
	}
	return n.unwelcome.Call(ctx, to, method, request)
}

// isolate boots the world, and then cuts some nodes off together. It returns what undoes that.
func (w *world) isolate(fellows []string, removed bool) (heal func()) {
	var isRemoved atomic.Bool
	w.Prepare = func(env *host.Env) {
		if slices.Contains(fellows, env.Self) {
			env.Net = shunned{unwelcome{env.Net, &isRemoved}, fellows}
		}
	}
	w.BootAll()
	time.Sleep(30 * time.Second)
	isRemoved.Store(removed)
	w.Net.Partition(func(from, to string) bool { return slices.Contains(fellows, from) != slices.Contains(fellows, to) })
	time.Sleep(time.Minute)
	return func() {
		isRemoved.Store(false)
		w.Net.Partition(nil)
		time.Sleep(time.Minute)
	}
}

func (w *world) forksAndPollenOf(relay string) (code int, hasPollen bool) {
	return w.Request(relay, http.MethodGet, "/v1/forks", nil).Code, w.pollenOfFirstLog(relay).Size() > 0
}

func (w *world) answersPartial(relay string) bool {
	news := w.Node(relay).Relay.Pollen().News
	return news.Partial || news.IsStale()
}

func TestRelaysThatReachOnlyEachOtherGiveNoAllClear(t *testing.T) {
	for _, removed := range []bool{false, true} {
		t.Run(fmt.Sprint("removed: ", removed), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, _ := oldWorld(t, 6, 2, simlog.Tiles)
				heal := w.isolate(w.relays[:2], removed)
				if code, hasPollen := w.forksAndPollenOf(w.relays[0]); code != http.StatusServiceUnavailable || removed && hasPollen {
					t.Errorf("the list has status %d, and there is pollen: %v", code, hasPollen)
				}
				if !w.answersPartial(w.relays[0]) {
					t.Error("its answers do not say that news of forks may be missing")
				}
				heal()
				if code, hasPollen := w.forksAndPollenOf(w.relays[0]); code != http.StatusOK || !hasPollen || w.answersPartial(w.relays[0]) {
					t.Errorf("afterwards the list has status %d, and there is pollen: %v", code, hasPollen)
				}
			})
		})
	}
}

func TestRelaysThatAreCutOffWithOneAuditorGiveNoAllClear(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _ := oldWorld(t, 6, 3, simlog.Tiles)
		heal := w.isolate([]string{w.relays[0], w.relays[1], w.auditors[0]}, false)
		for i, relay := range w.relays {
			if code, _ := w.forksAndPollenOf(relay); (code == http.StatusOK) != (i >= 2) {
				t.Errorf("the list of %s has status %d", relay, code)
			}
		}
		heal()
		if code, _ := w.forksAndPollenOf(w.relays[0]); code != http.StatusOK {
			t.Errorf("afterwards the list has status %d", code)
		}
	})
}

func TestTheRestartOfACutOffAuditorBringsNoAllClear(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _ := oldWorld(t, 6, 3, simlog.Tiles)
		heal := w.isolate([]string{w.relays[0], w.relays[1], w.auditors[0]}, false)
		w.Boot(w.auditors[0])
		time.Sleep(time.Minute)
		if code, _ := w.forksAndPollenOf(w.relays[0]); code != http.StatusServiceUnavailable {
			t.Errorf("the list has status %d", code)
		}
		heal()
		if code, _ := w.forksAndPollenOf(w.relays[0]); code != http.StatusOK {
			t.Errorf("afterwards the list has status %d", code)
		}
	})
}

func TestRelaysThatAreCutOffWithAStartingAuditorGiveNoAllClear(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _ := oldWorld(t, 6, 3, simlog.Tiles)
		w.BootAll()
		zone := []string{w.relays[0], w.relays[1], w.auditors[0]}
		w.Net.Partition(func(from, to string) bool { return slices.Contains(zone, from) != slices.Contains(zone, to) })
		w.Boot(w.auditors[0])
		time.Sleep(2 * time.Minute)
		if code, _ := w.forksAndPollenOf(w.relays[0]); code == http.StatusOK || !w.answersPartial(w.relays[0]) {
			t.Error("the relay lists no forks, as if it knew")
		}
	})
}

func TestARelayThatMissedItsRemovalWithAnAuditorGivesNoAllClear(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _ := oldWorld(t, 6, 3, simlog.Tiles)
		w.isolate([]string{w.relays[0], w.auditors[0]}, true)
		code, hasPollen := w.forksAndPollenOf(w.relays[0])
		if code != http.StatusServiceUnavailable {
			t.Errorf("the list has status %d", code)
		}
		if hasPollen {
			t.Error("the relay does not know of its removal, and still gives pollen")
		}
		if got := w.Request(w.auditors[0], http.MethodGet, "/v1/feed", nil); got.Code != http.StatusServiceUnavailable {
			t.Errorf("the auditor does not know of its removal, and answers with %d", got.Code)
		}
	})
}
