package mix

import (
	"crypto/sha256"
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
)

// testLog signs heads of any size.
type testLog struct {
	signer *headtest.Signer
	logs   *head.Logs
}

func newTestLog(t testing.TB) testLog {
	t.Helper()
	signer := headtest.NewSigner("mix.example/log")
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

func address(n int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, byte(n >> 16), byte(n >> 8), byte(n)})
}

const oldPerHour = 64

// ring is a network of cores in which a message takes one step, and a published
// head is done everywhere at once.
type ring struct {
	log       testLog
	names     []string
	views     []View
	cores     []*Core
	drops     map[int]bool // relays that take messages and do nothing
	quota     int          // publications that are left out before one is made
	left      map[head.ID]bool
	published map[head.ID][]int
	referrers map[string][]int // by checkpoint
	forgers   []string
}

func newRing(t testing.TB, relays, carriers, senders int) *ring {
	t.Helper()
	r := &ring{log: newTestLog(t), drops: map[int]bool{}, left: map[head.ID]bool{}, published: map[head.ID][]int{}, referrers: map[string][]int{}}
	for i := range relays {
		r.names = append(r.names, fmt.Sprint("relay-", i))
	}
	for i := range relays {
		view := View{
			Others: slices.Concat(r.names[i+1:], r.names[:i]), Carriers: carriers, Senders: senders,
			MaxRound: StepsPerTick, OldPerHour: oldPerHour, Open: r.log.logs.Open,
		}
		r.views = append(r.views, view)
		r.cores = append(r.cores, NewCore(view, Hooks{
			Public: r.out, Done: r.out,
			Accept:  func(string, head.Head) bool { return true },
			Publish: func(batch Batch) { r.publish(i, batch) },
		}, [32]byte{byte(i)}))
	}
	return r
}

func (r *ring) out(h head.Head) bool { return len(r.published[h.ID()]) > 0 }

func (r *ring) publish(relay int, batch Batch) {
	for _, h := range batch.Heads() {
		r.left[h.ID()] = true
		if r.quota--; r.quota < 0 {
			r.published[h.ID()] = append(r.published[h.ID()], relay)
		}
	}
}

// visit brings the clients numbered from first, with settled heads only.
func (r *ring) visit(relay, first, clients int) {
	for n := range clients {
		r.cores[relay].HandIn(address(first+n), nil, 1)
	}
}

func (r *ring) handIn(relay, client int, size int64) head.Head {
	h := r.log.head(size)
	r.cores[relay].HandIn(address(client), []head.Head{h}, 0)
	return h
}

func (r *ring) ticks(n int) {
	for range n * StepsPerTick {
		r.step()
	}
}

func (r *ring) step() {
	outputs := make([]Output, len(r.cores))
	for i, core := range r.cores {
		if !r.drops[i] {
			outputs[i] = core.Step()
		}
	}
	for from, out := range outputs {
		r.forgers = append(r.forgers, out.Forgers...)
		for _, raw := range out.Referral.Heads {
			r.referrers[string(raw)] = append(r.referrers[string(raw)], from)
		}
		for _, m := range out.Messages {
			for _, raw := range slices.Concat(m.Part.Heads, m.Part.Stuck) {
				if h, err := r.log.logs.Open(raw); err == nil {
					r.left[h.ID()] = true
				}
			}
			_ = r.cores[slices.Index(r.names, m.To)].Receive(r.names[from], m.Dealt, m.Part)
		}
	}
}

func (r *ring) wantHeld(t *testing.T, h head.Head) {
	t.Helper()
	r.ticks(30)
	if r.left[h.ID()] {
		t.Fatal("the head left its relay without a crowd")
	}
}

func (r *ring) wantOut(t *testing.T, ticks int, heads ...head.Head) {
	t.Helper()
	r.ticks(ticks)
	for _, h := range heads {
		if !r.out(h) {
			t.Fatalf("the head of size %d is not out after %d ticks", h.Size(), ticks)
		}
	}
}
