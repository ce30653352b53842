package fleet

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/procs"
	"keelstone.example/treepollen/internal/rig/plan"
	"keelstone.example/treepollen/internal/rig/procstat"
	"keelstone.example/treepollen/internal/rig/timeline"
)

// Counters are the costs that the kernel does not count, so they rest on the node's own metrics.
type Counters struct {
	Frames    float64 `json:"frames"`     // sent to peers
	PeerBytes float64 `json:"peer_bytes"` // in those frames
	Syncs     float64 `json:"syncs"`
}

// Add adds a multiple of more to c.
func (c *Counters) Add(times float64, more Counters) {
	*c = Counters{c.Frames + times*more.Frames, c.PeerBytes + times*more.PeerBytes, c.Syncs + times*more.Syncs}
}

var privateClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true, DisableCompression: true}}

// A reading is a process's totals when they were last read. One that started during the duration begins at zero.
type reading struct {
	process *procs.Process
	times   procstat.Times
	metrics timeline.Metrics
	// unknown is set while the node has given no metrics from which to count.
	unknown bool
}

// follow fills the node's intervals. It loses the part of one that came before a restart.
func (n *node) follow(ctx context.Context, schedule timeline.Schedule) {
	intervals, counted := make([]timeline.Interval, schedule.Count), true
	var last reading
	for i := range schedule.Ends(ctx) {
		n.mu.Lock()
		process := n.process
		n.mu.Unlock()
		if process != last.process {
			last = reading{process: process, unknown: i == timeline.Before}
		}
		wasUnknown := last.unknown
		interval, answered := n.advance(ctx, &last)
		if i != timeline.Before {
			intervals[i] = interval
			counted = counted && !wasUnknown && (answered || i < schedule.Count-1)
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.usage.Intervals = intervals
	if sum := timeline.Sum(intervals).Values; counted && len(sum) > 0 {
		n.usage.Counters = &Counters{sum["peer_sent_frames_total"], sum["peer_sent_bytes_total"], sum["store_syncs_total"]}
	}
}

// advance returns what the node has done since a reading, and brings that up to date.
func (n *node) advance(ctx context.Context, last *reading) (since timeline.Interval, answered bool) {
	if last.process == nil {
		return since, false
	}
	if times, err := procstat.ReadTimes(last.process.Pid()); err == nil {
		since.Times, last.times = times.Since(last.times), times
	}
	metrics, err := n.metrics(context.WithoutCancel(ctx))
	if err != nil {
		return since, false
	}
	if !last.unknown {
		since.Metrics = metrics.Since(last.metrics)
	}
	last.metrics, last.unknown = metrics, false
	return since, true
}

// Metrics asks one of this machine's nodes for its metrics.
func (f *Fleet) Metrics(ctx context.Context, planned *plan.Node) (timeline.Metrics, error) {
	return f.nodes[slices.IndexFunc(f.nodes, func(n *node) bool { return n.Node == planned })].metrics(ctx)
}

func (n *node) metrics(ctx context.Context) (metrics timeline.Metrics, err error) {
	err = n.askPrivately(ctx, "/metrics", 5*time.Second, func(body io.Reader) (err error) {
		metrics, err = timeline.Parse(body)
		return err
	})
	return metrics, err
}

func (n *node) askPrivately(ctx context.Context, path string, limit time.Duration, read func(io.Reader) error) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.MetricsListen+path, nil)
	if err != nil {
		return err
	}
	response, err := privateClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return read(response.Body)
}

// profiled names busy and middling relays, a few auditors, and ten quiet relays, since one of those gives few samples.
var profiled = regexp.MustCompile(`-(10*|30\d?)$`)

// profile saves ten seconds of the node's CPU profile. A node that is down or too busy leaves none.
func (n *node) profile(ctx context.Context, out string, zero time.Time, at time.Duration) {
	if !profiled.MatchString(n.Name) || !clock.Sleep(ctx, time.Until(zero.Add(at))) {
		return
	}
	_ = n.askPrivately(ctx, "/debug/pprof/profile?seconds=10", 30*time.Second, func(body io.Reader) error {
		data, err := io.ReadAll(body)
		if err != nil {
			return err
		}
		return os.WriteFile(filepath.Join(out, fmt.Sprintf("%s.%v.pprof", n.Name, at)), data, 0o600)
	})
}
