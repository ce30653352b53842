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
	Name: Metric, Help: "How long each phase of the work took.", Buckets: buckets(),
}, []string{"phase"})

// Phases lists all phases, in the order of a head's way.
var Phases []*Phase

// The phases.
var (
	HandIn    = newPhase("hand_in", "a hand-in, from its header to its answer")
	LookUp    = newPhase("look_up", "its look-ups in the almanac")
	CheckWait = newPhase("check_wait", "its wait for a core to check signatures")
	Check     = newPhase("check", "those checks")
	Custody   = newPhase("custody", "its wait for sealed copies")
	Copies    = newPhase("copies", "its wait for neighbours to confirm public heads")
	Round     = newPhase("round", "a head's wait for a round")
	Offer     = newPhase("offer", "from its hand-in to its first offer, with that wait")
	Trip      = newPhase("trip", "from that offer to its receipt")
	Source    = newPhase("hop_source", "an offer's stay at its own relay")
	Carrier   = newPhase("hop_carrier", "its stay at the carrier")
	Exit      = newPhase("hop_exit", "its stay at the exit")
	Entry     = newPhase("hop_entry", "its stay at the entry auditor")
	Home      = newPhase("hop_home", "its stay at the home, until its receipt is signed")
	Log       = newPhase("log", "one request to a log")
	Store     = newPhase("store", "a home's wait for the copies of a batch")
	Evidence  = newPhase("evidence", "from the start of the second in which a fork was first proven, until it is stored here")
	Send      = newPhase("send", "one write to a peer's socket")
	Sync      = newPhase("sync", "one sync of the store")
)

// A Phase is a step of the work that takes time.
type Phase struct {
	Name, Meaning string
	histogram     func() prometheus.Observer
}

func newPhase(name, meaning string) *Phase {
	p := &Phase{name, meaning, sync.OnceValue(func() prometheus.Observer { return Histograms.WithLabelValues(name) })}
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

// buckets go from 10 µs to 700 s, each about half as large again as the last.
func buckets() (bounds []float64) {
	for decade := time.Microsecond; decade < time.Minute; decade *= 10 {
		for _, times := range []time.Duration{10, 15, 20, 30, 50, 70} {
			bounds = append(bounds, float64(times*decade)/float64(time.Second))
		}
	}
	return bounds
}
