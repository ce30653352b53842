package runner

import (
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/flow"
)

// beat sends before it checks receipts, so that peers do not wait for this relay's own work.
func (r *Runner) beat() {
	r.reassure()
	var offers [roads][]*Offer
	for road, s := range r.sources {
		offers[road] = s.beat()
	}
	frames, replies := r.beatHops(offers)
	for l, f := range frames {
		if l.otherEnd != nil {
			must.Do(r.receive(l.otherEnd, f))
		} else {
			r.metrics.frames.Inc()
			l.stream.Send(peer.Encode(f))
		}
	}
	for road, s := range r.sources {
		if s.replied(replies[road]); s.flow.Len() > 0 || replies[road].Limit > 0 {
			r.stirred.Raise()
		}
	}
}

// beatHops takes the relay's own offers, and returns the replies to such.
func (r *Runner) beatHops(offers [roads][]*Offer) (frames map[*link]*Frame, replies [roads]flow.Replies) {
	r.mu.Lock()
	defer r.mu.Unlock()
	frames = map[*link]*Frame{}
	frameTo := func(way flow.Way, name string) *Frame {
		l := r.links[way][name]
		if frames[l] == nil {
			frames[l] = &Frame{}
		}
		return frames[l]
	}
	for road := range r.sources {
		first := r.hops[road][own]
		must.Do(first.Offered(r.env.Self, offers[road]))
		for job := first.Take(); job != nil; job = first.Take() {
			first.Forward(job)
		}
	}
	for road := range roads {
		for stage := range stages {
			up, down, busy := r.hops[road][stage].Beat()
			if busy {
				r.stirred.Raise()
			}
			for _, sent := range up {
				frameTo(flow.Up, sent.To).part(road, stage+1).Offers = sent.Heads
			}
			for _, sent := range down {
				if stage == own {
					replies[road] = sent
				} else {
					*frameTo(flow.Down, sent.To).part(road, stage) = Part{Results: sent.Results, Limit: sent.Limit}
				}
			}
		}
	}
	r.endBeatOfLinks(frames)
	return frames, replies
}
