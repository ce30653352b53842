package timing

import (
	"os"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/must"
)

func TestAHookAllocatesNothing(t *testing.T) {
	if allocations := testing.AllocsPerRun(100, func() { defer Sync.Since(time.Now()) }); allocations > 0 {
		t.Errorf("%v allocations", allocations)
	}
}

func TestTheManualNamesEveryPhase(t *testing.T) {
	manual := string(must.Get(os.ReadFile("../../../docs/metrics.md")))
	for _, p := range Phases {
		if !strings.Contains(manual, "`"+p.Name+"`") {
			t.Errorf("docs/metrics.md lacks the phase %s", p.Name)
		}
	}
}

func BenchmarkHook(b *testing.B) {
	for b.Loop() {
		Sync.Since(time.Now())
	}
}
