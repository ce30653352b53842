package main

import (
	"math"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/plan"
)

func TestTheTimeThatAnAuditorIsDownCountsAgainstNoFork(t *testing.T) {
	const s = time.Second
	killedAt75 := options{relays: 4, auditors: 2, shorten: 1}.scenarioOf(story{length: 2 * time.Minute, before: 1, during: 1, after: 1, tail: calm, fault: killTwo}, 100)
	r := result{plan: must.Get(plan.New(killedAt75, plan.ThisMachine())), ready: 140 * s}
	for name, c := range map[string]struct {
		at, atKilled, atOther time.Duration
		want                  float64
	}{
		"out before the kill":       {70 * s, 73 * s, 71 * s, 3},
		"late at the kill":          {63 * s, 142 * s, 70 * s, 12},
		"late at the other auditor": {63 * s, 142 * s, 110 * s, 47},
		"late after the return":     {100 * s, 170 * s, 101 * s, 30},
		"after the return":          {145 * s, 149 * s, 146 * s, 4},
		"never":                     {100 * s, 0, 101 * s, math.Inf(1)},
	} {
		if got := r.exposureOf(&fork{at: c.at, held: []time.Duration{c.atKilled, c.atOther}}, 0); got != c.want {
			t.Errorf("%s: got %v s, want %v", name, got, c.want)
		}
	}
}
