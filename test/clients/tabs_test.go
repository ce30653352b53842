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

func TestTabsOnOneLocalStorageLoseNoHead(t *testing.T) { addInTabs(t, "localStorage") }

func TestTabsWhoseWrapperEncodesLocalStorageLoseNoHead(t *testing.T) { addInTabs(t, "encoding") }

func addInTabs(t *testing.T, storage string) {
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
			answer, err := tab("addInTab", must.Get(json.Marshal(map[string]any{"options": options, "notes": notes, "storage": storage})))
			if err != nil || json.Unmarshal(answer, &stored[i]) != nil {
				t.Errorf("tab %d gives %q, %v", i, answer, err)
			}
		})
	}
	if adding.Wait(); slices.Max(stored) != tabs*each {
		t.Errorf("of %d added heads, the tabs saw %v as they ended", tabs*each, stored)
	}
}

func TestATabWithAStorageOfItsOwnHoldsNoOtherUp(t *testing.T) {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on the PATH")
	}
	tab, options := startChromium(t, path), scriptedEdition(t, nodedir.NewKey(), 1, signer.Config(), nil)
	call[int](t, tab, "addInTab", map[string]any{"options": options, "notes": []string{string(signer.Sign(head.Tree{N: 1}))}, "storage": "sessionStorage"})
	if held := call[int](t, tab, "heldLocks", nil); held > 0 {
		t.Errorf("it holds %d locks", held)
	}
}
