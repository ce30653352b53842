package intake

import (
	"errors"
	"testing"

	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
)

func TestAFullRelayReadsAForkThatItsMirrorCannotJudge(t *testing.T) {
	r := startRelay(t)
	r.full.Store(true)
	r.handIn(noteLog.Fork("old", 1).Sign(1001).Note).want(t, 503, api.Retry)
	r.full.Store(false)
	must.Do(r.stop())
	var symptom error
	if r.verified() == 0 {
		symptom = errors.New("the fork was dropped unread, and needs its client's next try")
	}
	knownbug.Expect(t, "K48", symptom)
}
