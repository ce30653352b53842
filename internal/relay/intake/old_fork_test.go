package intake

import (
	"testing"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
)

func TestAFullRelayReadsAForkThatItsMirrorCannotJudge(t *testing.T) {
	r := startRelay(t)
	r.full.Store(true)
	r.handIn(noteLog.Fork("old", 1).Sign(1001).Note).want(t, 503, api.Retry)
	r.full.Store(false)
	must.Do(r.stop())
	r.wantCalls(t, "Mix 1001")
}
