package judge

import (
	"slices"
	"testing"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestARelayThatBringsTheEditionGetsTheLastHeadsOfALogThatIsListedAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		a := newAlone(t)
		want, logs := a.LastHeads(), a.cluster.Directory().Spec().Logs
		a.cluster.Amend(func(spec *directory.Spec) { spec.Logs = nil })
		a.restart()
		must.Do(a.env.Directory.Offer(a.cluster.Amend(func(spec *directory.Spec) { spec.Logs = logs }).Bytes()))
		if got := a.LastHeads(); len(want) != 2 || !slices.Equal(got, want) {
			t.Errorf("it names %d heads, and had named %d", len(got), len(want))
		}
	})
}
