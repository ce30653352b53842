package sim_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/rig/simlog"
)

// unwelcome fails its calls as the transport does for a node that its peers no longer list.
type unwelcome struct {
	peer.Network
	now *atomic.Bool
}

func (n unwelcome) Call(ctx context.Context, to, method string, request []byte) ([]byte, error) {
	if n.now.Load() {
		return nil, peer.ErrTurnedAway
	}
	return n.Network.Call(ctx, to, method, request)
}

func TestANodeThatMissedItsRemovalGivesNoAllClear(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _ := oldWorld(t, 5, 4, simlog.Tiles)
		removed := map[string]bool{w.relays[0]: true, w.auditors[0]: true}
		var isRemoved atomic.Bool
		w.Prepare = func(env *host.Env) {
			if removed[env.Self] {
				env.Net = unwelcome{env.Net, &isRemoved}
			}
		}
		w.BootAll()
		check := func(want bool) {
			time.Sleep(time.Minute)
			for name := range removed {
				for _, path := range []string{"/v1/forks", "/v1/feed", "/v1/directory?" + w.Directory().QueryForNewer().Encode()} {
					if code := w.Request(name, http.MethodGet, path, nil).Code; (code != http.StatusServiceUnavailable) != want {
						t.Errorf("%s answers %s with %d", name, path, code)
					}
				}
			}
			if size := w.pollenOfFirstLog(w.relays[0]).Size(); (size > 0) != want {
				t.Errorf("the relay's pollen has size %d", size)
			}
		}
		check(true)
		isRemoved.Store(true)
		w.Net.Partition(func(from, to string) bool { return removed[from] || removed[to] })
		check(false)
		isRemoved.Store(false)
		w.Net.Partition(nil)
		check(true)
	})
}

func TestARelayThatReachesNobodyGivesNoAllClear(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _ := oldWorld(t, 5, 2, simlog.Tiles)
		w.BootAll()
		alone := w.relays[0]
		wantCode := func(want int) {
			time.Sleep(time.Minute)
			if got := w.Request(alone, http.MethodGet, "/v1/forks", nil).Code; got != want {
				t.Errorf("the relay answers with %d, want %d", got, want)
			}
		}
		wantCode(http.StatusOK)
		w.Net.Partition(func(from, to string) bool { return from == alone || to == alone })
		wantCode(http.StatusServiceUnavailable)
		w.Net.Partition(nil)
		wantCode(http.StatusOK)
	})
}

func TestARemovedAuditorDoesNotConfirmEvidence(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 5, 4, simlog.Tiles)
		removed := w.auditors[0]
		var isRemoved atomic.Bool
		w.Prepare = func(env *host.Env) {
			if env.Self == removed {
				env.Net = unwelcome{env.Net, &isRemoved}
			}
		}
		w.BootAll()
		time.Sleep(time.Minute)
		isRemoved.Store(true)
		w.Net.Partition(func(from, to string) bool { return from == removed || to == removed })
		time.Sleep(time.Minute)
		forked, public := w.Open(oldFork(log, 5000).Note), w.Open(log.Sign(5000).Note)
		piece := must.Get(evidence.New([2]head.Head{forked, public}, 5000, [2]head.Hash{forked.Root(), public.Root()}, [2]head.Proof{}))
		for name, want := range map[string]int{removed: http.StatusServiceUnavailable, w.auditors[1]: http.StatusOK} {
			if got := w.Request(name, http.MethodPost, "/v1/evidence", must.Get(piece.MarshalJSON())); got.Code != want {
				t.Errorf("%s answers with %d: %s", name, got.Code, got.Body)
			}
		}
	})
}
