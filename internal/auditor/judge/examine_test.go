package judge

import (
	"testing"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/home"
	"keelstone.example/treepollen/internal/shared/ledger"
)

func TestTheTileOfAnOldHeadRefutesAForkWithoutTheLog(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		a := newAlone(t)
		honest, fork := a.open(a.log.Sign(1000)), a.open(a.log.Fork("fork", 900).Sign(1001))
		must.Do(a.Mirrors.Of(honest.LogID()).Consult(t.Context(), honest.Tree()))
		a.log.Set(simlog.Dark)
		verdict, bridge := a.Examine(honest)
		if verdict != ledger.Consistent || bridge == nil || bridge.From != honest.Tree() || bridge.Check() != nil {
			t.Fatalf("the honest head is %v, by %v", verdict, bridge)
		}
		if verdict, bridge := a.Examine(fork); verdict != ledger.Conflicting || bridge != nil {
			t.Fatalf("the fork is %v, by %v", verdict, bridge)
		}
		a.PublishJudged([]home.Judged{{Head: honest, Bridge: bridge}, {Head: fork}})
		if unresolved, forks := a.counts(fork); unresolved != 0 || forks != 1 || a.shown(honest) != "" {
			t.Errorf("%d unresolved, %d forks, and the honest head is public as %q", unresolved, forks, a.shown(honest))
		}
	})
}
