package feed

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/peer"
)

// dozing reads a poll's reply a minute late, as a process does that was paused.
type dozing struct {
	peer.Network
	now *atomic.Bool
}

func (n dozing) Call(ctx context.Context, to, method string, request []byte) ([]byte, error) {
	reply, err := n.Network.Call(ctx, to, method, request)
	if n.now.Load() && method == string(Pull) && err == nil {
		time.Sleep(time.Minute)
	}
	return reply, err
}

func TestRepliesThatWaitedOutAPauseAreNoFreshNews(t *testing.T) {
	for _, paused := range []string{relay(0), auditor(0)} {
		simulate(t, 3, 3, func(n *testNet) {
			var dozes atomic.Bool
			n.adapt = func(env *host.Env) {
				if env.Self == paused {
					env.Net = dozing{env.Net, &dozes}
				}
			}
			n.boot()
			dozes.Store(true)
			time.Sleep(10 * time.Second)
			n.Net.Partition(func(from, to string) bool { return from == paused || to == paused })
			time.Sleep(time.Minute)
			if !n.feed(paused).Bulletin().IsStale() {
				t.Errorf("%s takes its news for fresh", paused)
			}
			dozes.Store(false)
			time.Sleep(time.Minute)
		})
	}
}

// Among so many auditors, polls rest for as long as they ever do.
func TestAQuietNetworksBulletinsStayWellWithinTheirLife(t *testing.T) {
	simulate(t, 4, 2*pollsAtOnce+2, func(n *testNet) {
		n.boot()
		var oldest time.Duration
		for range 90 {
			for _, name := range n.relays {
				oldest = max(oldest, time.Since(n.feed(name).Bulletin().At))
			}
			time.Sleep(time.Second)
		}
		if t.Log(oldest); oldest > freshFor*3/4 {
			t.Errorf("a relay's newest bulletin was %v old", oldest)
		}
	})
}
