package load

import "testing"

func TestProofsAreSkimmedByPlace(t *testing.T) {
	for body, want := range map[string]uint64{
		`{"heads":[{"status":"durable"},{"status":"durable","proof":[]},{"status":"durable","evidence":{"proofs":[[],[]]}}],"pollen":[]}`: 0b010,
		`{"heads":[{"state":"consistent","common":"a\":","proof":["x"]},{"state":"skipped"},{"state":"consistent","proof":[]}]}`:          0b101,
		``: 0,
	} {
		if got := (&attempt{response: response{body: []byte(body)}}).withProofs(); got != want {
			t.Errorf("%s: got %b", body, got)
		}
	}
}
