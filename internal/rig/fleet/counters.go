package fleet

import (
	"bufio"
	"context"
	"net/http"
	"strconv"
	"strings"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/procs"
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

var metricsClient = &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{DisableKeepAlives: true, DisableCompression: true}}

// count asks only at both ends of the duration, since each answer costs the node milliseconds.
// So a node that restarts in between is counted from its last start.
func (n *node) count(ctx context.Context, from, to time.Time) {
	if !clock.Sleep(ctx, time.Until(from)) {
		return
	}
	first, before := n.scrape(ctx)
	if !clock.Sleep(ctx, time.Until(to)) {
		return
	}
	last, after := n.scrape(context.WithoutCancel(ctx))
	if after == nil || first == last && before == nil {
		return
	}
	if first == last {
		after.Add(-1, *before)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.usage.Counters = after
}

// scrape returns no counters if the node is down or silent, or its release has none.
func (n *node) scrape(ctx context.Context) (*procs.Process, *Counters) {
	n.mu.Lock()
	process := n.process
	n.mu.Unlock()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.MetricsListen+"/metrics", nil)
	if err != nil {
		return process, nil
	}
	response, err := metricsClient.Do(request)
	if err != nil {
		return process, nil
	}
	defer response.Body.Close()
	var c Counters
	missing := map[string]*float64{
		"treepollen_peer_sent_frames_total": &c.Frames, "treepollen_peer_sent_bytes_total": &c.PeerBytes, "treepollen_store_syncs_total": &c.Syncs,
	}
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		name, text, _ := strings.Cut(lines.Text(), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil && missing[name] != nil {
			*missing[name] = value
			delete(missing, name)
		}
	}
	if len(missing) > 0 {
		return process, nil
	}
	return process, &c
}
