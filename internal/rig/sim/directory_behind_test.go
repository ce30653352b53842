package sim_test

import (
	"net/http"
	"os"
	"regexp"
	"testing"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestTheGuidesRemedyForDirectoryBehindWorks(t *testing.T) {
	guide := must.Get(os.ReadFile("../../../docs/operating.md"))
	remedy := regexp.MustCompile("`DirectoryBehind`.*`(/v1/directory[^`]*)`").FindSubmatch(guide)
	if remedy == nil {
		t.Fatal("the guide names no route")
	}
	simulate(t, func(t *testing.T) {
		w, _ := quietWorld(t, 3, 1, directory.Timing{})
		behind := directory.NewLive(w.Directory(), nil)
		w.amend(w.auditors[0], func(*directory.Spec) {})
		w.awaitEdition()
		err := behind.Offer(w.Request(w.auditors[0], http.MethodGet, string(remedy[1]), nil).Body.Bytes())
		if err != nil {
			t.Fatal(err)
		}
	})
}
