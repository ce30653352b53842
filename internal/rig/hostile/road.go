package hostile

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/rig/frames"
	"keelstone.example/treepollen/internal/rig/record"
	"keelstone.example/treepollen/internal/shared/flow"
	"keelstone.example/treepollen/internal/shared/flow/runner"
)

// onRoad has accept take the links on which peers offer heads.
func (r *Relay) onRoad(accept func(s *peer.Stream, honest peer.Accept) (peer.Receive, error)) {
	next := r.handler
	r.handler = peer.Funcs{Serve: next.ServePeer, Accept: func(s *peer.Stream) (peer.Receive, error) {
		if s.Name() != runner.StreamName {
			return next.AcceptStream(s)
		}
		return accept(s, next.AcceptStream)
	}}
}

// insteadOfRoad keeps those links from the honest relay.
func (r *Relay) insteadOfRoad(accept peer.Accept) {
	r.onRoad(func(s *peer.Stream, _ peer.Accept) (peer.Receive, error) { return accept(s) })
}

type edit = func(frames.Lane, *runner.Part)

// tamper changes the frames that come to the honest relay, and those that it sends back. Either edit may be nil.
func (r *Relay) tamper(edits func(from string) (coming, leaving edit)) {
	r.onRoad(func(s *peer.Stream, honest peer.Accept) (peer.Receive, error) {
		receive, err := honest(s)
		coming, leaving := edits(s.Peer())
		if leaving != nil {
			s.Filter(func(message []byte) []byte { return frames.Edit(message, leaving) })
		}
		if coming == nil {
			return receive, err
		}
		return func(message []byte) error { return receive(frames.Edit(message, coming)) }, err
	})
}

// swallowForks sends an honest head up in place of each fork, so that offers keep their numbers.
// It says nothing of that offer, which costs the peer the most time.
func (r *Relay) swallowForks() {
	type place struct {
		frames.Lane
		offer uint64
	}
	r.tamper(func(string) (coming, leaving edit) {
		var swallowed sync.Map
		offered := map[frames.Lane]uint64{}
		coming = func(lane frames.Lane, p *runner.Part) {
			for _, offer := range p.Offers {
				if log := r.forkedLog(offer.Head); log != nil {
					r.noteSwallowed(offer.Head)
					offer.Head = log.HeadAt(log.Config().Epoch).Note
					swallowed.Store(place{lane, offered[lane]}, nil)
				}
				offered[lane]++
			}
		}
		return coming, func(lane frames.Lane, p *runner.Part) {
			p.Results = slices.DeleteFunc(p.Results, func(result flow.Result) bool {
				_, was := swallowed.Load(place{lane, result.Offer})
				return was
			})
		}
	})
}

func (r *Relay) noteSwallowed(note []byte) {
	const most = 10_000 // A flood of forgeries looks like forks.
	if r.record != nil && r.swallowed.Add(1) <= most {
		r.record.Step(record.Step{Head: record.RefOf(note), Node: r.env.Self, What: record.Swallowed, At: time.Now()})
	}
}

// longestFrameStall is short of the silence at which a peer would give the link up.
const longestFrameStall = 6 * time.Second

func (r *Relay) stallFrames() {
	r.onRoad(func(s *peer.Stream, honest peer.Accept) (peer.Receive, error) {
		receive, err := honest(s)
		if err != nil {
			return nil, err
		}
		s.Filter(func(message []byte) []byte {
			clock.Sleep(s.Context(), rand.N(longestFrameStall))
			return message
		})
		// Heads wait on their way up as long as calls do.
		earlier := make(chan struct{})
		close(earlier)
		return func(message []byte) error {
			before, taken := earlier, make(chan struct{})
			earlier, message = taken, slices.Clone(message)
			go func() {
				defer close(taken)
				awake := stallAWhile(s.Context())
				if <-before; awake && receive(message) != nil {
					s.Close(nil)
				}
			}()
			return nil
		}, nil
	})
}

// grantFalseCredits draws what heads it can with endless credit, and swallows them.
func (r *Relay) grantFalseCredits() { r.insteadOfRoad(frames.Taking(frames.Endless, nil)) }

// withholdCredits keeps its links open, and after one head lets the others wait for ever.
func (r *Relay) withholdCredits() { r.insteadOfRoad(frames.Taking(1, nil)) }

const (
	// A hoarder earns credit with so many heads at most, for so long, and then sits on it.
	hoardHeads          = 512
	earnTime, hoardTime = 2 * time.Second, 8 * time.Second
)

// hoardCredits earns credit at its targets and auditors, leaves it unused, and then spends it all at once.
func (r *Relay) hoardCredits() {
	stock := sync.OnceValue(func() (notes [][]byte) {
		for range hoardHeads {
			if note, ok := r.replay(); ok {
				notes = append(notes, note)
			}
		}
		return notes
	})
	for _, name := range r.shareLinks(slices.Concat(r.config.Targets, r.auditors())) {
		r.jobs = append(r.jobs, func(ctx context.Context) {
			for wait := time.Until(r.config.From); clock.Sleep(ctx, wait); wait = hoardTime {
				earning, stop := context.WithTimeout(ctx, earnTime)
				_ = r.offerer.Send(earning, name, stock()...) // Any part of them earns credit.
				stop()
			}
		})
	}
}

// shareLinks returns the peers that it is given. A node has one link to each, so what the honest
// relay offers them then goes through the same Offerer as the floods.
func (r *Relay) shareLinks(peers []string) []string {
	r.shared = append(r.shared, peers...)
	return peers
}

// sharing is the honest relay's network.
type sharing struct {
	peer.Network
	relay *Relay
}

func (n sharing) Open(ctx context.Context, to, name string, accept peer.Accept) (*peer.Stream, error) {
	r := n.relay
	if name != runner.StreamName || !slices.Contains(r.shared, to) {
		return n.Network.Open(ctx, to, name, accept)
	}
	life, hangUp := context.WithCancelCause(ctx)
	end := func(node string) peer.PipeEnd {
		return peer.PipeEnd{Node: node, Context: life, HangUp: hangUp, Carry: func(_ []byte, arrive func()) { arrive() }}
	}
	passOn := frames.Taking(frames.Endless, func(lane frames.Lane, offer *runner.Offer, answer func([]byte)) {
		r.offerer.Offer(to, lane, frames.Item{Offer: offer, Done: answer})
	})
	return peer.Pipe(end(r.env.Self), end(to), peer.Funcs{Accept: passOn}, name, accept)
}
