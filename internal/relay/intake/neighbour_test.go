package intake

import (
	"bytes"
	"slices"
	"testing"

	"keelstone.example/treepollen/internal/shared/api"
)

func TestAHeadWithoutItsBlankLineLeavesTheNextOneWhole(t *testing.T) {
	r := startRelay(t)
	text, signature, _ := bytes.Cut(note(1), []byte("\n\n"))
	for _, rest := range [][]byte{nil, signature} {
		r.handIn(slices.Concat(note(2), text, []byte("\n"), rest, note(3), note(4))).want(t, 422, api.Durable, api.BadSignature, api.Durable, api.Durable)
	}
}
