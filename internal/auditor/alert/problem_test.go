package alert_test

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/auditor/alert"
	"keelstone.example/treepollen/internal/shared/api"
)

func TestOneProblemSilencesNoOther(t *testing.T) {
	simulate(t, func(t *testing.T, b *bench) {
		sink := &inbox{name: "a"}
		b.boot(sink)
		for _, problem := range []string{"these are silent: a", "these are silent: a, b", "it is removed", "these are silent: b"} {
			b.mu.Lock()
			b.node.Problem = problem
			b.mu.Unlock()
			b.hold(api.LogStatus{}, time.Minute)
		}
		if got := sink.expect(t, alert.Problem, alert.Problem)[1]; got.Log.Origin != "" || got.Summary != "The node cannot do its job: it is removed." {
			t.Errorf("got %+v", got)
		}
	})
}

func TestAProblemThatComesBesideAnotherHasItsOwnAlert(t *testing.T) {
	simulate(t, func(t *testing.T, b *bench) {
		sink := &inbox{name: "a"}
		b.boot(sink)
		for _, problem := range []string{"these are silent: a", "", "a log is rewritten"} {
			b.mu.Lock()
			b.node.AddProblems(problem)
			b.mu.Unlock()
			b.hold(api.LogStatus{}, time.Minute)
		}
		if got := sink.expect(t, alert.Problem, alert.Problem)[1]; got.Summary != "The node cannot do its job: a log is rewritten." {
			t.Errorf("got %+v", got)
		}
	})
}
