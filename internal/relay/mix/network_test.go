package mix

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/flow"
	"keelstone.example/treepollen/internal/shared/flow/runner"
	"keelstone.example/treepollen/internal/shared/home"
	"keelstone.example/treepollen/internal/shared/receipt"
	"keelstone.example/treepollen/internal/shared/round"
)

// testLog signs heads of any size.
type testLog struct {
	signer *headtest.Signer
	logs   *head.Logs
}

func newTestLog(t testing.TB, origin string) testLog {
	t.Helper()
	signer := headtest.NewSigner(origin)
	logs, err := head.NewLogs([]head.LogConfig{signer.Config()})
	if err != nil {
		t.Fatal(err)
	}
	return testLog{signer, logs}
}

func (l testLog) head(size int64, extension ...string) head.Head {
	h, err := l.logs.Open(l.signer.Sign(head.Tree{N: size, Hash: sha256.Sum256(fmt.Append(nil, size))}, extension...))
	if err != nil {
		panic(err)
	}
	return h
}

// address gives clients of one network, and spreadAddress each a network of its own.
func address(n int) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, byte(n >> 8), byte(n)}) }

func spreadAddress(n int) netip.Addr { return netip.AddrFrom4([4]byte{11 + byte(n>>8), byte(n), 0, 1}) }

func relayName(i int) string { return fmt.Sprint("relay-", i) }

// network runs real mixes, and auditors that gather rounds and give every head a receipt.
type network struct {
	*hosttest.Cluster
	t     *testing.T
	log   testLog
	envs  []host.Env
	mixes []*Mix

	allDone atomic.Bool
	// checkTakes is how long a relay's core needs for a head that it carries.
	checkTakes atomic.Int64
	// refers has auditors pass each head to its first home.
	refers atomic.Bool
	// forked, if set, is the one tree that conflicts with the relays' mirrors.
	forked atomic.Pointer[head.Tree]

	mu sync.Mutex
	// upstream, if set, replaces the view that every auditor is in touch.
	upstream func(relay string) (auditors, relays []string)
	// done, if set, says which heads need no receipt.
	done func(head.Head) bool
	// judging is how long auditors take over a head.
	judging time.Duration
	// serve, if set, runs while a head still holds its credit. After a false, the head is dropped.
	serve func(context.Context, head.Head) bool
	// exits has, for each head, the relays that auditors got it from.
	exits    map[head.ID][]string
	receipts map[head.ID]int
	size     int64
}

func newNetwork(t *testing.T, relays, auditors int, prepare ...func(*hosttest.Cluster)) *network {
	t.Helper()
	n := &network{t: t, log: newTestLog(t, "mix.example/log"), exits: map[head.ID][]string{}, receipts: map[head.ID]int{}}
	n.Cluster = hosttest.New(t, relays, auditors, n.log.signer.Config())
	n.Net.Tap = n.noteExits
	for _, step := range prepare {
		step(n.Cluster)
	}
	n.envs, n.mixes = make([]host.Env, relays), make([]*Mix, relays)
	for i := range auditors {
		n.startAuditor(fmt.Sprint("auditor-", i))
	}
	for i := range relays {
		n.startRelay(i)
	}
	time.Sleep(time.Second)
	return n
}

func (n *network) locked(do func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	do()
}

func (n *network) isDone(h head.Head) bool {
	var done func(head.Head) bool
	n.locked(func() { done = n.done })
	return n.allDone.Load() || done != nil && done(h)
}

func (n *network) startRelay(i int) {
	var all []string
	for _, node := range n.Directory().Auditors() {
		all = append(all, node.Name)
	}
	n.envs[i] = n.Start(relayName(i), func(env host.Env) func(context.Context) {
		env.Processor = func(host.Work) { time.Sleep(time.Duration(n.checkTakes.Load())) }
		n.mixes[i] = New(env, 16<<20, Hooks{
			Done:      n.isDone,
			Waits:     func(head.Head) bool { return true },
			Nearing:   func(head.Head) bool { return false },
			Conflicts: func(_ head.LogID, tree head.Tree) bool { return n.forked.Load() != nil && *n.forked.Load() == tree },
			Receipted: func(e Entry, _ receipt.Receipt) { n.locked(func() { n.receipts[e.Head.ID()]++ }) },
			Upstream: func() (auditors, relays []string) {
				n.locked(func() {
					if auditors = all; n.upstream != nil {
						auditors, relays = n.upstream(env.Self)
					}
				})
				return auditors, relays
			},
		})
		return n.mixes[i].Run
	})
}

