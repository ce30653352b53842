package mix

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/api"
)

// Anyone may ask whether a relay is stuck, so the answer never reads its backlog or the heads that it
// carries. It goes by the crowds, and by probes of the road that have no head.

const (
	watchPause = 10 * time.Second
	// maxQuiet holds however slow the tick is: the ten minutes do not grow with it.
	maxQuiet = 8 * time.Minute
)

// waits is what a restart must not hide.
type waits struct {
	ForCrowd, ForRoad time.Duration
	// Pace is the road's when it was last the limit, or zero if it never was.
	Pace float64
}

type watch struct {
	mu    sync.Mutex
	waits waits
	// overdue is set if any head at all has long had no receipt.
	overdue atomic.Bool
	// answered is set if the last probe was.
	answered atomic.Bool
}

func (w *watch) get() waits {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.waits
}

func (w *watch) set(found waits) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.waits = found
}

func waitsKey() []byte { return kv.Key(kv.SpaceMix, []byte("waits")) }

func (m *Mix) openWatch() {
	stored, _ := m.env.Store.Get(waitsKey())
	m.watch.waits, _ = peer.Decode[waits](stored) // A new disk has waited for nothing.
	m.gauge = newGauge(presumedPace(m.env.Directory.Get()), m.watch.waits.Pace, time.Now())
	m.core.uncrowded = m.watch.waits.ForCrowd
}

func (m *Mix) quietAfter() time.Duration { return min(quietSteps*m.rules().Step, maxQuiet) }

// stuckAfter leaves an operator time to act within the ten minutes.
func (m *Mix) stuckAfter() time.Duration { return m.quietAfter() / 2 }

// Quiet reports whether crowds are too rare for heads to get out within ten minutes. It depends
// on the number of clients alone.
func (m *Mix) Quiet() bool { return m.core.SinceCrowd(time.Now()) > m.quietAfter() }

// Stuck says what a head would wait minutes for at this relay, if anything.
func (m *Mix) Stuck() api.Stuck {
	// One lost probe says nothing, however short the tick.
	switch found, limit := m.watch.get(), m.stuckAfter(); {
	case found.ForCrowd >= limit:
		return api.NoCrowd
	case found.ForRoad >= max(limit, 2*watchPause):
		return api.NoReceipts
	default:
		return ""
	}
}

// HasWayOut reports whether an auditor is in reach, and the next node towards it answers on the road. It depends on no head.
func (m *Mix) HasWayOut() bool { return m.watch.answered.Load() && m.follower.ReachesAuditor() }

// Overdue reports whether some head has waited minutes for its receipt. That is for the operator alone.
func (m *Mix) Overdue() bool { return m.watch.overdue.Load() }

func (m *Mix) keepWatch(ctx context.Context) {
	probed := ""
	for now := time.Now(); clock.Sleep(ctx, watchPause-time.Since(now)); {
		passed, saved := time.Since(now), m.watch.get()
		now = time.Now()
		m.watch.overdue.Store(m.backlog.LongestWait(now) >= m.stuckAfter())
		found := waits{ForCrowd: min(m.core.SinceCrowd(now), maxQuiet).Truncate(watchPause), ForRoad: saved.ForRoad, Pace: m.gauge.lastLimit()}
		m.watch.answered.Store(m.road.Answers(probed))
		if m.watch.answered.Load() {
			found.ForRoad = 0
		} else if probed != "" && !m.isCutOff() {
			found.ForRoad = min(saved.ForRoad+passed, maxQuiet)
		}
		m.road.CloseIdle()
		if probed = m.drawUpstream(); probed != "" {
			m.road.Probe(probed)
		}
		if found != saved {
			var b kv.Batch
			b.Set(waitsKey(), peer.Encode(found))
			m.env.Store.WriteSync(&b)
			m.watch.set(found)
		}
	}
}
