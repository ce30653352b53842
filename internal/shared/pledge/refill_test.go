package pledge_test

import (
	"context"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/pledge"
)

type runningHolder struct {
	*pledge.Holder
	env host.Env
}

func runHolder(cluster *hosttest.Cluster, name string) (h runningHolder) {
	h.env = cluster.Start(name, func(env host.Env) func(context.Context) {
		h.Holder = pledge.Hold(env)
		return h.Run
	})
	return h
}

func (h runningHolder) holdsPledge(t *testing.T) bool {
	reply := must.Get(h.env.Mux.ServePeer(t.Context(), "auditor-0", string(pledge.Get), peer.Encode(struct{}{})))
	return must.Get(peer.Decode[pledge.Pledge](reply)).Mark.Number > 0
}

func pledgeAndDie(t *testing.T, cluster *hosttest.Cluster, auditor host.Env) {
	book, _ := newLife(t, auditor)
	must.Do(pledgeSize(t, book, 10))
	cluster.Crash(auditor.Self)
}

func TestAHolderWithoutAPledgeWaitsForASilentOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const silent, wiped = "relay-1", "relay-2"
		cluster, _, auditor := start(t)
		pledgeAndDie(t, cluster, auditor)
		cluster.Crash(silent)
		cluster.SetDisk(wiped, kv.NewMemory())
		var holder runningHolder
		for range 2 {
			holder = runHolder(cluster, wiped)
			if time.Sleep(time.Minute); holder.Restored() || holder.holdsPledge(t) {
				t.Error("the holder goes on, though the silent one may have the only copy of the last pledge")
			}
		}
		startHolder(cluster, silent, cluster.Directory())
		if time.Sleep(time.Minute); !holder.Restored() || !holder.holdsPledge(t) {
			t.Error("the holder is unready or lacks the pledge after the other's return")
		}
	})
}

func TestNewNodesThatDisplaceAllHoldersCopyADeadAuditorsPledge(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster, _, auditor := start(t)
		pledgeAndDie(t, cluster, auditor)
		holder := runHolder(cluster, displace(t, cluster).After(auditor.Self, directory.Relay)[0].Name)
		if time.Sleep(time.Minute); !holder.Restored() || !holder.holdsPledge(t) {
			t.Error("the new holder is unready or lacks the pledge")
		}
	})
}

func TestARunningNodeThatBecomesAHolderCopiesADeadAuditorsPledge(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := hosttest.New(t, 6, 1)
		var ring []runningHolder
		nodes := cluster.Directory().After("auditor-0", directory.Relay)
		for _, relay := range nodes {
			ring = append(ring, runHolder(cluster, relay.Name))
		}
		pledgeAndDie(t, cluster, runHolder(cluster, "auditor-0").env)
		auditors := cluster.Directory().Auditors()
		d := cluster.Amend(func(spec *directory.Spec) { spec.Nodes = slices.Concat(nodes[1:], auditors) })
		for _, holder := range ring[1:] {
			must.Do(holder.env.Directory.Offer(d.Bytes()))
		}
		if time.Sleep(time.Minute); !ring[5].holdsPledge(t) {
			t.Error("the new holder lacks the pledge")
		}
	})
}

func TestAHolderSearchesALargeNetworkInPartsUntilItsAuditorPledges(t *testing.T) {
	const relays = 300
	for _, pledges := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			cluster := hosttest.New(t, relays, 1)
			d := cluster.Amend(func(*directory.Spec) {})
			var mu sync.Mutex
			asked, atOnce := map[string]bool{}, map[int64]int{}
			cluster.Net.Tap = func(_, to, method string, _ []byte) {
				mu.Lock()
				defer mu.Unlock()
				if method == "pledge.copy" {
					asked[to] = true
					atOnce[time.Now().UnixNano()]++
				}
			}
			for _, relay := range d.Relays() {
				startHolder(cluster, relay.Name, d)
			}
			pledge.NewBook(runHolder(cluster, "auditor-0").env)
			holder := runHolder(cluster, d.PledgeHolders("auditor-0")[0])
			if pledges {
				time.Sleep(5 * cluster.Net.Delay) // The auditor and the other holders have answered.
				p := pledge.Pledge{Mark: pledge.Mark{Life: 1, Number: 1}, Serial: d.Serial()}
				must.Get(holder.env.Mux.ServePeer(t.Context(), "auditor-0", string(pledge.Put), peer.Encode(p)))
			}
			if time.Sleep(time.Minute); !holder.Restored() {
				t.Error("the holder is unready")
			}
			mu.Lock()
			defer mu.Unlock()
			if most := slices.Max(slices.Collect(maps.Values(atOnce))); most > relays/4 {
				t.Errorf("it asked %d nodes at once", most)
			}
			if askedAll := len(asked) == relays; askedAll == pledges {
				t.Errorf("it asked %d of %d nodes (the auditor pledged: %v)", len(asked), relays, pledges)
			}
		})
	}
}
