package mix

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/shared/hop"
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

	mu sync.Mutex
	// upstream, if set, replaces the view that every auditor is in touch.
	upstream func(relay string) (auditors, relays []string)
	// judging is how long auditors take over a head.
	judging time.Duration
	// exits has, for each head, the relays that auditors got it from.
	exits    map[head.ID][]string
	receipts map[head.ID]int
	size     int64
}

func newNetwork(t *testing.T, relays, auditors int) *network {
	t.Helper()
	n := &network{t: t, log: newTestLog(t, "mix.example/log"), exits: map[head.ID][]string{}, receipts: map[head.ID]int{}}
	n.Cluster = hosttest.New(t, relays, auditors, n.log.signer.Config())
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

func (n *network) startRelay(i int) {
	var all []string
	for _, node := range n.Directory().Auditors() {
		all = append(all, node.Name)
	}
	n.envs[i] = n.Start(relayName(i), func(env host.Env) func(context.Context) {
		n.mixes[i] = New(env, Hooks{
			Done:      func(head.Head) bool { return false },
			Conflicts: func(head.LogID, head.Tree) bool { return false },
			Receipted: func(head.Head, receipt.Receipt) {},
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
		gatherer, inbox := round.NewGatherer(env), hop.NewInbox(env, hop.Submit, hop.Options{})
		return func(ctx context.Context) {
			var wg sync.WaitGroup
			defer wg.Wait()
			wg.Go(func() { gatherer.Run(ctx) })
			for inbox.Arrived.Wait(ctx, time.Hour) {
				jobs := inbox.Take(1 << 20)
				wg.Go(func() { n.judge(ctx, env, jobs) })
			}
		}
	})
}

func (n *network) judge(ctx context.Context, env host.Env, jobs []*hop.Job) {
	var findings []receipt.Finding
	var pause time.Duration
	n.locked(func() {
		pause = n.judging
		for _, job := range jobs {
			n.exits[job.Head.ID()] = append(n.exits[job.Head.ID()], job.From)
			findings = append(findings, receipt.Finding{Head: receipt.SubjectOf(job.Head)})
		}
	})
	clock.Sleep(ctx, pause)
	for i, r := range receipt.Issue(env.Self, env.Key, findings) {
		jobs[i].Finish(r)
	}
}

// handIn has one client hand in new heads.
func (n *network) handIn(relay, count int) (heads []head.Head) {
	n.t.Helper()
	var entries []Entry
	for range count {
		n.size++
		h := n.log.head(n.size)
		heads = append(heads, h)
		entries = append(entries, Entry{Head: h, Result: func(receipt.Receipt) { n.locked(func() { n.receipts[h.ID()]++ }) }})
	}
	if slices.Contains(n.mixes[relay].HandIn(address(0), entries), false) {
		n.t.Fatal("the pool has no room")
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
