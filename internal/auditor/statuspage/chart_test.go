package statuspage

import (
	"errors"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/auditor/lookout"
	"keelstone.example/treepollen/internal/shared/api"
)

func TestAMinutePastTheGoalIsNotPaintedAsHealthy(t *testing.T) {
	now, late := time.Unix(6e8, 0), (api.ExposureGoal + time.Minute).Seconds()
	var onTop string // at the goal's line
	for _, b := range chartOf([]lookout.Minute{{Began: now, Slowest: late, Middle: late, Late: true}}, now).Bars {
		if b.Height >= heightOf(api.ExposureGoal.Seconds()) {
			onTop = b.Class
		}
	}
	var symptom error
	if onTop == "middle" {
		symptom = errors.New("the median's bar, in the healthy colour, hides the late one")
	} else if !strings.Contains(onTop, "overdue") {
		t.Errorf("the bar has the class %q", onTop)
	}
	if symptom != nil {
		t.Error(symptom)
	}
}
