package runner

import (
	"context"
	"maps"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/flow"
)

// linger lets results that come close together share a frame.
const linger = Beat / 8

// fewFrames are not worth waking another core.
const fewFrames = 8

// post is what the hops have to send at one time.
type post struct {
	frames map[*link]*Frame
	// toSources has the replies to the relay's own offers.
	toSources [roads]flow.Replies
}

// awaitBeat lets the links that have had no frame in this beat send what need not wait.
func (r *Runner) awaitBeat(ctx context.Context) bool {
	next := time.Now().Add(untilBeat())
	for clock.SleepOrWake(ctx, time.Until(next), r.hurried) && time.Until(next) > linger && clock.Sleep(ctx, linger) {
		r.send(r.betweenBeats(r.sign(false)))
	}
	return (time.Until(next) <= 0 || clock.Sleep(ctx, time.Until(next))) && ctx.Err() == nil
}

// betweenBeats sends no relay's heads, since the time of such a frame must not say when or whence they came.
// A busy carrier keeps ordinary results for the beat, so those of many homes share a frame.
func (r *Runner) betweenBeats(hasSigned bool) post {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := post{frames: map[*link]*Frame{}}
	for road := range roads {
		for stage := range stages {
			var up []flow.Offers[*Offer]
			if stage == Entry {
				up, _ = r.hops[road][stage].Send()
			}
			var down []flow.Replies
			if road == urgent || hasSigned || !r.traffic.isSteady() {
				down, _ = r.hops[road][stage].Reply()
			}
			r.address(&p, road, stage, up, down)
		}
	}
	return p
}

func (r *Runner) beat() {
	wave := clock.Now().Add(Beat).Truncate(time.Second * beatsPerWave / beatsPerSecond)
	r.sign(!wave.Equal(r.lastWave))
	r.lastWave = wave
	var offers [roads][]*Offer
	for road, s := range r.sources {
		offers[road] = s.beat()
	}
	r.send(r.beatHops(offers))
	for _, s := range r.sources {
		if s.flow.Len() > 0 {
			r.stirred.Raise()
		}
	}
}

// beatHops takes the relay's own offers.
func (r *Runner) beatHops(offers [roads][]*Offer) post {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := post{frames: map[*link]*Frame{}}
	for road, s := range r.sources {
		s.flow.Clear = !r.hops[road][own].HasQueues() && !r.hops[road][Carrier].HasQueues()
		first := r.hops[road][own]
		must.Do(first.Offered(r.env.Self, offers[road]))
		for job := first.Take(); job != nil; job = first.Take() {
			first.Forward(job)
		}
	}
	for _, l := range r.active {
		l.beginBeat()
	}
	for road := range roads {
		for stage := range stages {
			up, down, busy := r.hops[road][stage].Beat()
			if r.address(&p, road, stage, up, down); busy {
				r.stirred.Raise()
			}
		}
	}
	r.endBeatOfLinks(p.frames)
	return p
}

func (r *Runner) address(p *post, road int, stage Stage, up []flow.Offers[*Offer], down []flow.Replies) {
	frameTo := func(way flow.Way, name string) *Frame {
		l := r.links[way][name]
		if p.frames[l] == nil {
			p.frames[l] = &Frame{}
		}
		return p.frames[l]
	}
	for _, sent := range up {
		timeStays(stage, sent.Heads...)
		part := frameTo(flow.Up, sent.To).part(road, stage+1)
		if part.Offers = sent.Heads; stage == own {
			part.Need = r.sources[road].need
		}
	}
	for _, sent := range down {
		if stage == own {
			p.toSources[road] = sent
		} else {
			*frameTo(flow.Down, sent.To).part(road, stage) = Part{Results: sent.Results, Limit: sent.Limit}
		}
	}
}

// send comes to the receipts last, so that peers do not wait for this relay's own work.
func (r *Runner) send(p post) {
	links := slices.Collect(maps.Keys(p.frames))
	r.onAllCores(len(links), fewFrames, func(i int) {
		if l := links[i]; l.otherEnd != nil {
			must.Do(r.receive(l.otherEnd, p.frames[l]))
		} else {
			r.metrics.frames.Inc()
			l.send(peer.Encode(p.frames[l]))
		}
	})
	for road, s := range r.sources {
		if p.toSources[road].Limit > 0 {
			s.replied(p.toSources[road])
			r.stirred.Raise()
		}
	}
}
