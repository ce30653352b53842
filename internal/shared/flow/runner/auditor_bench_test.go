package runner

import (
	"fmt"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/mirror"
	"keelstone.example/treepollen/internal/shared/receipt"
)

// BenchmarkKnownHeads has relays use all their credit at one auditor, which has verified each head before and
// needs no time to judge it. The relays' ends of the TLS streams share its cores. Use -benchtime 1x and GOMAXPROCS.
func BenchmarkKnownHeads(b *testing.B) {
	const perFrame, length = 400, 5 * time.Second
	relays := 16 * runtime.GOMAXPROCS(0)
	envs, bridge := onLoopback(b, relays), &mirror.Bridge{Proof: make(head.Proof, 24)}
	untilTheEnd(b, New(envs["auditor-0"], Options{
		Memory: 4 << 30, Route: func(Stage, head.Head, Try) string { return "auditor-0" }, Advance: 1 << 16,
		Allow: func(Stage, string) bool { return true }, Conflicts: func(head.Head) bool { return false },
		Judge: func(job *Job) { job.Finish(receipt.Finding{Bridge: bridge}) },
	}).Run)
	var f Frame
	for i := range perFrame {
		f.Ordinary.Entry.Offers = append(f.Ordinary.Entry.Offers, &Offer{Head: variantOf(1, i).Bytes()})
	}
	var receipts atomic.Int64
	for i := range relays {
		must.Get(envs[fmt.Sprint("relay-", i)].Net.Open(b.Context(), "auditor-0", StreamName, repeating(peer.Encode(f), perFrame, &receipts)))
	}
	time.Sleep(length)
	for b.Loop() {
		before := receipts.Load()
		time.Sleep(length)
		b.ReportMetric(float64(receipts.Load()-before)/b.Elapsed().Seconds(), "heads/s")
	}
}

// repeating sends a frame whenever it has the credit, and few are unanswered.
func repeating(frame []byte, offers uint64, receipts *atomic.Int64) peer.Accept {
	const framesOut = 8
	return func(s *peer.Stream) (peer.Receive, error) {
		var limit, answered atomic.Uint64
		go func() {
			for sent := uint64(0); s.Context().Err() == nil; time.Sleep(untilBeat()) {
				if sent+offers <= min(limit.Load(), answered.Load()+framesOut*offers) && s.Ready() {
					s.Send(frame)
					sent += offers
				}
			}
		}()
		return peer.Decoding(func(f *Frame) error {
			limit.Store(max(limit.Load(), f.Ordinary.Entry.Limit))
			for _, result := range f.Ordinary.Entry.Results {
				if !result.Interim {
					answered.Add(1)
					receipts.Add(int64(min(len(result.Receipt), 1)))
				}
			}
			return nil
		}), nil
	}
}
