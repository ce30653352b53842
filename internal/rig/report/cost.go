package report

import (
	"fmt"
	"time"

	"keelstone.example/treepollen/internal/rig/fleet"
	"keelstone.example/treepollen/internal/rig/record"
)

// Spent is what the rig counted at its own end during the duration.
type Spent struct {
	CPU         time.Duration `json:"cpu"`
	ClientBytes int64         `json:"client_bytes"` // both ways
	LogRequests int64         `json:"log_requests"`
	// Polls and LookUps are the observer's requests to nodes.
	Polls   int64 `json:"polls"`
	LookUps int64 `json:"look_ups"`
}

// Add adds a multiple of more to s.
func (s *Spent) Add(times int64, more Spent) {
	s.CPU += time.Duration(times) * more.CPU
	s.ClientBytes += times * more.ClientBytes
	s.LogRequests += times * more.LogRequests
	s.Polls += times * more.Polls
	s.LookUps += times * more.LookUps
}

// Cost is what all honest nodes together spent for each acknowledged hand-in.
type Cost struct {
	RelayCPU   time.Duration `json:"relay_cpu"`
	AuditorCPU time.Duration `json:"auditor_cpu"`
	RigCPU     time.Duration `json:"rig_cpu"`
	fleet.Counters
	DiskBytes   float64 `json:"disk_bytes"`
	ClientBytes float64 `json:"client_bytes"`
	LogRequests float64 `json:"log_requests"`
	// Polls and LookUps are the checker's requests. The nodes' work for them is in the figures above.
	Polls   float64 `json:"polls"`
	LookUps float64 `json:"look_ups"`
	// Uncounted is how many nodes are missing from the Counters.
	Uncounted int `json:"uncounted"`
}

func costOf(whole Part, acknowledged int64) (c Cost) {
	if acknowledged == 0 {
		return c
	}
	each, duration := 1/float64(acknowledged), whole.Scenario.Duration.Duration
	cores := map[string]float64{}
	for _, u := range whole.Usage {
		if u.Malicious {
			continue
		}
		cores[u.Role] += u.Cores
		c.DiskBytes += each * u.Written * duration.Seconds()
		if u.Counters == nil {
			c.Uncounted++
		} else {
			c.Add(each, *u.Counters)
		}
	}
	c.RelayCPU = time.Duration(each * cores[record.Relay] * float64(duration))
	c.AuditorCPU = time.Duration(each * cores[record.Auditor] * float64(duration))
	c.RigCPU = whole.Spent.CPU / time.Duration(acknowledged)
	c.ClientBytes, c.LogRequests = each*float64(whole.Spent.ClientBytes), each*float64(whole.Spent.LogRequests)
	c.Polls, c.LookUps = each*float64(whole.Spent.Polls), each*float64(whole.Spent.LookUps)
	return c
}

// String is one line, for benchmarks to search.
func (c Cost) String() string {
	ms := func(d time.Duration) float64 { return 1000 * d.Seconds() }
	return fmt.Sprintf("Cost of a hand-in: cpu_ms=%.3f relay_ms=%.3f auditor_ms=%.3f frames=%.2f syncs=%.3f "+
		"disk_bytes=%.0f peer_bytes=%.0f client_bytes=%.0f log_requests=%.3f rig_ms=%.3f uncounted_nodes=%d",
		ms(c.RelayCPU+c.AuditorCPU), ms(c.RelayCPU), ms(c.AuditorCPU), c.Frames, c.Syncs,
		c.DiskBytes, c.PeerBytes, c.ClientBytes, c.LogRequests, ms(c.RigCPU), c.Uncounted)
}
