package almanac

import (
	"context"
	"errors"
	"fmt"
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
			s.Put(logs[0].ID(), &Contents{})
			volumes, _, err := s.Ask(t.Context(), "relay-1", logs)
			if isLie := times > 1; errors.Is(err, peer.ErrMalformed) != isLie || (len(volumes) == 0) != isLie {
				t.Errorf("%d updates give %d volumes: %v", times, len(volumes), err)
			}
		})
	}
}

// longest gives contents with as many labels and pages as there may be, and numbers as long as they can be.
func longest(log head.LogID, editor host.Env) *Contents {
	const level, serial = 40, 1 << 42
	c := &Contents{Title: Title{Log: log, Version: Version{Life: 1, Serial: serial}, End: head.Tree{N: MaxLabels << level}, Editor: editor.Self}}
	for i := range int64(MaxLabels) {
		c.Labels = append(c.Labels, Label{Range: Range{Level: level, Index: i}, Serial: serial})
	}
	for i := range MaxPages {
		label := &c.Labels[i%MaxLabels]
		label.Pages = append(label.Pages, Page{Heads: MaxHeads, Bytes: MaxPage})
	}
	c.Sign(editor.Key)
	return c
}

// following starts an auditor with some contents, and gives the Set of a relay.
func following(c *hosttest.Cluster, contents func(head.LogID, host.Env) *Contents) (relay *Set) {
	c.Start("auditor-0", func(env host.Env) func(context.Context) {
		s := NewSet(env, mirror.NewSet(env, mirror.Options{}))
		for _, log := range c.Directory().Logs().All() {
			s.Put(log.ID(), contents(log.ID(), env))
		}
		s.Serve(nil)
		return nil
	})
	c.Start("relay-0", func(env host.Env) func(context.Context) {
		relay = NewSet(env, mirror.NewSet(env, mirror.Options{}))
		return nil
	})
	return relay
}

func TestTheLongestContentsOfEveryLogReachARelay(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := hosttest.New(t, 3, 1, headtest.NewSigner("example.com/a").Config(), headtest.NewSigner("example.com/b").Config())
		defer c.Close()
		logs, s := c.Directory().Logs().All(), following(c, longest)
		for i, log := range logs {
			news, more, err := s.Ask(t.Context(), "auditor-0", logs)
			if err != nil || len(news) != 1 || more != (i == 0) || len(news[0].Labels) != MaxLabels {
				t.Fatalf("call %d gives %d contents, more: %v, %v", i, len(news), more, err)
			}
			s.Put(log.ID(), news[0])
		}
	})
}

func short(log head.LogID, editor host.Env) *Contents {
	c := &Contents{
		Title:  Title{Log: log, Version: Version{Life: 1, Serial: 1}, End: head.Tree{N: 4}, Editor: editor.Self},
		Labels: []Label{{Range: Range{Level: 2}, Pages: []Page{{Heads: 1, Bytes: 200}}, Serial: 1}},
	}
	c.Sign(editor.Key)
	return c
}

func TestTheContentsOfAThousandLogsReachARelay(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var configs []head.LogConfig
		for i := range 1000 {
			configs = append(configs, headtest.NewSigner(fmt.Sprint("example.com/", i)).Config())
		}
		c := hosttest.New(t, 3, 1, configs...)
		defer c.Close()
		s, got := following(c, short), 0
		for more := true; more; {
			var news []*Contents
			var err error
			if news, more, err = s.Ask(t.Context(), "auditor-0", c.Directory().Logs().All()); err != nil || len(news) == 0 {
				t.Fatalf("after %d logs: %v", got, err)
			}
			for _, contents := range news {
				s.Put(contents.Log, contents)
			}
			got += len(news)
		}
		if got != len(configs) {
			t.Errorf("%d have come", got)
		}
	})
}

func TestContentsThatWereChangedOnTheWayAreRefused(t *testing.T) {
	for name, change := range map[string]func(*Contents){
		"digest": func(c *Contents) { c.Labels[0].Pages[0].Digest[0]++ }, "serial": func(c *Contents) { c.Version.Serial++ },
		"label's serial": func(c *Contents) { c.Labels[0].Serial++ }, "editor": func(c *Contents) { c.Editor = "relay-1" },
	} {
		bubble.Test(t, func(t *testing.T) {
			c := hosttest.New(t, 3, 1, headtest.NewSigner("example.com/log").Config())
			defer c.Close()
			s := following(c, func(log head.LogID, env host.Env) *Contents {
				contents := short(log, env)
				change(contents)
				return contents
			})
			if news, _, err := s.Ask(t.Context(), "auditor-0", c.Directory().Logs().All()); len(news) > 0 || err == nil {
				t.Errorf("contents with another %s are taken", name)
			}
		})
	}
}
