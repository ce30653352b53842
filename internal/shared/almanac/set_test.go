package almanac

import (
	"context"
	"errors"
	"slices"
	"testing"

	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/mirror"
)

func TestAReplyUpdatesEachLogOnce(t *testing.T) {
	for _, times := range []int{1, 2} {
		bubble.Test(t, func(t *testing.T) {
			c := hosttest.New(t, 3, 1, headtest.NewSigner("example.com/log").Config())
			defer c.Close()
			logs := c.Directory().Logs().All()
			c.Start("relay-1", func(env host.Env) func(context.Context) {
				follow.Handle(env.Mux, func(context.Context, string, []position) (updates, error) {
					return updates{Logs: slices.Repeat([]update{{Log: logs[0].ID()}}, times)}, nil
				})
				return nil
			})
			var s *Set
			c.Start("relay-0", func(env host.Env) func(context.Context) {
				s = NewSet(env, mirror.NewSet(env, mirror.Options{}))
				return nil
			})
			s.Put(logs[0].ID(), Volume{Contents: &Contents{}})
			volumes, _, err := s.Ask(t.Context(), "relay-1", logs)
			if isLie := times > 1; errors.Is(err, peer.ErrMalformed) != isLie || (len(volumes) == 0) != isLie {
				t.Errorf("%d updates give %d volumes: %v", times, len(volumes), err)
			}
		})
	}
}
