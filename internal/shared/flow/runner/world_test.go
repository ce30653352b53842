package runner

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/shared/receipt"
)

var (
	log = headtest.NewSigner("example.com/log")
	// Every node takes fork for a head that conflicts.
	usual, fork = log.Head(head.Tree{N: 1}), log.Head(head.Tree{N: 2})
)

// world is the nodes around their runners.
type world struct {
	relays, auditors int
	// advance is none, as suits cores that take a tenth of a second for a head.
	advance int
	// almanac is what every relay has.
	almanac Almanac
	// judge is what every auditor does with a head.
	judge atomic.Pointer[func(auditor string, job *Job)]
	// judged and done count heads, and polls the calls to Backlog.
	judged, done, polls atomic.Int64

	mu       sync.Mutex
	rand     *rand.Rand
	runners  map[string]*Runner
	backlogs map[backlogOf][]Pending
}

type backlogOf struct {
	relay  string
	urgent bool
}

func newWorld(relays, auditors int) *world {
	w := &world{relays: relays, auditors: auditors, advance: -1, rand: rand.New(rand.NewPCG(1, 0)), runners: map[string]*Runner{}, backlogs: map[backlogOf][]Pending{}}
	w.judgeIn(0)
	return w
}

func (w *world) judgeBy(judge func(auditor string, job *Job)) { w.judge.Store(&judge) }

// judgeIn has each head keep a core for so long.
func (w *world) judgeIn(cost time.Duration) {
	w.judgeBy(func(_ string, job *Job) {
		time.Sleep(cost)
		job.Finish(receipt.Finding{})
	})
}

func (w *world) newRunner(env host.Env) *Runner {
	isRelay := strings.HasPrefix(env.Self, "relay")
	options := Options{
		Memory: 64 << 20, Cores: 2, Advance: w.advance,
		Allow: func(at Stage, from string) bool {
			_, listed := env.Directory.Get().Node(from)
			return listed && isRelay == (at < Entry)
		},
		Route:     w.route,
		Conflicts: func(h head.Head) bool { return h.Size() == fork.Size() },
	}
	if isRelay {
		options.Almanac = w.almanac
		options.Backlog = func(urgent bool, _ func(head.LogID) bool) (Pending, bool) { return w.next(backlogOf{env.Self, urgent}) }
	} else {
		options.Judge = func(job *Job) { w.judged.Add(1); (*w.judge.Load())(env.Self, job); job.Release() }
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.runners[env.Self] = New(env, options)
	return w.runners[env.Self]
}

func (w *world) route(to Stage, _ head.Head, _ Try) string {
	w.mu.Lock()
	defer w.mu.Unlock()
	if to < Entry {
		return fmt.Sprint("relay-", w.rand.IntN(w.relays))
	}
	return fmt.Sprint("auditor-", w.rand.IntN(w.auditors))
}

func (w *world) next(of backlogOf) (p Pending, ok bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.polls.Add(1); len(w.backlogs[of]) == 0 {
		return p, false
	}
	p, w.backlogs[of] = w.backlogs[of][0], w.backlogs[of][1:]
	return p, true
}

// handIn returns the count of these heads that have no receipt. A second receipt makes it negative.
func (w *world) handIn(relay string, urgent bool, h head.Head, times int) *atomic.Int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	of, missing := backlogOf{relay, urgent}, &atomic.Int64{}
	missing.Store(int64(times))
	for i := range times {
		if i > 0 { // Equal heads would share an offer.
			h = variantOf(h.Size(), i)
		}
		w.backlogs[of] = append(w.backlogs[of], Pending{Head: h, Done: func(receipt.Receipt) { missing.Add(-1); w.done.Add(1) }})
	}
	w.runners[relay].Wake()
	return missing
}

var variants sync.Map

func variantOf(size int64, number int) head.Head {
	tree := head.Tree{N: size, Hash: head.Hash{byte(number), byte(number >> 8)}}
	h, known := variants.Load(tree)
	if !known {
		h, _ = variants.LoadOrStore(tree, log.Head(tree))
	}
	return h.(head.Head)
}

func mustEnd(t testing.TB, missing *atomic.Int64, within time.Duration) {
	t.Helper()
	for began := time.Now(); missing.Load() != 0; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > within {
			t.Fatalf("%d heads have no receipt after %v", missing.Load(), within)
		}
	}
}

type simulation struct {
	*world
	*hosttest.Cluster
}

// simulate runs four relays and two auditors.
func simulate(t *testing.T, test func(*testing.T, simulation), prepare ...func(*hosttest.Cluster)) {
	bubble.Test(t, func(t *testing.T) {
		s := simulation{newWorld(4, 2), hosttest.New(t, 4, 2, log.Config())}
		for _, step := range prepare {
			step(s.Cluster)
		}
		for _, node := range s.Directory().Spec().Nodes {
			s.start(node.Name)
		}
		test(t, s)
	})
}

func (s simulation) start(name string) {
	s.Start(name, func(env host.Env) func(context.Context) { return s.newRunner(env).Run })
}

// takeOver replaces a node by one that the test plays.
func (s simulation) takeOver(name string) host.Env {
	s.Crash(name)
	return s.Start(name, func(host.Env) func(context.Context) { return nil })
}
