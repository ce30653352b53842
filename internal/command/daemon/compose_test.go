package daemon

import (
	"os"
	"regexp"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/must"
)

func TestComposeLetsAnAuditorFinishItsRequests(t *testing.T) {
	setting := regexp.MustCompile(`stop_grace_period: (\S+)`).FindSubmatch(must.Get(os.ReadFile("../../../examples/compose/compose.yaml")))
	if setting == nil {
		t.Fatal("the example sets no time to stop")
	}
	if grace := must.Get(time.ParseDuration(string(setting[1]))); grace <= drainTime {
		t.Errorf("it is killed after %v, and its requests may take %v", grace, drainTime)
	}
}
