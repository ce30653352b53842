package clients

import (
	"strings"
	"testing"

	"keelstone.example/treepollen/head/headtest"
)

func TestBothClientsHoldAHeadThatWasCopiedWithPadding(t *testing.T) {
	logs, note := headtest.Logs(signer), string(signer.Sign(history.Tree(5)))
	padded := strings.ReplaceAll(note, "\n", "   \n")
	if h, err := logs.OpenHeld([]byte(padded)); string(h.Bytes()) != note {
		t.Errorf("Go gives %v", err)
	}
	inEachEngine(t, func(t *testing.T, js engine) {
		if got := call[[]string](t, js, "heldHeads", map[string]any{"logs": logs.Configs(), "cases": []string{padded}}); got[0] != note {
			t.Errorf("JavaScript gives %q", got)
		}
	})
}
