package almanac

import (
	"context"
	"errors"
	"slices"
	"testing"

	"keelstone.example/treepollen/head"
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

// longest gives contents with as many labels as there may be, each as large as in a busy log.
func longest(log head.LogID, editor host.Env) *Contents {
	c := &Contents{Title: Title{Log: log, Version: Version{Life: 1, Serial: 1 << 30}, End: head.Tree{N: MaxLabels << 16}, Editor: editor.Self}}
	for i := range int64(MaxLabels) {
		c.Labels = append(c.Labels, Label{Range: Range{Level: 16, Index: i}, Heads: MaxHeads, Bytes: 400 << 10, Holders: []uint16{395, 396, 397, 398, 399}, Serial: 1 << 30})
	}
	c.Sign(editor.Key)
	return c
}

func TestTheLongestContentsOfEveryLogReachARelay(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := hosttest.New(t, 3, 1, headtest.NewSigner("example.com/a").Config(), headtest.NewSigner("example.com/b").Config())
		defer c.Close()
		logs := c.Directory().Logs().All()
		c.Start("auditor-0", func(env host.Env) func(context.Context) {
			s := NewSet(env, mirror.NewSet(env, mirror.Options{}))
			for _, log := range logs {
				s.Put(log.ID(), Volume{Contents: longest(log.ID(), env)})
			}
			s.ServeNeighbours()
			return nil
		})
		var s *Set
		c.Start("relay-0", func(env host.Env) func(context.Context) {
			s = NewSet(env, mirror.NewSet(env, mirror.Options{}))
			return nil
		})
		for i, log := range logs {
			volumes, more, err := s.Ask(t.Context(), "auditor-0", logs)
			if err != nil || len(volumes) == 0 || more != (i == 0) || len(volumes[i].Labels) != MaxLabels {
				t.Fatalf("call %d gives %d volumes, more: %v, %v", i, len(volumes), more, err)
			}
			s.Put(log.ID(), volumes[i])
		}
	})
}
