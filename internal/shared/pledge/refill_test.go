package pledge_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/pledge"
)

func TestAKeeperWithoutAPledgeGetsReadyBesideAnOlderOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster, relays, auditor := start(t)
		book, _ := newLife(t, auditor)
		if err := pledgeSize(t, book, 10); err != nil {
			t.Fatal(err)
		}
		cluster.Crash(auditor.Self)
		older, lacking := relays[1], relays[2].Self
		const getCopy peer.Method[string, pledge.Pledge] = "pledge.copy/1"
		getCopy.Handle(older.Mux, func(context.Context, string, string) (pledge.Pledge, error) {
			return pledge.Pledge{}, errors.New(`unknown method "pledge.copy/1"`)
		})
		cluster.SetDisk(lacking, kv.NewMemory())
		var keeper *pledge.Keeper
		cluster.Start(lacking, func(env host.Env) func(context.Context) {
			keeper = pledge.Keep(env)
			return keeper.Run
		})
		time.Sleep(time.Minute)
		var symptom error
		if !keeper.Restored() {
			symptom = errors.New("the keeper waits for one that is up, but gives no copies")
		}
		knownbug.Expect(t, "C10", symptom)

		startKeeper(cluster, older.Self, cluster.Directory())
		time.Sleep(time.Minute)
		if !keeper.Restored() {
			t.Error("the keeper still waits after the other's upgrade")
		}
	})
}
