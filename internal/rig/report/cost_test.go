package report

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/fleet"
	"keelstone.example/treepollen/internal/rig/record"
	"keelstone.example/treepollen/internal/rig/scenario"
)

func TestTheCostAddsUpTheHonestNodesOfAllMachines(t *testing.T) {
	s := &scenario.Scenario{Duration: scenario.Span{Duration: 10 * time.Second}}
	counters, spent := &fleet.Counters{Frames: 1000, PeerBytes: 3e6, Syncs: 250}, Spent{CPU: time.Second / 4, ClientBytes: 7e6, LogRequests: 100}
	whole := must.Get(merge(map[int]Part{
		0: {Scenario: s, Spent: spent, Usage: []fleet.Usage{
			{Name: "relay-1", Role: record.Relay, Cores: 0.5, Written: 1e5, Counters: counters},
			{Name: "relay-2", Role: record.Relay, Cores: 1, Written: 1e9, Counters: counters, Malicious: true},
		}},
		1: {Scenario: s, Spent: spent, Usage: []fleet.Usage{
			{Name: "relay-3", Role: record.Relay, Cores: 0.1},
			{Name: "auditor-1", Role: record.Auditor, Cores: 0.3, Written: 2e5, Counters: counters},
		}},
	}))
	const want = "Cost of a hand-in: cpu_ms=9.000 relay_ms=6.000 auditor_ms=3.000 frames=2.00 syncs=0.500 " +
		"disk_bytes=3000 peer_bytes=6000 client_bytes=14000 log_requests=0.200 rig_ms=0.500 uncounted_nodes=1"
	if got := costOf(whole, 1000).String(); got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
	if got := costOf(whole, 0); got != (Cost{}) {
		t.Errorf("with no hand-in: %v", got)
	}
}
