package runner

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/flow"
)

const (
	redialPause = time.Second
	failureLife = 5 * time.Second
	idleLife    = time.Hour
	// partBytes is each hop's room in a frame, so that none crowds out another.
	partBytes = peer.MaxMessage / 4
	// A link's first frame of heads ends once it has firstFrame bytes. The room doubles while full frames
	// leave at once, and halves for each slowBeats that one takes. So a slow link is never taken for a silent one.
	firstFrame, slowBeats = 64 << 10, 6
	// itemBytes is more than the encoding adds to an offer, a result or a part.
	itemBytes = 128
)

var (
	errStopped    = errors.New("the node is stopping")
	errNotAllowed = errors.New("this node takes no heads from the caller")
	errIdle       = errors.New("the link is idle")
	errOutdated   = errors.New("the link has changed")
)

// link is this node's end of a stream.
type link struct {
	name string
	// way is the way that this end sends.
	way flow.Way
	// stream is nil until it is open. A node's link to itself has otherEnd instead.
	stream   *peer.Stream
	otherEnd *link
	// open and used are by this node's hops. used counts the bytes of this beat's frame.
	open    [roads][stages]bool
	used    [roads][stages]int
	usedAll int
	// room is the bytes after which a frame ends, and unsent the beats for which the last has been leaving.
	room, unsent int
	// hadFrame is set once this beat's frame has gone. Only the goroutine that beats uses it.
	hadFrame bool
	// grantedSince is when the peer first gave credit, and wantedAt when it was last drawn.
	grantedSince, wantedAt time.Time
	// probed is set while the peer is owed a frame.
	probed bool
	// owed is set while the peer owes results or credit, and unheard counts the beats of its silence.
	owed, active bool
	unheard      int
}

func (r *Runner) activate(l *link) *link {
	if !l.active {
		l.active, r.active = true, append(r.active, l)
	}
	return l
}

func (l *link) fits(road int, stage Stage, bytes int) bool {
	if l.otherEnd != nil {
		return true
	}
	bytes += itemBytes
	if l.hadFrame || !l.stream.Ready() || l.usedAll >= l.room ||
		l.used[road][stage] >= partBytes || l.usedAll+bytes > peer.MaxMessage {
		return false
	}
	l.used[road][stage] += bytes
	l.usedAll += bytes
	return true
}

func (l *link) send(frame []byte) {
	if l.hadFrame = true; l.way == flow.Up {
		l.stream.Send(frame)
	} else {
		l.stream.Reply(frame)
	}
}

func (l *link) beginBeat() {
	if l.unsent++; l.stream == nil || l.stream.Ready() {
		if l.unsent = 0; l.usedAll >= l.room {
			l.room *= 2
		}
	} else if l.unsent%slowBeats == 0 {
		l.room = min(l.room, partBytes/2)/2 + 1
	}
	l.used, l.usedAll, l.hadFrame = [roads][stages]int{}, 0, false
}

// peerStages yields each road's stages that take heads from peers.
func peerStages(yield func(int, Stage) bool) {
	for road := range roads {
		for stage := Carrier; stage < stages; stage++ {
			if !yield(road, stage) {
				return
			}
		}
	}
}

func (r *Runner) hopsOf(l *link) iter.Seq[*flow.Hop[*Offer]] {
	return func(yield func(*flow.Hop[*Offer]) bool) {
		for road := range roads {
			for stage, open := range l.open[road] {
				if open && !yield(r.hops[road][stage]) {
					return
				}
			}
		}
	}
}

func (r *Runner) linkToSelf() {
	up, down := &link{name: r.env.Self, way: flow.Up, room: peer.MaxMessage}, r.addSender(r.env.Self, r.allowed(r.env.Self))
	r.links[flow.Up][up.name], up.otherEnd, down.otherEnd = up, down, up
}

func (r *Runner) allowed(from string) (at [roads][stages]bool) {
	for road, stage := range peerStages {
		at[road][stage] = from == r.env.Self || r.options.Allow(stage, from)
	}
	return at
}

func (r *Runner) addSender(name string, at [roads][stages]bool) *link {
	if old := r.links[flow.Down][name]; old != nil {
		r.close(old, errOutdated)
	}
	l := &link{name: name, way: flow.Down, open: at, room: peer.MaxMessage}
	r.links[flow.Down][name] = l
	for hop := range r.hopsOf(l) {
		hop.OpenFrom(name)
	}
	return l
}

func (r *Runner) accept(s *peer.Stream) (receive peer.Receive, err error) {
	r.locked(func() {
		switch at := r.allowed(s.Peer()); {
		case r.ctx != nil && r.ctx.Err() != nil:
			err = errStopped
		case s.Peer() == r.env.Self || at == [roads][stages]bool{}:
			err = errNotAllowed
		default:
			receive = r.attach(r.addSender(s.Peer(), at), s)
		}
	})
	return receive, err
}

func (r *Runner) attach(l *link, s *peer.Stream) peer.Receive {
	r.activate(l).stream = s
	context.AfterFunc(s.Context(), func() { r.locked(func() { r.close(l, context.Cause(s.Context())) }) })
	return peer.Decoding(func(f *Frame) error { return r.receive(l, f) })
}

// Reaches connects to a peer, and reports whether a head should wait for it: for a first connection,
// so that a quick peer gains nothing, but not for a peer that has lately failed. Only Route may call it.
func (r *Runner) Reaches(name string) bool {
	l := r.links[flow.Up][name]
	if l == nil {
		since := time.Since(r.failedAt[name])
		if since < redialPause {
			return false
		}
		if since >= failureLife {
			delete(r.failedAt, name)
		}
		l = &link{name: name, way: flow.Up, room: firstFrame}
		r.dial(l)
	}
	l.wantedAt = time.Now()
	_, failed := r.failedAt[name]
	return !failed && !l.isMute()
}

