package sim_test

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/feed"
)

func (w *world) givesAllClear(relay string) bool {
	code, _ := w.forksAndPollenOf(relay)
	return code == http.StatusOK || !w.answersPartial(relay)
}

func (w *world) keepsGivingAllClear(relays ...string) {
	w.t.Helper()
	for second := range 120 {
		for _, relay := range relays {
			if code, _ := w.forksAndPollenOf(relay); code != http.StatusOK || w.answersPartial(relay) {
				w.t.Fatalf("after %d s, the news of %s is old", second, relay)
			}
		}
		time.Sleep(time.Second)
	}
}

func TestNoRelayOfACutOffZoneGivesAnAllClear(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _ := oldWorld(t, 9, 5, simlog.Tiles)
		w.BootAll()
		time.Sleep(30 * time.Second)
		// Some follow the zone's auditor, some take it as a stand-in, one restarts, and one reaches it only through the others.
		auditor, restarted, hidden := w.auditors[0], w.relays[0], w.relays[1]
		zone := append(slices.Clone(w.relays[:4]), auditor)
		w.Net.Partition(func(from, to string) bool {
			return slices.Contains(zone, from) != slices.Contains(zone, to) || from == hidden && to == auditor || from == auditor && to == hidden
		})
		time.Sleep(31 * time.Second)
		w.Boot(restarted)
		for second := range 120 {
			if i := slices.IndexFunc(w.relays[:4], w.givesAllClear); i >= 0 {
				t.Fatalf("%s gives an all-clear %d s after the cut", w.relays[i], 31+second)
			}
			time.Sleep(time.Second)
		}
		w.keepsGivingAllClear(w.relays[4:]...)
		w.Net.Partition(nil)
		time.Sleep(15 * time.Second)
		w.keepsGivingAllClear(w.relays...)
	})
}

func TestNewsStaysFreshWhileMostAuditorsAreDead(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _ := oldWorld(t, 4, 3, simlog.Tiles)
		w.BootAll()
		time.Sleep(10 * time.Second)
		w.Crash(w.auditors[0])
		w.Crash(w.auditors[1])
		w.keepsGivingAllClear(w.relays...)
	})
}

// edited changes the pages that a node pulls, as the relay that gives them could.
type edited struct {
	peer.Network
	edit func(*feed.Page)
}

func (n edited) Call(ctx context.Context, to, method string, request []byte) ([]byte, error) {
	reply, err := n.Network.Call(ctx, to, method, request)
	if err != nil || method != string(feed.Pull) {
		return reply, err
	}
	page, err := peer.Decode[feed.Page](reply)
	n.edit(&page)
	return peer.Encode(page), err
}

func TestARelayCanPassFreshNewsOnButNotFeignIt(t *testing.T) {
	var kept atomic.Pointer[feed.Bulletin]
	for name, lie := range map[string]func(*feed.Page){
		"honest": nil,
		"an old bulletin": func(page *feed.Page) {
			kept.CompareAndSwap(nil, page.Bulletin)
			page.Bulletin, page.BulletinAge = kept.Load(), 0
		},
		"no forks in it": func(page *feed.Page) { page.Bulletin.Forked = nil },
		"no evidence":    func(page *feed.Page) { page.Blocks, page.Evidence = nil, feed.Digest{} },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log := oldWorld(t, 5, 2, simlog.Tiles)
				behind := w.relays[0]
				var lying atomic.Bool
				w.Prepare = func(env *host.Env) {
					if env.Self != behind {
						env.Net = walled{env.Net, func(to, method string) bool { return to == behind && method == string(feed.Give) }}
						return
					}
					env.Net = edited{env.Net, func(page *feed.Page) {
						if lying.Load() && page.Bulletin != nil {
							lie(page)
						}
					}}
				}
				w.BootAll()
				w.Traffic(w.relays[1:], 20)
				w.Net.Partition(func(from, to string) bool {
					return from == behind && slices.Contains(w.auditors, to) || to == behind && slices.Contains(w.auditors, from)
				})
				time.Sleep(30 * time.Second)
				lying.Store(lie != nil)
				w.mustGive(w.relays[1], oldFork(log, 5000))
				time.Sleep(time.Minute)
				if w.givesAllClear(behind) && len(w.Forks(behind)) == 0 || w.answersPartial(behind) != (lie != nil) {
					t.Errorf("the relay has %d forks, and says that its news is old: %v", len(w.Forks(behind)), w.answersPartial(behind))
				}
			})
		})
	}
}
