package heartbeat

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
)

const (
	// A beat asks one neighbour beyond the margin, so that one liar does not take that away.
	spareAsked = 1
	// MostAsked bounds the live neighbours of a round.
	MostAsked = 16
	// mostVouching bounds the neighbours whose lists are remembered.
	mostVouching = 2 * MostAsked
	// Rounds beyond roundRate a second share their calls.
	roundRate = 50
	// A neighbour that takes lateAfter is still waited for, but the next one is asked too. Such a one, or one that fails, is passed by for downtime.
	lateAfter, downtime   = 400 * time.Millisecond, 30 * time.Second
	roundLimit, callLimit = 1500 * time.Millisecond, 3 * time.Second
	// widenedFor is how long rounds go on asking those that Widen has added.
	widenedFor = time.Minute
	// A neighbour that has more is called again at once for the length of a whole list, and then only once a beat.
	callsPerList = MaxKeys / keysPerAnswer
)

// A neighbour has one call at a time. It needs Heartbeat.mu.
type neighbour struct {
	name string
	// chosenFrom spares the door a look at the directory.
	chosenFrom *ring
	holding
	cursor  Cursor
	hasMore bool
	// wanted grows while its list comes quickly.
	wanted int
	// reading bounds the calls for the rest of its list, since a liar's has no end.
	reading *rate.Limiter
	// Its word is the answer to a question that was put at asked, in the round heard. Without conn it is void.
	asked time.Time
	heard uint64
	conn  *peer.Connection
	// tried is the last round in which a call began that has ended, and answeredIn the one in which its last answer came.
	tried, answeredIn uint64
	// picked is the last round that was only for it and a few others.
	picked uint64
	// calling is when the open call began, down when it last was late or failed, and moreAt when to fetch more of its list.
	calling, down, moreAt time.Time
}

// isFresh goes by both clocks: the process's own stands still while the machine sleeps, and the other can be set back.
func (n *neighbour) isFresh(now time.Time) bool {
	return now.Sub(n.asked) < wordLife && now.Round(0).Sub(n.asked) < wordLife
}

// rounds needs Heartbeat.mu.
type rounds struct {
	// latest is the number of the last round, chosenFor the last whose neighbours are chosen, and lacking the last that found too few copies.
	latest, chosenFor, lacking uint64
	// forAll is the last round that was for all who are asked.
	forAll uint64
	// ends is the end of the latest round, and wideUntil that of the last one for the door.
	ends, wideUntil time.Time
	extra           int
	extraSince      time.Time
	// advanced is closed and replaced whenever a round may have come to an end.
	advanced chan struct{}
}

// A Round is made of the calls to neighbours that begin after it.
type Round struct {
	of     *Heartbeat
	number uint64
	ends   time.Time
}

// Ask begins a round with enough neighbours for the margin. It does not block.
func (h *Heartbeat) Ask() Round { return h.begin(true, nil) }

// AskQuorum begins a round with no more neighbours than a head needs.
func (h *Heartbeat) AskQuorum() Round { return h.begin(false, nil) }

// AskFor begins a round for a hand-in's keys. If fresh words give each a quorum, it calls only those who gave them.
// Otherwise liars could withhold their word for one key, and see a question whenever that is handed in.
func (h *Heartbeat) AskFor(keys []Key) Round { return h.begin(true, keys) }

// Widen adds neighbours to the next rounds, for when the nearest lack a head.
func (h *Heartbeat) Widen(extra int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if extra >= h.extra || time.Since(h.extraSince) >= widenedFor {
		h.extra, h.extraSince = extra, time.Now()
	}
}

func (h *Heartbeat) begin(wide bool, keys []Key) Round {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.latest, h.ends = h.latest+1, time.Now().Add(roundLimit)
	if wide {
		h.wideUntil = h.ends
	}
	picked := h.freshQuorums(keys)
	if picked == 0 {
		h.forAll = h.latest
	}
	for _, n := range h.asked {
		if n.bit&picked != 0 {
			n.picked = h.latest
		}
	}
	h.due.Raise()
	return Round{h, h.latest, h.ends}
}

// freshQuorums gives the bits of the asked neighbours with a fresh word for any key, or zero if a key has too few. It needs h.mu.
func (h *Heartbeat) freshQuorums(keys []Key) (bits uint64) {
	r, now := h.ring(), time.Now()
	counts := func(n *neighbour) bool { return n.isFresh(now) && n.down.IsZero() && slices.Contains(h.asked, n) }
	for _, key := range keys {
		names := h.holdersOf(make([]string, 0, MostAsked), h.holders.byKey[key], r, counts)
		if !r.quorum.IsMetBy(names) {
			return 0
		}
		for _, name := range names {
			bits |= h.neighbours[name].bit
		}
	}
	return bits
}

// dueFor gives the last round for which a neighbour is to be called. It needs h.mu.
func (h *Heartbeat) dueFor(n *neighbour) uint64 { return max(h.forAll, n.picked) }

func (h *Heartbeat) callNeighbours(ctx context.Context) {
	var calls sync.WaitGroup
	defer must.Wait(&calls)
	for pace := rate.NewLimiter(roundRate, roundRate); pace.Wait(ctx) == nil; {
		round, next, pause := h.nextCalls()
		for _, n := range next {
			calls.Go(func() { h.call(ctx, n, round) })
		}
		h.due.Wait(ctx, pause)
	}
}

