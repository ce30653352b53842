// Package frames speaks the road's frames without its rules, for liars and for tests.
package frames

import (
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/flow"
	"keelstone.example/treepollen/internal/shared/flow/runner"
)

// pause lets the offers or results that come together share a frame.
const pause = 10 * time.Millisecond

// maxItems bounds a lane's offers or results in one frame.
const maxItems = 256

// Lane is a part of a frame. Each has its own credit, and numbers its own offers.
type Lane struct {
	Urgent bool
	At     runner.Stage
}

// Each visits every lane of a frame.
func Each(f *runner.Frame, visit func(Lane, *runner.Part)) {
	f.Each(func(urgent bool, at runner.Stage, p *runner.Part) { visit(Lane{urgent, at}, p) })
}

// Edit returns an encoded frame as change leaves it. A malformed one stays as it is.
func Edit(message []byte, change func(Lane, *runner.Part)) []byte {
	f, err := peer.Decode[runner.Frame](message)
	if err != nil {
		return message
	}
	Each(&f, change)
	return peer.Encode(&f)
}

// pump sends what fill puts into a frame, after each stir, until the stream ends. fill says whether it put anything.
func pump(s *peer.Stream, stirred clock.Signal, mu *sync.Mutex, fill func(Lane, *runner.Part) bool) {
	for stirred.Wait(s.Context(), time.Hour) && clock.Sleep(s.Context(), pause) {
		if !s.Ready() {
			stirred.Raise()
			continue
		}
		var f runner.Frame
		filled := false
		mu.Lock()
		Each(&f, func(lane Lane, p *runner.Part) { filled = fill(lane, p) || filled })
		mu.Unlock()
		if filled {
			s.Send(peer.Encode(&f))
			stirred.Raise()
		}
	}
}

// Endless is more credit than any sender can spend.
const Endless = 1 << 60

// Taking is the receiving end of a link. It grants so much credit in each lane, once. take may
// answer an offer later, or never. A nil take swallows all.
func Taking(credit uint64, take func(lane Lane, offer *runner.Offer, answer func(receipt []byte))) peer.Accept {
	return func(s *peer.Stream) (peer.Receive, error) {
		var mu sync.Mutex
		stirred, results := clock.NewSignal(), map[Lane][]flow.Result{}
		offered, granted := map[Lane]uint64{}, map[Lane]bool{}
		stirred.Raise()
		go pump(s, stirred, &mu, func(lane Lane, p *runner.Part) bool {
			if granted[lane] && len(results[lane]) == 0 {
				return false
			}
			n := min(len(results[lane]), maxItems)
			p.Limit, p.Results, results[lane], granted[lane] = credit, results[lane][:n], results[lane][n:], true
			return true
		})
		return peer.Decoding(func(f *runner.Frame) error {
			Each(f, func(lane Lane, p *runner.Part) {
				for _, offer := range p.Offers {
					number := offered[lane]
					if offered[lane]++; take == nil {
						continue
					}
					take(lane, offer, func(receipt []byte) {
						mu.Lock()
						defer mu.Unlock()
						results[lane] = append(results[lane], flow.Result{Offer: number, Receipt: receipt})
						stirred.Raise()
					})
				}
			})
			return nil
		}), nil
	}
}
