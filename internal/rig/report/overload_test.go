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
	for name, c := range map[string]struct {
		change   func(*Report)
		overload bool
	}{
		"heads still wait":     {func(*Report) {}, true},
		"a fork was slow":      {func(r *Report) { r.missTime("too slow") }, true},
		"the road kept up":     {func(r *Report) { r.Fates.LetGo[1] = 70 }, false},
		"no proof ever came":   {func(r *Report) { r.Fates.LetGo = load.Fates{}.LetGo }, false},
		"clients gave up":      {func(r *Report) { r.HandIns.Acknowledged = 98 }, false},
		"a promise was broken": {func(r *Report) { r.Check.Promises[2] = verdict(check.Violated) }, false},
		"a rule was broken":    {func(r *Report) { r.Check.Rules = []check.Verdict{verdict(check.Violated)} }, false},
		"a node crashed":       {func(r *Report) { r.miss("ended by itself") }, false},
	} {
		r := &Report{Check: &check.Report{Promises: [5]check.Verdict{verdict(check.Undecided)}}, Fates: load.Fates{Taken: 100}}
		r.HandIns.Offered, r.HandIns.Acknowledged = 100, 100
		r.Fates.LetGo[0], r.Fates.LetGo[4] = 20, 10
		if c.change(r); (r.Overload() != nil) != c.overload {
			t.Errorf("%s: Overload gives %v", name, r.Overload())
		}
	}
}

func TestOnlyUnreadyAuditorsAreSlowAuditors(t *testing.T) {
	unready := func(nodes ...string) *Report {
		v := check.Verdict{Name: check.RecoveryRule, State: check.Violated, Violations: len(nodes), Examples: nodes}
		return &Report{Check: &check.Report{Rules: []check.Verdict{v}}}
	}
	if unready("auditor-1", "auditor-2").SlowAuditors() == nil {
		t.Error("two unready auditors are not named")
	}
	waiting, crashed, more := unready("auditor-1"), unready("auditor-1"), unready("auditor-1")
	waiting.Check.Promises[0] = check.Verdict{State: check.Undecided, Examples: []string{"a head"}}
	crashed.miss("ended by itself")
	more.Check.Rules[0].Violations++
	for i, r := range []*Report{unready("auditor-1", "relay-1"), waiting, crashed, more} {
		if err := r.SlowAuditors(); err != nil {
			t.Errorf("case %d is excused: %v", i, err)
		}
	}
}
