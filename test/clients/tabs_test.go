package clients

import (
	"encoding/json"
	"os/exec"
	"slices"
	"sync"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestTabsOnOneLocalStorageLoseNoHead(t *testing.T) {
	const tabs, each = 3, 40
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on the PATH")
	}
	options := scriptedEdition(t, nodedir.NewKey(), 1, signer.Config(), nil)
	var adding sync.WaitGroup
	stored := make([]int, tabs)
	for i, tab := range startTabs(t, path, tabs) {
		var notes []string
		for n := range each {
			notes = append(notes, string(signer.Sign(head.Tree{N: int64(1 + i*each + n)})))
		}
		adding.Go(func() {
			answer, err := tab("addInTab", must.Get(json.Marshal(map[string]any{"options": options, "notes": notes})))
			if err != nil || json.Unmarshal(answer, &stored[i]) != nil {
				t.Errorf("tab %d gives %q, %v", i, answer, err)
			}
		})
	}
	if adding.Wait(); slices.Max(stored) != tabs*each {
		t.Errorf("of %d added heads, the tabs saw %v as they ended", tabs*each, stored)
	}
}
