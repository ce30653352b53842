package report

import (
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/check"
	"keelstone.example/treepollen/internal/rig/fleet"
	"keelstone.example/treepollen/internal/rig/load"
	"keelstone.example/treepollen/internal/rig/plan"
	"keelstone.example/treepollen/internal/rig/record"
	"keelstone.example/treepollen/internal/rig/scenario"
)

type outcome struct {
	Report
	whole Part
	facts record.Record
}

// justEnough meets every expectation, with nothing to spare.
func justEnough() *outcome {
	goal := scenario.Span{Duration: 10 * time.Second}
	return &outcome{
		Report: Report{
			Check: &check.Report{Forks: []check.Exposure{
				{Name: "a", Shape: scenario.Smaller, Proven: goal.Duration, AfterHeal: goal.Duration},
				{Name: "b", Shape: scenario.Larger, Held: goal.Duration, Proven: time.Hour},
			}},
			HandIns: load.Latencies{Counts: load.Counts{Offered: 1000, InTime: 999}},
			Nodes:   []fleet.Usage{{Name: "relay-1", Memory: 64 << 20}},
		},
		whole: Part{
			Forks: 2, Targets: []string{"relay-1"}, Forgers: map[string][]string{"relay-1": {"relay-2"}},
			Scenario: &scenario.Scenario{Expect: scenario.Expect{
				Exposure: goal, AfterHeal: goal, AckShare: 0.999, MemoryMiB: 64, OverBudget: []string{"tagger"}, Forgers: true,
			}},
		},
		facts: record.Record{
			Nodes:    []record.Node{{Name: "auditor-1", Role: record.Auditor}, {Name: "relay-2", Malicious: true}},
			Statuses: []record.Status{{Node: "auditor-1", Origin: plan.OriginOf("tagger"), OverBudget: true}},
		},
	}
}

func (o *outcome) missed() []string {
	o.expect(o.whole, &o.facts)
	return o.Missed
}

func TestEachExpectationCanBeMissed(t *testing.T) {
	if missed := justEnough().missed(); len(missed) > 0 {
		t.Fatalf("missed %q", missed)
	}
	for want, spoil := range map[string]func(*outcome){
		"the worst is a":        func(o *outcome) { o.Check.Forks[0].Proven++ },
		"the worst is b":        func(o *outcome) { o.Check.Forks[1].Held++ },
		"after healing":         func(o *outcome) { o.Check.Forks[0].AfterHeal++ },
		"only 2 of 3 forks":     func(o *outcome) { o.whole.Forks++ },
		"99.800% of hand-ins":   func(o *outcome) { o.HandIns.InTime-- },
		"MiB of memory":         func(o *outcome) { o.Nodes[0].Memory++ },
		"relay-1: crashed":      func(o *outcome) { o.Nodes[0].Troubles = []string{"crashed"} },
		"never reported tagger": func(o *outcome) { o.facts.Statuses = nil },
		"other as over its": func(o *outcome) {
			o.facts.Statuses = append(o.facts.Statuses, record.Status{Origin: plan.OriginOf("other"), OverBudget: true})
		},
		"which is honest": func(o *outcome) { o.facts.Nodes[1].Malicious = false },
		"names no forger": func(o *outcome) { o.whole.Forgers["relay-1"] = nil },
	} {
		o := justEnough()
		spoil(o)
		if missed := o.missed(); len(missed) != 1 || !strings.Contains(missed[0], want) {
			t.Errorf("missed %q, want only %q", missed, want)
		}
	}
}

func TestOnlyTheScenarioExcusesAnUnfoundedReportOfWithholding(t *testing.T) {
	for _, excused := range []bool{false, true} {
		o := justEnough()
		o.facts.Logs = []record.Log{{Origin: plan.OriginOf("tagger")}}
		o.facts.Statuses = []record.Status{{Node: "auditor-1", At: time.Now(), Origin: plan.OriginOf("tagger"), Withholding: true}}
		if excused {
			o.whole.Scenario.Expect.MayReport = []string{"tagger"}
		}
		if verdicts := o.whole.Check(&o.facts); verdicts.OK() != excused {
			t.Errorf("excused: %v\n%v", excused, verdicts)
		}
	}
}

func TestARunWaitsForForksThatItHasNotHeardOf(t *testing.T) {
	for planned, want := range []bool{false, true} {
		if got := Awaited(Part{Scenario: new(scenario.Scenario), Forks: planned}, &record.Record{}) != ""; got != want {
			t.Errorf("with %d forks planned and none recorded, waiting is %v", planned, got)
		}
	}
}

func TestPartsMustMakeOneWholeRun(t *testing.T) {
	s := new(scenario.Scenario)
	first := Part{Scenario: s, Drivers: []int{0, 2}}
	if whole, err := merge(map[int]Part{0: first, 1: {Scenario: s}}); err != nil || len(whole.Troubles) != 1 {
		t.Errorf("without a driver: troubles %q, %v", whole.Troubles, err)
	}
	if _, err := merge(map[int]Part{0: first, 1: {Scenario: s, Until: time.Unix(1, 0)}}); err == nil {
		t.Error("merged the parts of two runs")
	}
}

func TestAForkThatAnAuditorLacksGivesNoMedian(t *testing.T) {
	for holding, wantMedian := range map[int]bool{1: false, 2: true} {
		o := justEnough()
		o.Check.Forks[0].Auditors, o.Check.Forks[0].Holding = 2, holding
		var text strings.Builder
		if o.writeExposure(&text, true); strings.Contains(text.String(), "median 10.00 s") != wantMedian {
			t.Errorf("with %d of 2 auditors holding:\n%s", holding, text.String())
		}
	}
}
