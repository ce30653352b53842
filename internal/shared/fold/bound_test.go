package fold

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/ledger"
)

func TestARelayFoldsEarlyOnlyWhatTheAlmanacHasTakenOver(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := hosttest.New(t, 3, 3, signer.Config())
		for i := range 3 {
			c.Start(fmt.Sprint("auditor-", i), func(env host.Env) func(context.Context) {
				Vouch.Handle(env.Mux, func(_ context.Context, _ string, trees []Tree) ([]bool, error) {
					return slices.Repeat([]bool{true}, len(trees)), nil
				})
				return nil
			})
		}
		f, long := start(c, "relay-0", directory.Relay), clock.Now().Add(-2*boundAge).Unix()
		f.IsBound = func(_ head.LogID, size int64) bool { return size <= 20 }
		f.ledger.Mirrors.Of(signed(1).LogID()).Adopt(signed(100))
		f.ledger.KeepHeads([]ledger.Public{{Head: signed(10), Time: long}, {Head: signed(20), Time: clock.Now().Unix()}, {Head: signed(30), Time: long}, {Head: signed(100), Time: long}})
		f.pass(t.Context(), f.window(), -1, time.Time{})
		for size, stays := range map[int64]bool{10: false, 20: true, 30: true} {
			if _, held := f.ledger.Feed.Get(entry.HeadKey(signed(size))); held != stays {
				t.Errorf("the head of size %d is held: %t", size, held)
			}
		}
	})
}