// nextCalls gives those to call now, and says when to look again.
func (h *Heartbeat) nextCalls() (round uint64, next []*neighbour, pause time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	now, pause := time.Now(), time.Hour
	add := func(n *neighbour) {
		if n.calling.IsZero() {
			n.calling, n.moreAt, next = now, time.Time{}, append(next, n)
		}
	}
	if now.Before(h.ends.Add(roundLimit)) {
		h.choose()
		for _, n := range h.asked {
			if n.tried < h.dueFor(n) {
				add(n)
			}
			if left := lateAfter - now.Sub(n.calling); left > 0 {
				pause = min(pause, left)
			}
		}
	}
	for _, n := range h.vouching {
		if n.moreAt.After(now) {
			pause = min(pause, n.moreAt.Sub(now))
		} else if !n.moreAt.IsZero() {
			add(n)
		}
	}
	return h.latest, next, pause
}

// choose walks the ring past those that are down, and falls back on them if the others are too few. It needs h.mu.
func (h *Heartbeat) choose() {
	r, now := h.ring(), time.Now()
	wanted, isWide := r.quorum.Total, now.Before(h.wideUntil)
	if now.Sub(h.extraSince) < widenedFor {
		wanted = min(wanted+h.extra, MostAsked)
	}
	if isWide {
		wanted = max(wanted, r.quorum.Total+margin+spareAsked)
	}
	var live, useful []string
	var down []*neighbour
	before := h.asked
	h.asked = make([]*neighbour, 0, len(before))
	for _, node := range r.after {
		if len(useful) == wanted || len(live) == MostAsked {
			break
		}
		n := h.neighbours[node.Name]
		if n == nil {
			n = &neighbour{name: node.Name, reading: rate.NewLimiter(rate.Every(Period), callsPerList)}
			h.neighbours[n.name] = n
		}
		n.chosenFrom = r
		if !n.calling.IsZero() && now.Sub(n.calling) >= lateAfter {
			n.down = now
		}
		if now.Sub(n.down) < downtime {
			down = append(down, n)
		} else if !r.quorum.CrowdsOut(n.name, useful, wanted) {
			live, h.asked = append(live, n.name), append(h.asked, n)
			if !isWide || !h.lags(n) {
				useful = append(useful, n.name)
			}
		}
	}
	if len(useful) < wanted || !r.quorum.IsMetBy(live) {
		h.asked = append(h.asked, down[:min(len(down), MostAsked)]...)
	}
	for _, n := range before {
		if n.heard < n.picked && !slices.Contains(live, n.name) { // Others must answer in its place.
			h.forAll = max(h.forAll, n.picked)
		}
	}
	h.chosenFor = h.latest
	h.advance()
}

// lags reports whether a neighbour's whole list is much shorter than this relay's, as with a new or small disk.
func (h *Heartbeat) lags(n *neighbour) bool {
	const slack = 16
	return n.bit != 0 && !n.hasMore && n.keys+slack < h.own.size()*7/8
}

// advance wakes those who wait. It needs h.mu.
func (h *Heartbeat) advance() {
	close(h.advanced)
	h.advanced = make(chan struct{})
}

func (h *Heartbeat) call(ctx context.Context, n *neighbour, round uint64) {
	h.mu.RLock()
	q, asked := Question{Known: n.cursor, Load: h.Load(), Wanted: n.wanted}, n.calling
	h.mu.RUnlock()
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	a, conn, err := Beat.CallOver(ctx, h.env.Net, n.name, q)

	h.mu.Lock()
	defer h.mu.Unlock()
	before := n.keys
	n.calling, n.tried = time.Time{}, round
	if err != nil || !h.take(n, q, a) {
		n.conn, n.down, n.hasMore, n.wanted = nil, time.Now(), false, 0
		h.choose()
		h.due.Raise()
		return
	}
	n.asked, n.heard, n.conn, n.answeredIn, n.down = asked, round, conn, h.latest, time.Time{}
	n.hasMore = a.More && (a.Reset || n.keys > before) && n.reading.Allow()
	switch took := time.Since(asked); {
	case !n.hasMore:
		n.wanted = 0
	case took < lateAfter/2:
		n.wanted, n.moreAt = 2*q.mostKeys(), time.Now()
	default: // Resting as long as the call took leaves half of a slow link free.
		n.wanted, n.moreAt = q.mostKeys()/2, time.Now().Add(took)
	}
	if round < h.dueFor(n) || n.hasMore {
		h.due.Raise()
	}
	h.advance()
	h.heard.Raise()
}

// take reports whether an answer is within its bounds, and has been applied. It needs h.mu.
func (h *Heartbeat) take(n *neighbour, q Question, a Answer) bool {
	isForgotten := n.cursor != q.Known && !a.Reset
	if isForgotten || len(a.Vouched) > q.mostKeys() || len(a.Withdrawn) > maxWithdrawn || !h.holders.take(&n.holding, a) {
		h.forget(n)
		return false
	}
	n.cursor = a.Next
	if !slices.Contains(h.vouching, n) {
		if len(h.vouching) == mostVouching {
			h.forget(slices.MinFunc(h.vouching, func(a, b *neighbour) int { return cmp.Compare(a.heard, b.heard) }))
		}
		h.vouching = append(h.vouching, n)
	}
	return true
}

// forget drops a neighbour's list. It needs h.mu.
func (h *Heartbeat) forget(n *neighbour) {
	h.holders.release(&n.holding)
	n.cursor, n.conn, n.hasMore = Cursor{}, nil, false
	h.vouching = slices.DeleteFunc(h.vouching, func(other *neighbour) bool { return other == n })
}
