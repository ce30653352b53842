package sim_test

import (
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"
)

// A capacity is the most that a network sustains each second, with all hand-ins timely and a
// backlog under shortBacklog of work. TestSurgeByHand finds it.
type capacity struct{ handIns, receipts float64 }

const shortBacklog = 2500 * time.Millisecond

// A rated network has a known capacity.
type rated struct {
	surgeNetwork
	capacity
}

var (
	// Its auditors are the limit.
	wholeNetwork = rated{surgeNetwork{relayCount: 8, auditorCount: 5, busiestRelay: 30, otherRelays: 30, eachAuditor: 35}, capacity{55, 160}}
	longSlices   = rated{surgeNetwork{relayCount: 8, auditorCount: 5, busiestRelay: 30, otherRelays: 30, eachAuditor: 35, longSlices: true}, capacity{55, 160}}
	// Its relays are the limit.
	slowRelays  = rated{surgeNetwork{relayCount: 8, auditorCount: 5, busiestRelay: 50, otherRelays: 50, eachAuditor: 15}, capacity{70, 200}}
	oneRelay    = rated{surgeNetwork{relayCount: 8, auditorCount: 5, busiestRelay: 40, otherRelays: 10, eachAuditor: 10, oneRelay: true}, capacity{45, 130}}
	matureRelay = rated{surgeNetwork{relayCount: 8, auditorCount: 5, busiestRelay: 60, otherRelays: 10, eachAuditor: 10, oneRelay: true, mature: true}, capacity{85, 0}}
)

// slowLogQuota gives each auditor one request a second. For a real core's hand-ins, that is a log that allows 150.
const slowLogQuota = 5

func (r rated) withLogs(quota int, delay time.Duration) rated {
	r.logQuota, r.logDelay = quota, delay
	return r
}

func (r rated) faster(times float64) rated {
	r.busiestRelay, r.otherRelays, r.eachAuditor = r.busiestRelay/times, r.otherRelays/times, r.eachAuditor/times
	r.handIns, r.receipts = r.handIns*times, r.receipts*times
	return r
}

var (
	surgeSteps = flag.String("surge", "", "the steps of TestSurgeByHand, as in 2x60,0.67x60: times the capacity, and seconds; 1x30/2 has half of each core")
	surgeOn    = flag.String("surge-on", "network", "its network: network, long-slices, slow-relays, one-relay, mature-relay, limited-logs or late-logs")
	surgeSpeed = flag.Float64("surge-speed", 1, "how many times faster its cores and loads are, to tell what comes only from their slowness")
)

// TestSurgeByHand prints what a network does under the loads that the flags name.
func TestSurgeByHand(t *testing.T) {
	if *surgeSteps == "" {
		t.Skip("set -surge to run this")
	}
	network, known := map[string]rated{
		"network": wholeNetwork, "long-slices": longSlices, "slow-relays": slowRelays, "one-relay": oneRelay, "mature-relay": matureRelay,
		"limited-logs": wholeNetwork.withLogs(slowLogQuota, 0), "late-logs": wholeNetwork.withLogs(0, 2*time.Second),
	}[*surgeOn]
	if !known {
		t.Fatalf("-surge-on names no network: %q", *surgeOn)
	}
	network = network.faster(*surgeSpeed)
	simulate(t, func(t *testing.T) {
		s, steps := newSurge(t, network.surgeNetwork), strings.Split(*surgeSteps, ",")
		s.offer(network.handIns*2/3, sampleEvery, false)
		var spans []span
		for _, step := range steps {
			times, seconds, slowdown := 0.0, 0, 1.0
			if read, _ := fmt.Sscanf(strings.Replace(step, "x", " ", 1), "%g %d/%g", &times, &seconds, &slowdown); read < 2 || seconds%10 != 0 {
				t.Fatalf("%q is not like 2x60, with whole tens of seconds", step)
			}
			s.slowDown(slowdown)
			spans = append(spans, s.offer(times*network.handIns, time.Duration(seconds)*time.Second, true))
		}
		s.offer(network.handIns*2/3, sampleEvery, false)
		t.Logf("the capacity is %v hand-ins and %v receipts a second", network.handIns, network.receipts)
		for i, p := range spans {
			s.report(steps[i], p)
		}
		t.Log(s.timeline())
		_, _, refuted := s.worstFork(true)
		_, _, old := s.worstFork(false)
		last := spans[len(spans)-1].from.at
		t.Logf("\nrefuted forks: %s\nold forks: %s\nhand-ins were late for %v of the last %v", refuted, old, s.recovery(last), time.Since(last))
	})
}
