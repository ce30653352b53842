package report

import (
	"testing"

	"keelstone.example/treepollen/internal/rig/check"
	"keelstone.example/treepollen/internal/rig/load"
)

func TestOnlyLatenessOnACrowdedRoadIsOverload(t *testing.T) {
	verdict := func(state check.State) check.Verdict {
		return check.Verdict{Name: "a promise", State: state, Examples: []string{"a head"}}
	}
	late := func(mute ...string) check.Verdict {
		return check.Verdict{Name: check.RecoveryRule, State: check.Violated, Examples: []string{"a node"}, Mute: mute}
	}
	for name, c := range map[string]struct {
		change   func(*Report)
		overload bool
	}{
		"heads came in overtime": {func(*Report) {}, true},
		"heads still wait":       {func(r *Report) { r.Check.Promises[0] = verdict(check.Undecided) }, false},
		"a node came back late":  {func(r *Report) { r.Check.Rules = []check.Verdict{late()} }, true},
		"a node never came back": {func(r *Report) { r.Check.Rules = []check.Verdict{late("auditor-1")} }, false},
		"a fork was slow":        {func(r *Report) { r.missTime("too slow") }, true},
		"the road kept up":       {func(r *Report) { r.Fates.LetGo[1] = 70 }, false},
		"no proof ever came":     {func(r *Report) { r.Fates.LetGo = load.Fates{}.LetGo }, false},
		"clients gave up":        {func(r *Report) { r.HandIns.Acknowledged = 98 }, false},
		"a promise was broken":   {func(r *Report) { r.Check.Promises[2] = verdict(check.Violated) }, false},
		"a rule was broken":      {func(r *Report) { r.Check.Rules = []check.Verdict{verdict(check.Violated)} }, false},
		"a node crashed":         {func(r *Report) { r.miss("ended by itself") }, false},
	} {
		r := &Report{Check: &check.Report{}, Fates: load.Fates{Taken: 100}}
		r.missTime("the settling time was not enough")
		r.HandIns.Offered, r.HandIns.Acknowledged = 100, 100
		r.Fates.LetGo[0], r.Fates.LetGo[4] = 20, 10
		if c.change(r); (r.Overload() != nil) != c.overload {
			t.Errorf("%s: Overload gives %v", name, r.Overload())
		}
	}
}
