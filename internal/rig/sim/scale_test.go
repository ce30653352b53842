package sim_test

import (
	"context"
	"flag"
	"strconv"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

// With the defaults the test takes many minutes, so it needs a -timeout.
var (
	loadWarmUp  = flag.Int("load-warm-up", 200, "simulated seconds before a node's load is measured")
	loadSeconds = flag.Int("load-seconds", 60, "simulated seconds for which it is measured")
)

// load is what one node's calls come to, made and served.
type load struct{ calls, bytes, peers float64 }

// meter counts the calls between nodes.
type meter struct {
	mu    sync.Mutex
	loads map[string]load
	met   map[[2]string]bool
}

func (m *meter) count(from, to string, bytes int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, pair := range [][2]string{{from, to}, {to, from}} {
		l := m.loads[pair[0]]
		if l.calls, l.bytes = l.calls+1, l.bytes+float64(bytes); !m.met[pair] {
			l.peers, m.met[pair] = l.peers+1, true
		}
		m.loads[pair[0]] = l
	}
}

// take returns the loads since the last take.
func (m *meter) take() map[string]load {
	m.mu.Lock()
	defer m.mu.Unlock()
	loads := m.loads
	m.loads, m.met = map[string]load{}, map[[2]string]bool{}
	return loads
}

type metered struct {
	peer.Network
	self  string
	meter *meter
}

func (m metered) Call(ctx context.Context, to, method string, request []byte) ([]byte, error) {
	reply, err := m.Network.Call(ctx, to, method, request)
	m.meter.count(m.self, to, len(method)+len(request)+len(reply))
	return reply, err
}

// Open counts each frame, either way, as a call.
func (m metered) Open(ctx context.Context, to, name string, accept peer.Accept) (*peer.Stream, error) {
	return m.Network.Open(ctx, to, name, func(s *peer.Stream) (peer.Receive, error) {
		count := func(message []byte) []byte {
			m.meter.count(m.self, to, len(message))
			return message
		}
		s.Filter(count)
		receive, err := accept(s)
		return func(message []byte) error { return receive(count(message)) }, err
	})
}

// meanLoads runs a network in which a log signs every second, and a client hands each head to some relay.
func meanLoads(t *testing.T, relays int) (relay, auditor load) {
	log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1e6, Rate: 10, KeepRequests: -1})
	w, m := newWorld(t, relays, relays/5, directory.Timing{}, sim.Log{Log: log, HeadsPerHour: 3600}), &meter{}
	m.take()
	w.Prepare = func(env *host.Env) { env.Net = metered{env.Net, env.Self, m} }
	w.BootAll()
	w.Traffic(w.relays, 27)
	for second := range *loadWarmUp + *loadSeconds {
		if second == *loadWarmUp {
			m.take()
		}
		w.give(w.relays[second*7%relays], log.Head())
		time.Sleep(time.Second)
	}
	loads, seconds := m.take(), float64(*loadSeconds)
	mean := func(names []string) (sum load) {
		for _, name := range names {
			l, n := loads[name], float64(len(names))
			sum = load{sum.calls + l.calls/n/seconds, sum.bytes + l.bytes/n/seconds, sum.peers + l.peers/n}
		}
		return sum
	}
	return mean(w.relays), mean(w.auditors)
}

func TestANodesLoadGrowsFarSlowerThanTheNetwork(t *testing.T) {
	needLong(t)
	t.Parallel()
	var smallest [2]load
	for _, relays := range []int{50, 400, 900} {
		t.Run(strconv.Itoa(relays), func(t *testing.T) { // so that a miss does not hide the larger sizes
			if relays > 50 {
				t.Parallel()
			}
			bubble.Test(t, func(t *testing.T) {
				relay, auditor := meanLoads(t, relays)
				if relays == 50 {
					smallest = [2]load{relay, auditor}
				}
				for i, l := range []load{relay, auditor} {
					t.Logf("%d relays, the mean %s: %.1f calls/s, %.0f bytes/s, %.0f peers in %d s", relays, []string{"relay", "auditor"}[i], l.calls, l.bytes, l.peers, *loadSeconds)
					if l.calls > 2*smallest[i].calls || l.bytes > 2*smallest[i].bytes {
						t.Error("that is more than twice the load with 50 relays")
					}
				}
			})
		})
	}
}
