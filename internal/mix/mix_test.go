package mix

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/bubble"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/host"
	"keelstone.example/treepollen/internal/host/hosttest"
	"keelstone.example/treepollen/internal/peer"
)

// network runs real drivers. A published head is done everywhere at once.
type network struct {
	*hosttest.Cluster
	log       testLog
	envs      []host.Env
	mixes     []*Mix
	metrics   []*prometheus.Registry
	published sync.Map
}

func newNetwork(t *testing.T, relays int) *network {
	t.Helper()
	n := &network{log: newTestLog(t)}
	n.Cluster = hosttest.New(t, relays, 1, n.log.signer.Config())
	hooks := Hooks{
		Public: n.out, Done: n.out,
		Accept: func(string, head.Head) bool { return true },
		Publish: func(batch Batch) {
			for _, h := range batch.Heads() {
				n.published.Store(h.ID(), true)
			}
		},
	}
	for i := range relays {
		n.envs = append(n.envs, n.Start(fmt.Sprint("relay-", i), func(env host.Env) func(context.Context) {
			registry := prometheus.NewRegistry()
			env.Metrics = registry
			n.mixes, n.metrics = append(n.mixes, New(env, hooks)), append(n.metrics, registry)
			return n.mixes[i].Run
		}))
	}
	return n
}

func (n *network) out(h head.Head) bool {
	_, ok := n.published.Load(h.ID())
	return ok
}

func (n *network) crowdAt(relay int) {
	for client := range CrowdSize {
		n.mixes[relay].HandIn(address(client), nil, 1)
	}
}

func (n *network) secondsSinceCrowd(t *testing.T, relay int) float64 {
	t.Helper()
	families, err := n.metrics[relay].Gather()
	if err != nil {
		t.Fatal(err)
	}
	return families[0].GetMetric()[0].GetGauge().GetValue()
}

func TestAQuietRelayGetsItsHeadOutWhileOthersAreBusy(t *testing.T) {
	for _, relays := range []int{3, 6, 7, 39, 40, 60} {
		bubble.Test(t, func(t *testing.T) {
			n := newNetwork(t, relays)
			h := n.log.head(1)
			n.mixes[0].HandIn(address(0), []head.Head{h}, 0)
			time.Sleep(time.Minute)
			if idle := n.secondsSinceCrowd(t, 0); n.out(h) || idle < 59 {
				t.Fatalf("%d relays, no crowd: out %t, metric %v", relays, n.out(h), idle)
			}
			for relay := 1; relay < relays; relay++ {
				n.crowdAt(relay)
			}
			time.Sleep(5 * time.Second)
			if idle := n.secondsSinceCrowd(t, 0); !n.out(h) || idle > 5 {
				t.Fatalf("%d relays, others busy: out %t, metric %v", relays, n.out(h), idle)
			}
		})
	}
}

func TestARelayAloneStillPublishesAfterItsCrowd(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNetwork(t, 3)
		n.Crash("relay-1")
		n.Endpoint("relay-2").Pause()
		h := n.log.head(1)
		n.mixes[0].HandIn(address(0), []head.Head{h}, 0)
		n.crowdAt(0)
		time.Sleep(7 * time.Second)
		if !n.out(h) {
			t.Error("the head is not out")
		}
	})
}

func TestShrinkingTheDirectoryReleasesNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNetwork(t, 7)
		h := n.log.head(1)
		n.mixes[0].HandIn(address(0), []head.Head{h}, 0)
		n.crowdAt(1) // One sender is too few among 7 relays, and enough among 6.
		time.Sleep(5 * time.Second)
		smaller := n.Amend(func(spec *directory.Spec) {
			for i, node := range spec.Nodes {
				if node.Name == "relay-6" {
					spec.Nodes[i].Role = directory.Auditor
				}
			}
		})
		for _, env := range n.envs {
			if err := env.Directory.Offer(smaller.Bytes()); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(time.Minute)
		if n.out(h) {
			t.Fatal("the change released the head")
		}
		n.crowdAt(1)
		time.Sleep(5 * time.Second)
		if !n.out(h) {
			t.Error("the mix did not follow the new directory")
		}
	})
}

func TestAForgerIsBanned(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNetwork(t, 3)
		if _, err := Pass.Call(t.Context(), n.envs[1].Net, "relay-0", Part{Heads: [][]byte{[]byte("junk")}}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		if !n.envs[0].Bans.Banned("relay-1") {
			t.Error("the forger is not banned")
		}
	})
}

func FuzzPart(f *testing.F) {
	log := newTestLog(f)
	genuine := log.head(1)
	f.Add(peer.Encode(Part{Crowd: true, Heads: [][]byte{genuine.Bytes(), {}}}), true)
	f.Add(peer.Encode(Part{Heads: [][]byte{genuine.Bytes(), []byte("junk")}}), false)
	f.Fuzz(func(t *testing.T, encoded []byte, dealt bool) {
		part, err := peer.Decode[Part](encoded)
		if err != nil {
			return
		}
		r := newRing(t, 7, 6, 2)
		r.handIn(0, 0, 2)
		_ = r.cores[0].Receive("relay-1", dealt, part)
		r.ticks(2)
		if delete(r.left, genuine.ID()); len(r.left) > 0 {
			t.Error("one sender's part got another head out")
		}
	})
}
