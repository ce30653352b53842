package report

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/check"
	"keelstone.example/treepollen/internal/rig/fleet"
	"keelstone.example/treepollen/internal/rig/load"
	"keelstone.example/treepollen/internal/rig/procstat"
	"keelstone.example/treepollen/internal/rig/record"
	"keelstone.example/treepollen/internal/rig/timeline"
)

// tenSeconds has a full relay, an idle auditor, and one whose machine is half stolen.
func tenSeconds() *Report {
	const duration = 10 * time.Second
	zero := time.Unix(1_800_000_000, 0)
	node := func(name, role string, machine int, user time.Duration, values map[string]float64) fleet.Usage {
		spent := timeline.Interval{Times: procstat.Times{User: user, System: user / 8}, Metrics: timeline.Metrics{Values: values}}
		return fleet.Usage{Name: name, Role: role, Machine: machine, Cores: spent.CPU().Seconds() / 10, Intervals: []timeline.Interval{spent}}
	}
	liar := node("relay-2", record.Relay, 0, 0, map[string]float64{"intake_heads_total": 1e6})
	liar.Malicious = true
	spread := check.Spread{First: time.Second, Half: time.Second, Most: 2 * time.Second, Last: 3 * time.Second, FirstAt: "auditor-1", LastAt: "auditor-2"}
	return &Report{
		Duration: duration, schedule: timeline.Cut(zero, duration), Limits: Limits{Round: 600 * time.Millisecond, RoundTrip: 80 * time.Millisecond},
		Check: &check.Report{Forks: []check.Exposure{
			{Name: "fork-1", Relay: "relay-1", Start: zero, Auditors: 2, Holding: 2, Held: spread.Last, HeldBy: spread},
			{Name: "fork-2", Relay: "relay-1", Start: zero, Auditors: 2},
		}},
		Nodes: []fleet.Usage{
			node("relay-1", record.Relay, 0, 8*time.Second, map[string]float64{"intake_heads_total": 1000, "mix_heads_total": 250}), liar,
			node("auditor-1", record.Auditor, 0, time.Second, nil), node("auditor-2", record.Auditor, 1, time.Second, nil),
		},
		Machines: []timeline.Machine{
			{Index: 0, Host: "fast", Verify: 50 * time.Microsecond, Intervals: []procstat.Cores{{Busy: 10, Idle: 30}}},
			{Index: 1, Host: "slow", Verify: 50 * time.Microsecond, Intervals: []procstat.Cores{{Busy: 10, Idle: 10, Stolen: 20}}},
		},
		Rig: []timeline.Process{{Task: "logs", Intervals: make([]timeline.ProcessInterval, 1)}},
	}
}

func wantInTable(t *testing.T, r *Report, lines ...string) {
	t.Helper()
	table := strings.Join(strings.Fields(r.Table()), " ")
	for _, line := range lines {
		if !strings.Contains(table, line) {
			t.Errorf("no %q in\n%s", line, r.Table())
		}
	}
}

func TestTheTableSaysWhoWasLastAndWhy(t *testing.T) {
	wantInTable(t, tenSeconds(),
		"exposure of a fork 3s 3s 3s 780ms to 1.08s", "1 of 2 forks did not reach every auditor", "not out",
		"by 90% 1 2s 2s 2s", "Heads that ended at the door: 75.0%", "relay-1 1 80.0 10.0 0.0 10.0",
		"relay-1: more work", "auditor-1: waited for others", "auditor-2: a slower machine", "The rig kept up")
}

func TestOnlyAFaultDuringAForksWayIsItsCause(t *testing.T) {
	r := tenSeconds()
	zero := r.schedule.Zero
	r.faults = spans(&record.Record{End: zero.Add(time.Minute), Faults: []record.Fault{
		{Node: "auditor-1", From: zero.Add(-time.Minute)}, {Node: "auditor-1", From: zero.Add(-time.Minute), To: zero.Add(-time.Second)},
		{Node: "auditor-2", From: zero.Add(-time.Minute)},
	}})
	wantInTable(t, r, "auditor-1: waited for others", "auditor-2: a fault, a slower machine")
}

func TestTheTableSaysThatTheRigWasLate(t *testing.T) {
	r := tenSeconds()
	r.Rig[0].Intervals[0].Late = 2 * time.Second
	wantInTable(t, r, "THE RIG WAS LATE, by up to 2s")
}

func TestTheTableSetsTheDriversThatKeptUpBesideAll(t *testing.T) {
	r := tenSeconds()
	driver := func(host int, relay string, second load.Second) Part {
		return Part{Hosts: r.Machines[host:], Seconds: []load.Second{second}, Tallies: []load.Tally{{Relay: relay, LateAt: map[int]int64{0: second.Late}}}}
	}
	r.drivers = []Part{
		driver(0, "relay-1", load.Second{Offered: 100, Late: 10, Within: [2]int64{80, 90}}),
		driver(1, "relay-2", load.Second{Offered: 100, Late: 100, Lag: time.Second}),
	}
	r.BySecond = load.AddSeconds(slices.Clone(r.drivers[0].Seconds), r.drivers[1].Seconds)
	wantInTable(t, r, "10s 45.000 1 of 2 80.000 90.000 10 relay-1: 10 slow (50)")
}

func TestTheTableSaysWhatHappenedToAForkBeforeAnAuditorHeldIt(t *testing.T) {
	r := tenSeconds()
	at := func(ms int) time.Time { return r.schedule.Zero.Add(time.Duration(ms) * time.Millisecond) }
	r.steps = stepsOf(&record.Record{Forks: []record.Fork{{Name: "fork-1", Victim: 7}}, Steps: []record.Step{
		{Head: 7, Node: "relay-2", What: record.Swallowed, At: at(400)},
		{Head: 9, Node: "relay-2", What: record.Swallowed, At: at(500)},
		{Head: 7, Node: "relay-2", What: record.Swallowed, At: at(2000)},
		{Fork: "fork-1", Node: "relay-1", What: record.HadRound, At: at(300)},
	}})
	wantInTable(t, r, "relay-1 had a round at 300ms; relay-2 swallowed it at 400ms its relay", "first auditor: half 90% last 1 1 1s 1s 1s")
}