// IsOpen is Reaches, but false until the peer has given credit.
func (r *Runner) IsOpen(name string) bool {
	return r.Reaches(name) && !r.links[flow.Up][name].grantedSince.IsZero()
}

// IsSteady is IsOpen, but false until the peer has answered for so long that others have been tried again too.
func (r *Runner) IsSteady(name string) bool {
	return r.IsOpen(name) && time.Since(r.links[flow.Up][name].grantedSince) >= 2*redialPause
}

// CloseIdle ends the streams that no head has long drawn.
func (r *Runner) CloseIdle() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, l := range r.links[flow.Up] {
		if l.stream != nil && time.Since(l.wantedAt) > idleLife {
			r.close(l, errIdle)
			r.stirred.Raise()
		}
	}
}

// Probe sends a peer a frame with no head. Answers then says what came of it.
func (r *Runner) Probe(name string) {
	r.locked(func() {
		if r.ctx == nil || r.ctx.Err() != nil {
			return
		}
		if r.Reaches(name) {
			r.activate(r.links[flow.Up][name]).probed = true
		}
	})
}

// Answers reports whether a stream to a peer is open, and has had credit.
func (r *Runner) Answers(name string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	l := r.links[flow.Up][name]
	return l != nil && !l.grantedSince.IsZero()
}

func (r *Runner) dial(l *link) {
	r.links[flow.Up][l.name] = l
	r.dialing.Go(func() {
		_, err := r.env.Net.Open(r.ctx, l.name, StreamName, func(s *peer.Stream) (receive peer.Receive, _ error) {
			r.locked(func() { receive = r.attach(l, s) })
			return receive, nil
		})
		if err != nil {
			r.locked(func() { r.close(l, err) })
		}
	})
}

func (r *Runner) openTo(l *link, road int, stage Stage) {
	if !l.open[road][stage] {
		r.activate(l).open[road][stage] = true
		r.hops[road][stage].OpenTo(l.name)
	}
}

func (r *Runner) close(l *link, cause error) {
	if r.links[l.way][l.name] != l {
		return
	}
	r.env.Log.Debug("a link of the road has ended", "peer", l.name, "err", cause)
	delete(r.links[l.way], l.name)
	closeAt := (*flow.Hop[*Offer]).CloseFrom
	if l.way == flow.Up {
		closeAt, r.failedAt[l.name] = (*flow.Hop[*Offer]).CloseTo, time.Now()
	}
	for hop := range r.hopsOf(l) {
		closeAt(hop, l.name)
	}
	if l.stream != nil {
		l.stream.Close(cause)
	}
}

func (r *Runner) receive(l *link, f *Frame) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.links[l.way][l.name] != l {
		return errOutdated
	}
	r.stir()
	l.unheard = 0
	for road, stage := range peerStages {
		switch p := f.part(road, stage); {
		case slices.ContainsFunc(p.Results, isOversize):
			return peer.ErrMalformed
		case l.way == flow.Up && p.Limit > 0:
			l.grantedSince = cmp.Or(l.grantedSince, time.Now())
			delete(r.failedAt, l.name)
			r.openTo(l, road, stage-1)
			r.hops[road][stage-1].Replied(l.name, flow.Replies{Results: p.Results, Limit: p.Limit})
			if road == urgent {
				r.hurried.Raise()
			}
			if r.options.Ended != nil {
				r.tellEnds(l.name, p.Results)
			}
		case slices.Contains(p.Offers, nil):
			return peer.ErrMalformed
		case l.way == flow.Down && len(p.Offers) > 0:
			if stage == Carrier && road == ordinary {
				r.hops[road][stage].Needs(l.name, p.Need)
			}
			stamp(p.Offers)
			if err := r.hops[road][stage].Offered(l.name, p.Offers); err != nil {
				return err
			}
			r.traffic.noteFrame(len(p.Offers))
			r.arrived.Raise()
		}
	}
	return nil
}

// isOversize is true of no honest result. One that fitted no frame would hold up all behind it.
func isOversize(result flow.Result) bool { return len(result.Receipt) > leastBytes/2 }

func (r *Runner) tellEnds(by string, results []flow.Result) {
	for _, result := range results {
		if !result.Interim {
			r.options.Ended(by, result.Receipt != nil)
		}
	}
}

func (r *Runner) endBeatOfLinks(frames map[*link]*Frame) {
	r.active = slices.DeleteFunc(r.active, func(l *link) bool {
		if r.links[l.way][l.name] != l {
			return true
		}
		if l.probed && l.stream != nil {
			if l.probed = false; frames[l] == nil && l.stream.Ready() {
				frames[l] = &Frame{}
			}
		}
		if frames[l] != nil {
			l.unheard = max(l.unheard, 0)
		}
		owed := r.listen(l)
		if owed && l.unheard > 0 && l.unheard <= muteAfter {
			r.stirred.Raise()
		}
		l.active = owed || frames[l] != nil || l.usedAll > 0 || l.unsent > 0
		return !l.active
	})
}

// followDirectory ends the streams of senders whose stages have changed. They open new ones.
func (r *Runner) followDirectory(ctx context.Context) {
	for {
		changed := r.env.Directory.Changed()
		r.locked(func() {
			for name, l := range r.links[flow.Down] {
				if l.open != r.allowed(name) {
					r.close(l, errOutdated)
				}
			}
		})
		if !await(ctx, changed) {
			return
		}
	}
}
