package relay

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/auditor"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
)

const (
	logSize = 100_000_000
	oldSize = 1_000_001 // beyond any relay's hashes
)

// A world is four relays, three auditors and a growing log. Clients go to the first relay, the door.
type world struct {
	*hosttest.Cluster
	t       *testing.T
	log     *simlog.Log
	relays  []*Relay
	door    *Relay
	clients atomic.Int64
}

func inWorld(t *testing.T, headsPerHour int, test func(*testing.T, *world)) {
	bubble.Test(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: logSize, Rate: 1, Interval: 10 * time.Second, Timestamped: true})
		config := head.LogConfig{Origin: log.Origin(), Key: log.Key(), URL: "http://log.test/", HeadsPerHour: headsPerHour}
		w := &world{Cluster: hosttest.New(t, 4, 3, config), t: t, log: log}
		for i := range 3 {
			w.Start(fmt.Sprint("auditor-", i), func(env host.Env) func(context.Context) {
				env.LogClient = &http.Client{Transport: log.Transport(env.Self)}
				return auditor.New(env).Run
			})
		}
		for i := range 4 {
			w.Start(fmt.Sprint("relay-", i), func(env host.Env) func(context.Context) {
				env.DiskBudget = 400 << 20 // the share of custody that a relay of the full network has
				w.relays = append(w.relays, New(env))
				return w.relays[i].Run
			})
		}
		w.door = w.relays[0]
		w.within(10*time.Second, "the door is ready and has pollen", func() bool { return w.door.Ready() && len(w.door.Pollen().Grains) > 0 })
		test(t, w)
	})
}

func (w *world) within(limit time.Duration, what string, holds func() bool) time.Duration {
	w.t.Helper()
	start := time.Now()
	for ; !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Since(start) > limit {
			w.t.Fatalf("not within %v: %s", limit, what)
		}
	}
	return time.Since(start)
}

func (w *world) open(h simlog.Head) head.Head { return must.Get(w.door.Logs().Open(h.Note)) }

// handIn is a new client's hand-in, with ?pollen=1.
func (w *world) handIn(heads ...head.Head) ([]api.Result, string) {
	return w.door.Admit(w.t.Context(), intake.HandIn{Client: address(int(w.clients.Add(1))), Heads: heads, Pollen: w.door.Pollen()})
}

func (w *world) crowd() {
	for _, r := range w.relays {
		for range 50 {
			r.Admit(w.t.Context(), intake.HandIn{Client: address(int(w.clients.Add(1)))})
		}
	}
}

// traffic brings each relay a crowd a second.
func (w *world) traffic() {
	go func() {
		for clock.Sleep(w.t.Context(), time.Second) {
			w.crowd()
		}
	}()
}

func (w *world) collect(ticket string) []api.Collected {
	w.t.Helper()
	heads, ok := w.door.Collect(ticket)
	if !ok {
		w.t.Fatalf("the ticket %q is unknown", ticket)
	}
	return heads
}

// await collects a ticket until its head at index no longer waits.
func (w *world) await(ticket string, index int) (got api.Collected, took time.Duration) {
	w.t.Helper()
	took = w.within(30*time.Second, "the ticket brings something", func() bool {
		got = w.collect(ticket)[index]
		return got.State != api.Waiting
	})
	return got, took
}

// wantProof checks what a client checks before it lets h go.
func (w *world) wantProof(h head.Head, got api.Collected, reason string) {
	w.t.Helper()
	common, err := w.door.Logs().Open([]byte(got.Common))
	if got.State != api.Consistent || got.Reason != reason || err != nil || got.Proof == nil ||
		!must.Get(w.Directory().Cosigners()).Met(common, []byte(got.Common)) || head.CheckConsistency(h.Tree(), common.Tree(), got.Proof) != nil {
		w.t.Errorf("%v is not proven with the reason %q: %+v", h, reason, got)
	}
}
