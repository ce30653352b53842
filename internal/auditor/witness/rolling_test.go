package witness_test

import (
	"net/http"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/pledge"
)

func TestAPledgeOutlivesNewDisksInTurn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 120})
		n := sim.New(t, 4, 1, sim.Log{Log: log})
		n.BootAll()
		expectCosigned(t, n, log.Branch, 120)
		fork := log.Fork("fork", 110).Lead(10)
		for _, name := range append(n.Names(directory.Relay), subject) {
			if name == subject {
				log.Show(fork, subject)
			}
			wipe(n, name)
			n.Within(time.Minute, name+" is ready", func() bool { return n.Request(name, http.MethodGet, "/readyz", nil).Code == http.StatusOK })
		}
		expectRefused(t, n, fork, 30*time.Second)
	})
}

func TestAnAuditorOnANewDiskHasTheOthersPledgesWhenItIsReady(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const holder = "auditor-1"
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 120})
		n := sim.New(t, 3, 2, sim.Log{Log: log})
		n.BootAll()
		expectCosigned(t, n, log.Branch, 120)
		time.Sleep(5 * time.Second)
		wipe(n, holder)
		n.Within(30*time.Second, "the holder is ready", func() bool { return n.Status(holder).Ready })
		if p, err := pledge.Get.Call(t.Context(), n.Node(subject).Env.Net, holder, struct{}{}); len(p.Claims) != 1 {
			t.Errorf("it has %+v: %v", p, err)
		}
	})
}

func TestAPledgeOutlivesNewDisksInTurnWhileItsAuditorIsDown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 120})
		n := sim.New(t, 4, 2, sim.Log{Log: log})
		n.BootAll()
		expectCosigned(t, n, log.Branch, 120)
		n.Crash(subject)
		for _, name := range append(n.Names(directory.Relay), "auditor-1") {
			wipe(n, name)
			n.Within(2*time.Minute, name+" is ready", func() bool { return n.Status(name).Ready })
		}
		fork := mislead(log)
		wipe(n, subject)
		expectRefused(t, n, fork, time.Minute)
	})
}

func TestAWipedHolderTakesNoStalePledgeWhileTheLastMayBeAtASilentOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const stale, silent, wiped = "relay-0", "relay-1", "relay-2"
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 100})
		n := sim.New(t, 3, 1, sim.Log{Log: log, NoURL: true})
		n.BootAll()
		expectCosigned(t, n, log.Branch, 100)
		n.Crash(stale)
		expectCosigned(t, n, log.Branch, 120)
		n.Crash(subject)
		n.Crash(silent)
		n.Boot(stale)
		wipe(n, wiped)
		time.Sleep(30 * time.Second)
		wipe(n, subject)
		fork := log.Fork("fork", 110)
		expectRefused(t, n, fork, time.Minute)
		n.Boot(silent)
		expectRefused(t, n, fork, 10*time.Second)
		n.Within(time.Minute, "the holder is ready", func() bool { return n.Status(wiped).Ready })
	})
}
