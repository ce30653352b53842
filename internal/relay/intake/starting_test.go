package intake

import (
	"slices"
	"testing"

	"keelstone.example/treepollen/internal/shared/api"
)

func TestARelayThatHasNotCaughtUpCallsNoKeyUnknown(t *testing.T) {
	r, strange := startRelay(t), strangeLog.Head().Note
	r.notReady.Store(true)
	r.handIn(strange).want(t, 503, api.Retry)
	r.post(honeybeePath, ctBody("sths", named(strangeCTLog))).want(t, 503, api.Retry)
	r.handIn(forged(1)).want(t, 422, api.BadSignature)
	r.notReady.Store(false)
	r.handIn(strange).want(t, 422, api.UnknownKey)
}

func TestHeadsThatAStartingRelayCannotKnowAreNoFlood(t *testing.T) {
	r, strange := startRelay(t), strangeLog.Head().Note
	r.notReady.Store(true)
	for range 20 {
		r.handIn(slices.Repeat([][]byte{strange}, api.MaxHeads)...).want(t, 503, slices.Repeat([]string{api.Retry}, api.MaxHeads)...)
	}
}
