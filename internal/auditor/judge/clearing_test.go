package judge

import (
	"context"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/home"
)

func TestAResolvedHeadIsClearedThoughItsHoldersMissTheFirstTry(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		a := newAlone(t)
		a.cluster.Start("auditor-0", func(env host.Env) func(context.Context) {
			a.Judge = New(env)
			return a.Run
		})
		h := a.open(a.log.Sign(777))
		a.Publish(h)
		if time.Sleep(20 * time.Second); a.shown(h) != api.Consistent {
			t.Fatalf("while no holder answers the head is %q, want it resolved and still public", a.shown(h))
		}
		for _, relay := range a.cluster.Directory().Relays() {
			a.cluster.Start(relay.Name, func(env host.Env) func(context.Context) { return home.NewHolder(env).Run })
		}
		if time.Sleep(time.Minute); a.shown(h) != "" {
			t.Error("the head is still public a minute after its holders came back")
		}
	})
}
