package keepstudy

import (
	"context"
	"math"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/rig/scenario"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	window = 14 * time.Hour
	// The logs grow slower by this factor, and a relay's budget is that much smaller.
	slower = 16
	// No log signs more often than it is polled, so that all its heads become public, as
	// the target's clients would make them.
	poll           = time.Minute
	oldest         = 120 * 24 * time.Hour
	handIns, tags  = 8000, 1000
	handInsASecond = 100
)

// Each relay of the one network keeps something else.
var variants = map[string]func(*host.Env){
	"relay-0": func(*host.Env) {},
	"relay-1": func(env *host.Env) { env.FillWithHashes = true },
	"relay-2": func(env *host.Env) { env.KeepHeads = window / 14 },
}

type study struct {
	*sim.Network
	logs []sim.Log
	// fetched counts the bytes of hashes that a relay was sent.
	fetched atomic.Int64
}

func TestWhatARelayKeeps(t *testing.T) {
	if os.Getenv("TREEPOLLEN_STUDY") != "1" {
		t.Skip("set TREEPOLLEN_STUDY=1 to simulate 15 hours, which takes minutes")
	}
	bubble.Test(t, func(t *testing.T) {
		s := start(t)
		time.Sleep(window + time.Hour)
		// The door's table outlives a fold. At the target it is small beside the window, but not here.
		s.Boot("relay-2")
		time.Sleep(5 * time.Minute)
		for _, name := range s.Names(directory.Relay) {
			up, proven := s.handIn(name)
			t.Logf("%s: disk %.1f MiB; %.1f%% of heads go up, %.1f%% get a proof at once", name, float64(s.Disk(name).Size())/(1<<20), up, proven)
		}
		s.tag("relay-0", 0) // The first tags get the log reported.
		for i, name := range s.Names(directory.Relay) {
			t.Logf("%s: %.1f%% of backdated tags get out", name, s.tag(name, 1+i))
		}
		for _, name := range []string{"relay-0", "relay-1"} {
			s.SetDisk(name, kv.NewMemory())
			s.fetched.Store(0)
			prepare := s.Prepare
			s.Prepare = func(env *host.Env) { prepare(env); env.Net = counting{env.Net, &s.fetched} }
			s.Boot(name)
			s.Prepare = prepare
			time.Sleep(30 * time.Minute)
			t.Logf("%s: fetches %.2f MiB of old hashes on an empty disk", name, float64(s.fetched.Load())/(1<<20))
		}
	})
}

func start(t *testing.T) *study {
	s := &study{}
	for _, log := range (&scenario.Scenario{Network: scenario.Network{StandardLogs: 14}}).AllLogs() {
		s.logs = append(s.logs, sim.Log{Log: simlog.New(simlog.Config{
			Origin: log.Name + ".test", Size: log.Size, Rate: log.Growth / slower, Interval: max(log.SignEvery.Duration, poll), KeepRequests: 1,
		})})
	}
	s.Network = sim.New(t, len(variants), 3, s.logs...)
	s.Amend(func(spec *directory.Spec) {
		spec.Timing = directory.Timing{Tick: 20 * time.Second, Lease: time.Hour, Poll: poll / 2, Grace: 5 * poll, Window: window}
	})
	s.Prepare = func(env *host.Env) {
		if env.DiskBudget = host.DefaultDiskBudget / slower; variants[env.Self] != nil {
			variants[env.Self](env)
		}
	}
	for _, name := range append(s.Names(directory.Auditor), s.Names(directory.Relay)...) {
		s.Boot(name)
	}
	return s
}

// draw returns the head that a log served at a random age.
func draw(r *rand.Rand, log sim.Log) simlog.Head {
	return log.HeadAt(time.Now().Add(-time.Duration(math.Pow(oldest.Seconds(), r.Float64()) * float64(time.Second))))
}

// handIn gives a relay the same seeded traffic as any other, with Zipf's law over the logs.
func (s *study) handIn(name string) (up, proven float64) {
	r, relay := rand.New(rand.NewPCG(1, 2)), s.Node(name).Relay
	var ups, proofs atomic.Int64
	s.crowd(handIns, func() func() {
		rank := r.IntN(len(s.logs))
		for r.IntN(rank+1) > 0 {
			rank = r.IntN(len(s.logs))
		}
		h := s.Open(draw(r, s.logs[rank]).Note)
		return func() {
			settled := relay.Settled(h)
			results, _ := relay.Admit(context.Background(), intake.HandIn{Client: s.NewClient(), Heads: []head.Head{h}, Pollen: relay.Pollen()})
			if results[0].Proof != nil {
				proofs.Add(1)
			}
			if !settled {
				ups.Add(1)
			}
		}
	})
	return 100 * float64(ups.Load()) / handIns, 100 * float64(proofs.Load()) / handIns
}

// tag hands in the first log's tags, of every age, and returns the share that is not refused.
func (s *study) tag(name string, round int) float64 {
	r, log := rand.New(rand.NewPCG(3, 4)), s.logs[0]
	var out atomic.Int64
	s.crowd(tags, func() func() {
		h := s.Open(log.Tag(simlog.TagBackdated, draw(r, log), int64(1+round*50+r.IntN(50))).Note)
		return func() {
			if s.HandIn(name, s.NewClient(), h).Status != api.Refused {
				out.Add(1)
			}
		}
	})
	return 100 * float64(out.Load()) / tags
}

// crowd runs so many visits at a steady rate, and waits for the network to deal with them.
func (s *study) crowd(count int, prepare func() (visit func())) {
	var visiting sync.WaitGroup
	defer func(start time.Time) { time.Sleep(6*poll - time.Since(start)) }(time.Now()) // so that all meet the logs in one phase
	for range count {
		visiting.Go(prepare())
		time.Sleep(time.Second / handInsASecond)
	}
	visiting.Wait()
}

type counting struct {
	peer.Network
	bytes *atomic.Int64
}

func (c counting) Call(ctx context.Context, to, method string, request []byte) ([]byte, error) {
	reply, err := c.Network.Call(ctx, to, method, request)
	if strings.HasPrefix(method, "mirror.hashes") {
		c.bytes.Add(int64(len(reply)))
	}
	return reply, err
}
