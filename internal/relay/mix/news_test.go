package mix

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/shared/round"
)

func TestNewsOfACutoffThatIsYetToComeFreesNothing(t *testing.T) {
	now := time.Unix(1e9, 0)
	core := NewCore(now)
	came, _ := core.Visit(address(0), now)
	core.Hear(round.News{Round: 1, Frees: true, Cutoff: time.Hour}, round.Report{}, now, now)
	if cutoff, _ := core.Step(loneRules, now.Add(time.Minute)); !came.After(cutoff) {
		t.Error("a lone client's head leaves")
	}
}
