package mirror

import (
	"context"
	"fmt"
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/rig/simlog"
)

// crowd is a network of so many logs that idle ones are polled a third as often.
type crowd struct {
	*hosttest.Cluster
	logs     []*simlog.Log
	requests atomic.Int64
}

func inCrowd(t *testing.T, test func(*testing.T, *crowd)) {
	bubble.Test(t, func(t *testing.T) {
		c, hosts := new(crowd), simlog.Hosts{}
		var configs []head.LogConfig
		for i := range 3 * manyLogs {
			name := fmt.Sprintf("log-%d.test", i)
			hosts[name] = simlog.New(simlog.Config{Origin: name, Size: 260})
			c.logs = append(c.logs, hosts[name])
			configs = append(configs, head.LogConfig{Origin: name, Key: hosts[name].Key(), URL: "http://" + name})
		}
		c.Cluster = hosttest.New(t, 3, 2, configs...)
		c.Logs = roundTripper(func(r *http.Request) (*http.Response, error) {
			c.requests.Add(1)
			return hosts.Transport("auditor").RoundTrip(r)
		})
		test(t, c)
	})
}

func (c *crowd) start(name string) (set *Set) {
	c.Start(name, func(env host.Env) func(context.Context) {
		set = NewSet(env, Options{Auditor: strings.HasPrefix(name, "auditor"), Home: isHome})
		return set.Run
	})
	return set
}

func (c *crowd) mirror(s *Set, i int) *Mirror {
	log, _ := c.Directory().Logs().ByOrigin(c.logs[i].Origin())
	return s.Of(log.ID())
}

func TestARefillOfManyLogsTakesSecondsAndMissesNoHash(t *testing.T) {
	for _, all := range []bool{false, true} {
		inCrowd(t, func(t *testing.T, c *crowd) {
			first := c.start("auditor-0")
			wait(firstPollWait)
			c.logs[7].Grow(1000)
			wait(3 * poll)
			c.logs[9].Grow(1000)
			wait(3 * poll)
			if err := c.mirror(first, 500).Fetch(t.Context(), c.logs[500].Tree(77)); err != nil {
				t.Fatal(err)
			}
			second, began := c.start("auditor-1"), time.Now()
			if err := NewRefiller(second).From(t.Context(), "auditor-0", all); err != nil || time.Since(began) > 6*time.Second {
				t.Errorf("all is %v: %v after %v", all, err, time.Since(began))
			}
			sizes := map[int]int64{7: 300, 9: 300}
			if all {
				sizes[500] = 77
			}
			for i, size := range sizes {
				if root, _ := c.mirror(second, i).RootAt(size); root != c.logs[i].Tree(size).Hash {
					t.Errorf("all is %v: no root of log %d at size %d", all, i, size)
				}
			}
		})
	}
}

func TestManyIdleLogsShareTheirPollsAndOneThatGrowsHasItsOwn(t *testing.T) {
	inCrowd(t, func(t *testing.T, c *crowd) {
		m := c.mirror(c.start("auditor-0"), 7)
		wait(firstPollWait)
		c.requests.Store(0)
		wait(6 * poll)
		if c.requests.Load() > 7*manyLogs {
			t.Errorf("%d requests in six intervals", c.requests.Load())
		}
		c.logs[7].Grow(1)
		m.Hurry()
		for limit := poll / 4; c.logs[7].Size() < 265; limit = poll {
			wait(limit)
			if tip, _ := m.Tip(); tip.Size() != c.logs[7].Size() {
				t.Fatalf("the tip is at %d, and the log at %d", tip.Size(), c.logs[7].Size())
			}
			c.logs[7].Grow(1)
		}
	})
}

func TestAnIdleLogCostsNoGoroutineButItsPoller(t *testing.T) {
	inCrowd(t, func(t *testing.T, c *crowd) {
		before := runtime.NumGoroutine()
		c.start("auditor-0")
		c.start("relay-0")
		wait(2 * firstPollWait)
		if more := runtime.NumGoroutine() - before; more > len(c.logs)*3/2 {
			t.Errorf("%d goroutines for %d logs", more, len(c.logs))
		}
	})
}
