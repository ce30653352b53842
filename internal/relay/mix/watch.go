package mix

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/hop"
	"keelstone.example/treepollen/internal/shared/receipt"
)

// Anyone may ask whether a relay's heads are stuck, so the answer must not show that a head is
// pending there. It goes by the crowds, by the heads that the relay hands to auditors for all
// relays alike, and by a backlog that a whole crowd shares.

const (
	watchPause = 10 * time.Second
	// maxQuiet holds however slow the tick is: the ten minutes do not grow with it.
	maxQuiet = 8 * time.Minute
)

// waits is what a restart must not hide.
type waits struct {
	ForCrowd    time.Duration
	ForReceipts bool
}

type watch struct {
	// earlier is how the last run ended.
	earlier waits

	mu    sync.Mutex
	stuck api.Stuck
	// overdue is set if any head at all has long had no receipt.
	overdue bool
	// firstMiss and lastMiss span the heads that auditors have left without a receipt since the last that got one.
	firstMiss, lastMiss time.Time
}

func waitsKey() []byte { return kv.Key(kv.SpaceMix, []byte("waits")) }

func (m *Mix) openWatch() {
	stored, _ := m.env.Store.Get(waitsKey())
	m.watch.earlier, _ = peer.Decode[waits](stored) // A new disk has waited for nothing.
	m.core.uncrowded = m.watch.earlier.ForCrowd
	m.look(time.Now())
	m.env.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "treepollen_mix_seconds_since_crowd",
		Help: "Seconds since the latest round, or crowd of this relay's own. Heads wait until the next.",
	}, func() float64 { return m.core.SinceCrowd(time.Now()).Seconds() }))
	m.env.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "treepollen_mix_seconds_without_receipt",
		Help: "Seconds since the crowd of the head that has waited longest for its receipt.",
	}, func() float64 { return m.core.longestWait(time.Now()).Seconds() }))
}

func (m *Mix) quietAfter() time.Duration { return min(quietSteps*m.rules().Step, maxQuiet) }

// stuckAfter leaves an operator time to act within the ten minutes.
func (m *Mix) stuckAfter() time.Duration { return m.quietAfter() / 2 }

// missLife is how long a missed receipt says something about the road.
func (m *Mix) missLife() time.Duration { return m.stuckAfter() * 3 / 4 }

// Quiet reports whether crowds are too rare for heads to get out within ten minutes. It depends
// on the number of clients alone.
func (m *Mix) Quiet() bool { return m.core.SinceCrowd(time.Now()) > m.quietAfter() }

// Stuck says what heads wait minutes for at this relay, if anything.
func (m *Mix) Stuck() api.Stuck {
	m.watch.mu.Lock()
	defer m.watch.mu.Unlock()
	return m.watch.stuck
}

// Overdue reports whether some head has waited minutes for its receipt. That is for the operator alone.
func (m *Mix) Overdue() bool {
	m.watch.mu.Lock()
	defer m.watch.mu.Unlock()
	return m.watch.overdue
}

func (m *Mix) keepWatch(ctx context.Context) {
	// Within a step, some entries are in no list.
	for saved := m.watch.earlier; clock.Sleep(ctx, watchPause) && clock.Sleep(ctx, m.rules().Until(ExitAt)); {
		if found := m.look(time.Now()); found != saved {
			var b kv.Batch
			b.Set(waitsKey(), peer.Encode(found))
			m.env.Store.WriteSync(&b)
			saved = found
		}
	}
}

func (m *Mix) look(now time.Time) waits {
	w, limit := &m.watch, m.stuckAfter()
	found := waits{
		ForCrowd: min(m.core.SinceCrowd(now), maxQuiet).Truncate(watchPause),
		// A new run cannot know better until its own heads have had that long.
		ForReceipts: m.core.hasOverdueCrowd(now.Add(-limit)) || w.earlier.ForReceipts && now.Sub(m.core.began) <= limit+limit/4,
	}
	overdue := m.core.longestWait(now) >= limit
	w.mu.Lock()
	defer w.mu.Unlock()
	w.overdue = overdue
	found.ForReceipts = found.ForReceipts || w.lastMiss.Sub(w.firstMiss) >= limit && now.Sub(w.lastMiss) < m.missLife()
	switch {
	case found.ForCrowd >= limit:
		w.stuck = api.NoCrowd
	case found.ForReceipts:
		w.stuck = api.NoReceipts
	default:
		w.stuck = ""
	}
	return found
}

// watchExit notes what comes of heads that are about to go to an auditor.
func (m *Mix) watchExit(items []hop.Item) {
	for i, item := range items {
		items[i].Done = func(r receipt.Receipt, ok bool) {
			m.noteExit(ok)
			item.Done(r, ok)
		}
	}
}

func (m *Mix) noteExit(receipted bool) {
	w := &m.watch
	w.mu.Lock()
	defer w.mu.Unlock()
	if receipted {
		w.firstMiss, w.lastMiss = time.Time{}, time.Time{}
		return
	}
	now := time.Now()
	if now.Sub(w.lastMiss) >= m.missLife() {
		w.firstMiss = now
	}
	w.lastMiss = now
}

// hasOverdueCrowd reports whether a crowd of clients have heads with no receipt that were released before a time.
func (c *Core) hasOverdueCrowd(before time.Time) bool {
	clients, adopted := map[client]bool{}, 0
	c.eachReleased(func(e *entry) {
		switch {
		case !e.came.Before(before):
		case e.client < adoptedPlaces: // Nobody knows whose it was.
			adopted++
		case len(clients) < CrowdSize:
			clients[e.client] = true
		}
	})
	return len(clients)+adopted >= CrowdSize
}

func (c *Core) longestWait(now time.Time) (longest time.Duration) {
	c.eachReleased(func(e *entry) { longest = max(longest, now.Sub(e.came)) })
	return longest
}

// eachReleased visits the entries that have had their crowd, with the lock held.
func (c *Core) eachReleased(visit func(*entry)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	ifPresent := func(e *entry) {
		if !e.gone {
			visit(e)
		}
	}
	for i := range c.line.lines {
		c.line.lines[i].Each(ifPresent)
	}
	for _, f := range c.flights {
		for _, e := range f.entries {
			ifPresent(e)
		}
	}
}
