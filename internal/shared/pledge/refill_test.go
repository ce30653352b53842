package pledge_test

import (
	"context"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/pledge"
)

const getCopy peer.Method[string, pledge.Pledge] = "pledge.copy"

// upgrade has a dead auditor with three keepers: one with its pledge, one that has it too but gives no copies, and one that lacks it.
type upgrade struct {
	*hosttest.Cluster
	auditor, older, lacking string
	keeper                  *pledge.Keeper
	env                     host.Env
}

func newUpgrade(t *testing.T) *upgrade {
	t.Helper()
	cluster, relays, auditor := start(t)
	book, _ := newLife(t, auditor)
	if err := pledgeSize(t, book, 10); err != nil {
		t.Fatal(err)
	}
	u := &upgrade{Cluster: cluster, auditor: auditor.Self, older: relays[1].Self, lacking: relays[2].Self}
	u.Crash(u.auditor)
	getCopy.Handle(relays[1].Mux, func(context.Context, string, string) (pledge.Pledge, error) {
		return pledge.Pledge{}, peer.ErrUnknownMethod
	})
	u.SetDisk(u.lacking, kv.NewMemory())
	return u
}

// getsReady starts the keeper that lacks the pledge.
func (u *upgrade) getsReady(emptyDisk bool) bool {
	u.env = u.Start(u.lacking, func(env host.Env) func(context.Context) {
		u.keeper = pledge.Keep(env, emptyDisk)
		return u.keeper.Run
	})
	time.Sleep(time.Minute)
	return u.keeper.Restored()
}

func (u *upgrade) holdsPledge(t *testing.T) bool {
	t.Helper()
	reply, err := u.env.Mux.ServePeer(t.Context(), u.older, string(getCopy), peer.Encode(u.auditor))
	if err != nil {
		t.Fatal(err)
	}
	p, _ := peer.Decode[pledge.Pledge](reply)
	return p.Mark.Number > 0
}

func (u *upgrade) finish(t *testing.T) {
	t.Helper()
	if u.holdsPledge(t) {
		t.Error("the keeper has taken a pledge that may be stale")
	}
	startKeeper(u.Cluster, u.older, u.Directory())
	time.Sleep(time.Minute)
	if !u.keeper.Restored() || !u.holdsPledge(t) {
		t.Error("the keeper is unready or lacks the pledge after the other's upgrade")
	}
}

func TestAKeeperWithoutAPledgeGetsReadyBesideAnOlderOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		u := newUpgrade(t)
		if !u.getsReady(false) {
			t.Error("the keeper has kept its disk, and waits for one that is up but gives no copies")
		}
		u.finish(t)
	})
}

func TestAKeeperOnANewDiskWaitsForAnOlderOneEvenAfterARestart(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		u := newUpgrade(t)
		if u.getsReady(true) || u.getsReady(false) {
			t.Error("the keeper is ready, though the older one may have the only copy of the last pledge")
		}
		u.finish(t)
	})
}

func TestAKeeperWithoutAPledgeWaitsForASilentOneOnAnyDisk(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		u := newUpgrade(t)
		if u.Crash(u.older); u.getsReady(false) {
			t.Error("the keeper is ready, though the silent one may have the only copy of the last pledge")
		}
		u.finish(t)
	})
}
