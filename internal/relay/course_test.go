package relay

import (
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/ledger"
)

// facts is knowledge that says the same of every head.
type facts struct {
	verdict                                      ledger.Verdict
	settled, overBudget, forked, covered, nearby bool
}

func (f facts) Settled(head.Head) bool                     { return f.settled }
func (f facts) HasCopies(head.Head) bool                   { return f.settled }
func (f facts) Check(head.LogID, head.Tree) ledger.Verdict { return f.verdict }
func (f facts) OverBudget(head.LogID) bool                 { return f.overBudget }
func (f facts) HasForked(head.LogID) bool                  { return f.forked }
func (f facts) Covered(head.Head) bool                     { return f.covered }
func (f facts) Nearing(head.Head) bool                     { return f.nearby }

func TestTheCourseOfAHead(t *testing.T) {
	const consistent, conflicting = ledger.Consistent, ledger.Conflicting
	ordinary, fork := course{seal: true, up: true}, course{accuse: true, seal: true, up: true, urgent: true}
	for name, c := range map[string]struct {
		facts
		toPollen link
		want     course
	}{
		"settled":                        {facts{settled: true, verdict: consistent}, unasked, course{}},
		"settled, ahead of the pollen":   {facts{settled: true, verdict: consistent}, unproven, course{}},
		"settled, its log over budget":   {facts{settled: true, verdict: consistent, overBudget: true, covered: true}, unasked, course{}},
		"settled, its hashes gone":       {facts{settled: true}, unasked, course{}},
		"the same, and a proof wanted":   {facts{settled: true}, unproven, course{up: true}},
		"settled as a known fork":        {facts{settled: true, verdict: conflicting, forked: true}, unasked, course{accuse: true}},
		"a fork":                         {facts{verdict: conflicting}, unasked, fork},
		"a fork among tags":              {facts{verdict: conflicting, overBudget: true}, unproven, fork},
		"consistent":                     {facts{verdict: consistent, covered: true}, unasked, ordinary},
		"proven by the mirror":           {facts{verdict: consistent, covered: true}, proven, ordinary},
		"a tag, proven":                  {facts{verdict: consistent, overBudget: true, covered: true}, proven, course{refuse: true}},
		"old":                            {facts{}, unproven, ordinary},
		"ahead":                          {facts{nearby: true}, unproven, ordinary},
		"a tag":                          {facts{verdict: consistent, overBudget: true, covered: true}, unasked, course{refuse: true}},
		"a tag that nothing covers yet":  {facts{verdict: consistent, overBudget: true}, unasked, course{seal: true, up: true, wait: true}},
		"a tag or a fork, ahead":         {facts{overBudget: true, nearby: true}, unasked, course{seal: true, up: true, wait: true}},
		"a tag or a fork, past the hour": {facts{overBudget: true}, unasked, ordinary},
	} {
		if got := courseOf(head.Head{}, c.facts, c.toPollen); got != c.want {
			t.Errorf("%s: %+v, want %+v", name, got, c.want)
		}
	}
}

func TestNoCourseLosesAHeadThatIsNotSafe(t *testing.T) {
	for _, verdict := range []ledger.Verdict{ledger.Unresolved, ledger.Consistent, ledger.Conflicting} {
		for bits := range 1 << 6 {
			bit := func(n int) bool { return bits>>n&1 == 1 }
			f := facts{verdict, bit(0), bit(1), bit(2), bit(3) && verdict == ledger.Consistent, bit(4)}
			got, safe := courseOf(head.Head{}, f, link(bits>>5)*unproven), isSafe(head.Head{}, f)
			if safe == (got.seal && got.up) || got.up && isDone(head.Head{}, f) || got.urgent && got.wait {
				t.Errorf("%+v takes the course %+v", f, got)
			}
		}
	}
}
