package hop_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/shared/hop"
	"keelstone.example/treepollen/internal/shared/receipt"
)

var log = headtest.NewSigner("example.com/log")

// step is an inbox at auditor-0, and relays that send to it.
type step struct {
	*hosttest.Cluster
	t       *testing.T
	inbox   *hop.Inbox
	envs    map[string]host.Env
	senders map[string]*hop.Sender

	mu    sync.Mutex
	ended map[int64][]bool
}

func newStep(t *testing.T, options hop.Options) *step {
	s := &step{
		Cluster: hosttest.New(t, 3, 1, log.Config()), t: t,
		envs: map[string]host.Env{}, senders: map[string]*hop.Sender{}, ended: map[int64][]bool{},
	}
	for _, name := range []string{"auditor-0", "relay-0", "relay-1"} {
		s.envs[name] = s.Start(name, func(host.Env) func(context.Context) { return nil })
		s.senders[name] = hop.NewSender(s.envs[name], hop.Submit)
	}
	s.inbox = hop.NewInbox(s.envs["auditor-0"], hop.Submit, options)
	return s
}

// send offers heads of the sizes from first to last.
func (s *step) send(from string, first, last int64) {
	var items []hop.Item
	for size := first; size <= last; size++ {
		items = append(items, hop.Item{Head: log.Head(head.Tree{N: size}), Done: func(_ receipt.Receipt, ok bool) {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.ended[size] = append(s.ended[size], ok)
		}})
	}
	go func() { _ = s.senders[from].Send(s.t.Context(), "auditor-0", nil, items) }()
	time.Sleep(100 * time.Millisecond)
}

func (s *step) expect(size int64, want ...bool) {
	s.t.Helper()
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Equal(s.ended[size], want) {
		s.t.Errorf("head %d ended as %v, want %v", size, s.ended[size], want)
	}
}

func finish(job *hop.Job) {
	job.Finish(receipt.Issue("auditor-0", hosttest.Key("auditor-0"), []receipt.Finding{{Head: receipt.SubjectOf(job.Head)}})[0])
}

func TestASlowHeadHoldsUpNoOtherAndEachEndsOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newStep(t, hop.Options{})
		s.send("relay-0", 1, 4)
		jobs := s.inbox.Take(4)
		finish(jobs[1])
		jobs[2].Drop()
		time.Sleep(100 * time.Millisecond)
		s.expect(1)
		s.expect(2, true)
		s.expect(3, false)
		time.Sleep(5 * time.Second)
		finish(jobs[0])
		time.Sleep(2 * hop.Patience)
		s.expect(1, true)
		s.expect(4, false)
	})
}

func TestAFloodDelaysNeitherAForkNorAnotherSender(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const fork, other = 9000, 9001
		s := newStep(t, hop.Options{Bytes: 256 << 10, Conflicts: func(_ head.LogID, tree head.Tree) bool { return tree.N == fork }})
		s.send("relay-0", 1, 1000)
		s.send("relay-1", other, other)
		s.send("relay-0", fork, fork)
		s.expect(1000, false)
		var order []int64
		for _, job := range s.inbox.Take(3) {
			order = append(order, job.Head.Size())
		}
		if !slices.Equal(order, []int64{fork, 1, other}) {
			t.Errorf("served %v", order)
		}
		time.Sleep(2 * hop.Patience)
	})
}

func TestAForgeryIsNeverAJobAndCutsItsSenderOff(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newStep(t, hop.Options{})
		part := hop.Part{Offers: []hop.Offer{{Head: log.SignAlmost(head.Tree{N: 5})}}}
		go func() { _, _ = hop.Submit.Call(t.Context(), s.envs["relay-0"].Net, "auditor-0", part) }()
		time.Sleep(100 * time.Millisecond)
		if jobs := s.inbox.Take(1); len(jobs) > 0 || !s.envs["auditor-0"].Bans.Banned("relay-0") {
			t.Errorf("%d jobs; forgers: %v", len(jobs), s.envs["auditor-0"].Bans.Forgers())
		}
		time.Sleep(time.Second)
	})
}

func TestHeadsEndWhenThePeerIsLost(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newStep(t, hop.Options{})
		s.send("relay-0", 1, 1)
		s.Crash("auditor-0")
		time.Sleep(hop.Patience)
		s.expect(1, false)
	})
}
