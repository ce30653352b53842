package report

import (
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/fleet"
	"keelstone.example/treepollen/internal/rig/load"
	"keelstone.example/treepollen/internal/rig/scenario"
)

func TestLatenessOfAllDriversIsShownBySecondAndRelay(t *testing.T) {
	s := new(scenario.Scenario)
	whole, err := merge(map[int]Part{
		0: {
			Scenario: s, Seconds: []load.Second{{Offered: 5}, {Offered: 10, Late: 5, Slowest: 3 * time.Second}},
			Tallies: []load.Tally{{Relay: "relay-1", LateAt: map[int]int64{1: 3}}, {Relay: "relay-2", LateAt: map[int]int64{1: 2}}, {Relay: "relay-3"}},
		},
		1: {
			Scenario: s, Seconds: []load.Second{{Offered: 5}, {Offered: 10, Late: 2, Lag: time.Second}},
			Tallies: []load.Tally{{Relay: "relay-2", LateAt: map[int]int64{1: 2}}},
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	r := Report{BySecond: whole.Seconds, Nodes: []fleet.Usage{{Name: "relay-2", Host: "small7", Cores: 0.5}}}
	if r.ByRelay, err = byRelay(whole.Tallies); err != nil {
		t.Fatal(err)
	}
	var text strings.Builder
	r.writeLateness(&text, true)
	got := strings.Join(strings.Fields(text.String()), " ")
	for _, want := range []string{"late by 1 20 7 2 relay-2 4 3s 1s relay", "% relay-2 small7 0 4 1 of 1-1 0 0 0s 0s 50.0 relay-1"} {
		if !strings.Contains(got, want) || strings.Contains(got, "relay-3") {
			t.Errorf("want %q and no relay-3 in\n%s", want, &text)
		}
	}
}