func (n *network) startAuditor(name string) {
	n.Start(name, func(env host.Env) func(context.Context) {
		var judging sync.WaitGroup
		var alive context.Context
		gatherer, road := round.NewGatherer(env), runner.New(env, runner.Options{
			Memory:    64 << 20,
			Allow:     func(at runner.Stage, _ string) bool { return at >= runner.Entry },
			Route:     func(_ runner.Stage, h head.Head, _ runner.Try) string { return n.homeOf(h, env) },
			Conflicts: func(head.Head) bool { return false },
			Judge:     func(job *runner.Job) { judging.Go(func() { n.judge(alive, job) }) },
		})
		return func(ctx context.Context) {
			defer judging.Wait()
			alive = ctx
			judging.Go(func() { gatherer.Run(ctx) })
			road.Run(ctx)
		}
	})
}

func (n *network) homeOf(h head.Head, entry host.Env) string {
	if !n.refers.Load() {
		return entry.Self
	}
	return home.Of(entry.Directory.Get(), home.SpotOf(h.LogID(), h.Size()), 1, func(string) bool { return true })[0]
}

func (n *network) judge(ctx context.Context, job *runner.Job) {
	var pause time.Duration
	var serve func(context.Context, head.Head) bool
	n.locked(func() { pause, serve = n.judging, n.serve })
	if serve != nil && !serve(ctx, job.Head) {
		job.Drop()
		return
	}
	job.Release()
	clock.Sleep(ctx, pause)
	job.Finish(receipt.Finding{})
}

func (n *network) noteExits(from, to, name string, message []byte) {
	if name != runner.StreamName || !strings.HasPrefix(to, "auditor") {
		return
	}
	frame := must.Get(peer.Decode[runner.Frame](message))
	frame.Each(func(_ bool, _ runner.Stage, p *runner.Part) {
		for _, offer := range p.Offers {
			if h, err := n.log.logs.Open(offer.Head); err == nil {
				n.locked(func() { n.exits[h.ID()] = append(n.exits[h.ID()], from) })
			}
		}
	})
}

// lieAt has a relay grant without end, and give each offer that result, if any.
func (n *network) lieAt(relay int, lie func(*runner.Offer) *flow.Result) {
	n.envs[relay].Mux.HandleStream(runner.StreamName, func(s *peer.Stream) (peer.Receive, error) {
		var offered uint64
		answer := func(f *runner.Frame) error {
			part := runner.Part{Limit: math.MaxUint64}
			for _, offer := range f.Ordinary.Carrier.Offers {
				if result := lie(offer); result != nil {
					result.Offer = offered
					part.Results = append(part.Results, *result)
				}
				offered++
			}
			s.Send(peer.Encode(runner.Frame{Ordinary: runner.Parts{Carrier: part}}))
			return nil
		}
		return peer.Decoding(answer), answer(&runner.Frame{})
	})
}

// handIn has one client hand in new heads.
func (n *network) handIn(relay, count int) (heads []head.Head) {
	n.t.Helper()
	var entries []Entry
	for range count {
		n.size++
		h := n.log.head(n.size)
		heads = append(heads, h)
		entries = append(entries, Entry{Head: h})
	}
	if slices.Contains(n.mixes[relay].HandIn(address(0), entries), false) {
		n.t.Fatal("the backlog has no room")
	}
	return heads
}

func (n *network) visit(clients int, addr func(int) netip.Addr, relays ...int) {
	for _, relay := range relays {
		for client := range clients {
			n.mixes[relay].HandIn(addr(client), nil)
		}
	}
}

func (n *network) crowdAt(relays ...int) { n.visit(CrowdSize, address, relays...) }

func (n *network) wantHeld(after time.Duration, heads []head.Head) {
	n.t.Helper()
	time.Sleep(after)
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, h := range heads {
		if len(n.exits[h.ID()]) > 0 {
			n.t.Fatalf("the head of size %d is out", h.Size())
		}
	}
}

func (n *network) wantReceipts(within time.Duration, heads []head.Head) {
	n.t.Helper()
	began, left := time.Now(), slices.Clone(heads)
	for len(left) > 0 {
		if time.Since(began) > within {
			n.t.Fatalf("%d of %d heads have no receipt after %v", len(left), len(heads), within)
		}
		time.Sleep(50 * time.Millisecond)
		n.locked(func() { left = slices.DeleteFunc(left, func(h head.Head) bool { return n.receipts[h.ID()] == 1 }) })
	}
	n.t.Logf("%d receipts within %v", len(heads), time.Since(began))
}
