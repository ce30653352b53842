// Package timing keeps a histogram of each phase of a node's work, for its private port.
//
// The histograms are the process's, so a hook is one line and needs no set-up:
//
//	defer timing.Sync.Since(time.Now())
//
// They have no label but the phase, and so name no head and no client.
package timing

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Metric is the name of the histograms.
const Metric = "treepollen_phase_seconds"

// Histograms has the phases that have happened in this process.
var Histograms = prometheus.NewHistogramVec(prometheus.HistogramOpts{
	Name: Metric, Help: "How long each phase of the work took.", Buckets: Buckets,
}, []string{"phase"})

// Phases lists all phases, in the order of a head's way.
var Phases []*Phase

// The phases, which docs/metrics.md explains.
var (
	HandIn    = newPhase("hand_in", nil)
	LookUp    = newPhase("look_up", HandIn)
	CheckWait = newPhase("check_wait", HandIn)
	Check     = newPhase("check", HandIn)
	Custody   = newPhase("custody", HandIn)
	Copies    = newPhase("copies", HandIn)
	Offer     = newPhase("offer", nil)
	Round     = newPhase("round", Offer)
	Trip      = newPhase("trip", nil)
	Source    = newPhase("hop_source", Trip)
	Carrier   = newPhase("hop_carrier", Trip)
	Entry     = newPhase("hop_entry", Trip)
	Home      = newPhase("hop_home", Trip)
	Log       = newPhase("log", nil)
	Store     = newPhase("store", nil)
	Evidence  = newPhase("evidence", nil)
	Send      = newPhase("send", nil)
	Sync      = newPhase("sync", nil)
)

// A Phase is a step of the work that takes time.
type Phase struct {
	Name string
	// Within is the phase of which this one is a part, if any.
	Within    *Phase
	histogram func() prometheus.Observer
}

func newPhase(name string, within *Phase) *Phase {
	p := &Phase{name, within, sync.OnceValue(func() prometheus.Observer { return Histograms.WithLabelValues(name) })}
	Phases = append(Phases, p)
	return p
}

// Took notes how long the phase took once.
func (p *Phase) Took(d time.Duration) { p.histogram().Observe(max(d, 0).Seconds()) }

// Since notes that the phase has just ended.
func (p *Phase) Since(began time.Time) { p.Took(time.Since(began)) }

// A Stamp is a moment in four bytes, for what is kept by the million. It counts milliseconds, and repeats after 49 days.
type Stamp uint32

// Now returns the present Stamp.
func Now() Stamp { return Stamp(time.Now().UnixMilli()) }

// Age is the time since s.
func (s Stamp) Age() time.Duration { return time.Duration(int32(Now()-s)) * time.Millisecond }

// Buckets has their upper bounds in seconds, from 10 µs to 700 s. Each is about half as large again as the last.
var Buckets = buckets()

func buckets() (bounds []float64) {
	for decade := 1.0; decade <= 1e7; decade *= 10 {
		for _, times := range []float64{10, 15, 20, 30, 50, 70} {
			bounds = append(bounds, times*decade/1e6)
		}
	}
	return bounds
}
