package relay

import (
	"math"
	"net/netip"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keelstone.example/treepollen/internal/machine/fair"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/visitor"
	"keelstone.example/treepollen/internal/relay/backlog"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/relay/mix"
)

const (
	// A relay acknowledges acknowledgedWork of its road's time. If the pace halves, that is still out within ten minutes.
	acknowledgedWork = 3 * time.Minute
	// It promises nothing that would keep its oldest head, or the new one, in line for longestWait with a crowd and a road.
	longestWait = 6 * time.Minute
	// Within that, a longer backlog, as after an outage, still lets in one part in trickleShare of the pace.
	trickleShare = 3
	// However slow the road has been, there is room for leastRoom heads, which fits the largest hand-in.
	leastRoom = 600
	// Those of an outage, or without a crowd, are taken to leave at leastPace a second.
	leastPace = 20
	// A client that has lately added fewHeads more than others brings bulk.
	fewHeads = 64
	// Heads that got "retry" unread are read only as the road takes them, spooledWork ahead. That outlasts a trip, so an idle road's pace can rise.
	spooledWork = 10 * time.Second
	// The spool has one part in spoolShare of the disk budget.
	spoolShare = 4
)

// acknowledges reports whether the road has room for a client's heads. It sees no head, so it shows nothing of one.
// A head that conflicts with the mirror needs no room.
func acknowledges(load mix.Load, isBulk bool) bool {
	return isInTime(load, isBulk) && (load.Outage || fits(load.Waiting, load.WaitingBulk, load.Pace*acknowledgedWork.Seconds(), isBulk))
}

// trickles reports whether a client's heads may be among the few that a longer backlog lets in.
func trickles(load mix.Load, isBulk bool) bool {
	return !isBulk && isInTime(load, false) && float64(load.Waiting) < load.Pace*longestWait.Seconds()
}

func isInTime(load mix.Load, isBulk bool) bool {
	return fits(load.Waiting+load.Uncrowded, 0, max(load.Pace, leastPace)*(longestWait-load.Oldest).Seconds(), isBulk)
}

// fits reports whether a client may add to so many heads, of which some are bulk.
func fits(heads, bulk int, room float64, isBulk bool) bool {
	limit := max(int(room), leastRoom)
	if isBulk {
		return heads < limit/2
	}
	// Clients take turns, so bulk hardly holds this one up.
	return heads-bulk < limit
}

// retryAfter is a third of the backlog's time, in half minutes. Finer steps could show when one head leaves.
func retryAfter(load mix.Load) time.Duration {
	const longest = 2 * time.Minute
	work := time.Duration(float64(load.Waiting) / max(load.Pace, 1) * float64(time.Second))
	return min(max((work/3).Round(time.Minute/2), time.Second), longest)
}

// Takes implements intake.Backend.
func (r *Relay) Takes(client netip.Addr) bool { return r.takes(0, r.isBulk(client, 0)) }

// Keeps implements intake.Backend.
func (r *Relay) Keeps() (ofClients, ofFlooders bool) {
	load := r.load()
	most := max(int(load.Pace*spooledWork.Seconds()), fewHeads)
	ofClients = r.mix.HasFewSpares(most)
	return ofClients, ofClients && load.SpareBulk < most
}

// Spool implements intake.Backend.
func (r *Relay) Spool() intake.Spool { return r.spool }

func newSpool(env host.Env) *backlog.Spool {
	s := backlog.NewSpool(env.Store, kv.Key(kv.SpaceMix, []byte("unread")), env.MemoryFor(host.Unread)/2, int(min(env.Budget()/spoolShare, math.MaxInt)), env.Key, env.OldKey)
	promauto.With(env.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Namespace: "treepollen", Subsystem: "mix", Name: "spool_bytes", Help: "Bytes of heads that got retry unread, and wait for room on the road.",
	}, func() float64 { return float64(s.Bytes()) })
	return s
}

// RetryAfter implements intake.Backend.
func (r *Relay) RetryAfter() time.Duration { return retryAfter(r.load()) }

// takes decides whether so many heads may be acknowledged, and charges them to the trickle if they need it.
func (r *Relay) takes(heads int, isBulk bool) bool {
	load := r.load()
	if acknowledges(load, isBulk) {
		return true
	}
	now, due := time.Now(), r.trickleDue.Load()
	if !trickles(load, isBulk) || due != nil && !now.After(*due) {
		return false
	}
	if heads > 0 {
		r.trickleDue.Store(new(now.Add(time.Duration(float64(trickleShare*heads) / max(load.Pace, 1) * float64(time.Second)))))
	}
	return true
}

// isBulk counts the heads that a client adds, and reports whether it had many before. Heads without a client are no bulk.
func (r *Relay) isBulk(client netip.Addr, heads int) bool {
	return client.IsValid() && r.clients.add(visitor.Of(client), heads)
}

// A tally counts the heads that each client has lately added.
type tally struct{ *fair.Tally[visitor.ID] }

func newTally() *tally { return &tally{fair.NewTally[visitor.ID]()} }

// add reports whether the client had many heads before these.
func (t *tally) add(client visitor.ID, heads int) (isBulk bool) {
	return t.Add(client, heads) > fewHeads
}
