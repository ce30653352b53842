package load

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// An ending is how a hand-in ended.
type ending int

const (
	firstTry ending = iota
	retried
	failed
	shed // the driver had too many under way, or was too far behind, to start it
)

// Counts tallies the hand-ins that were due during the scenario's duration.
type Counts struct {
	Offered int64 `json:"offered"`
	// Acknowledged hand-ins had every head found durable, or refused for good.
	Acknowledged int64 `json:"acknowledged"`
	Retried      int64 `json:"retried"`    // of those acknowledged
	InTime       int64 `json:"in_time"`    // of those acknowledged, within the scenario's ack_within
	Unanswered   int64 `json:"unanswered"` // the first relay was down, or silent for too long
	AllDown      int64 `json:"all_down"`   // every relay that the client knows refused the connection
	Shed         int64 `json:"shed"`       // never sent, because the driver had too many under way or was too far behind
}

// A Tally is the counts and latencies of the hand-ins that went first to one relay.
type Tally struct {
	Relay string `json:"relay"`
	Counts
	Lag time.Duration `json:"lag"`
	// LateAt counts the late hand-ins by the second in which they were due.
	LateAt    map[int]int64 `json:"late_at,omitempty"`
	Histogram []byte        `json:"histogram"` // microseconds, in HdrHistogram's compressed form
}

// Latencies sums up tallies. Its quantiles are good to 1%.
type Latencies struct {
	Counts
	P50  time.Duration `json:"p50"`
	P90  time.Duration `json:"p90"`
	P99  time.Duration `json:"p99"`
	P999 time.Duration `json:"p999"`
	Max  time.Duration `json:"max"`
	// Lag is the longest that a driver was late in starting a hand-in. It is part of the latency.
	Lag time.Duration `json:"lag"`
}

type meter struct {
	mu sync.Mutex
	Counts
	lag       time.Duration
	seconds   []Second
	latencies *hdrhistogram.Histogram
}

const longestLatency = 10 * time.Minute

func newHistogram() *hdrhistogram.Histogram {
	return hdrhistogram.New(1, longestLatency.Microseconds(), 2)
}

func (c *Clients) isMeasured(due time.Time) bool {
	return !due.Before(c.config.Zero) && due.Before(c.end())
}

func (c *Clients) end() time.Time { return c.config.Zero.Add(c.config.Plan.Scenario.Duration.Duration) }

func (c *Clients) measure(h *handIn, end ending) {
	s, took := c.config.Plan.Scenario, time.Since(h.due)
	at := h.due.Sub(c.config.Zero)
	if !c.isMeasured(h.due) {
		return
	}
	m := &h.relay.meter
	m.mu.Lock()
	defer m.mu.Unlock()
	m.Offered++
	if h.unanswered {
		m.Unanswered++
	}
	if h.allDown {
		m.AllDown++
	}
	m.lag = max(m.lag, h.lag)
	late := end == shed || end == failed || took > cmp.Or(s.Expect.AckWithin.Duration, lateAfter)
	m.seconds = countInSecond(m.seconds, at, took, h.lag, late, end == firstTry || end == retried)
	switch end {
	case shed:
		m.Shed++
		return
	case failed:
		return
	case retried:
		m.Retried++
	}
	m.Acknowledged++
	if s.Expect.AckWithin.Duration == 0 || took <= s.Expect.AckWithin.Duration {
		m.InTime++
	}
	if m.latencies == nil {
		m.latencies = newHistogram()
	}
	_ = m.latencies.RecordValue(min(took, longestLatency).Microseconds()) // it is in range
}

// Tallies returns what was measured. Call it after Run.
func (c *Clients) Tallies() (tallies []Tally, err error) {
	for _, r := range c.relays {
		t := Tally{Relay: r.Name, Counts: r.meter.Counts, Lag: r.meter.lag, LateAt: lateAt(r.meter.seconds)}
		if r.meter.latencies != nil {
			if t.Histogram, err = r.meter.latencies.Encode(hdrhistogram.V2CompressedEncodingCookieBase); err != nil {
				return nil, err
			}
		}
		if t.Offered > 0 {
			tallies = append(tallies, t)
		}
	}
	return tallies, nil
}

// Sum merges tallies, of any relays and drivers.
func Sum(tallies []Tally) (sum Latencies, err error) {
	merged := newHistogram()
	for _, t := range tallies {
		sum.Offered += t.Offered
		sum.Acknowledged += t.Acknowledged
		sum.Retried += t.Retried
		sum.InTime += t.InTime
		sum.Shed += t.Shed
		sum.Unanswered += t.Unanswered
		sum.AllDown += t.AllDown
		sum.Lag = max(sum.Lag, t.Lag)
		if len(t.Histogram) == 0 {
			continue
		}
		part, err := hdrhistogram.Decode(t.Histogram)
		if err != nil {
			return sum, fmt.Errorf("the latencies of %s: %w", t.Relay, err)
		}
		merged.Merge(part)
	}
	quantile := func(percent float64) time.Duration {
		return time.Duration(merged.ValueAtPercentile(percent)) * time.Microsecond
	}
	sum.P50, sum.P90, sum.P99, sum.P999, sum.Max = quantile(50), quantile(90), quantile(99), quantile(99.9), quantile(100)
	return sum, nil
}
