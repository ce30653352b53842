package judge

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/bubble"
	"keelstone.example/treepollen/internal/entry"
	"keelstone.example/treepollen/internal/feed"
	"keelstone.example/treepollen/internal/host"
	"keelstone.example/treepollen/internal/kv"
)

func TestAnAuditorSeldomAsksOutOfTurnWhileLinksCome(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		j := &Judge{env: host.Env{Store: kv.NewMemory()}}
		a := newAsker(j)
		for i := range byte(100) {
			key := feed.Key{0: entry.KindHead, feed.KeySize - 1: i}
			var b kv.Batch
			b.Set(openKey(key), nil)
			j.env.Store.Write(&b)
			a.queueOf(entry.LogOf(key)).questions[key] = &question{outOfTurn: i > 0}
		}
		askFor := func(ticks int, linksCome bool) (asked int) {
			for range ticks {
				if linksCome {
					a.noteLink()
				}
				due, _ := a.takeDue()
				for _, key := range due {
					a.finish(key, true)
				}
				asked += len(due)
				time.Sleep(askTick)
			}
			return asked
		}
		if asked := askFor(50, true); asked != 1+5 {
			t.Errorf("%d questions in 5 s, want the one in turn and one a second", asked)
		}
		if asked := askFor(70, false); asked != 94 {
			t.Errorf("%d of the other 94 were asked once no link came", asked)
		}
	})
}
