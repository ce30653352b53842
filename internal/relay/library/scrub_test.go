package library

import (
	"slices"
	"testing"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/heartbeat"
)

func TestOneTurnOfScrubbingFindsThatAllPagesAreGone(t *testing.T) {
	f := newFixture(t, 3000)
	f.stockUp(f.sim.Branch)
	pages := f.shelf.digests()
	for _, digest := range pages {
		must.Do(f.shelf.files.Delete(digest.String()))
	}
	f.shelf.checkSome(nil)
	for _, digest := range pages {
		if f.heartbeat.Vouches(heartbeat.PageKey(digest)) || f.shelf.size() > 0 {
			t.Fatal("the relay vouches for a page that is gone")
		}
	}
}

func TestScrubbingGoesOnPastTheEndOfALap(t *testing.T) {
	f := newFixture(t, 3000)
	f.stockUp(f.sim.Branch)
	pages := f.shelf.digests()
	must.Do(f.shelf.files.Delete(pages[0].String()))
	f.shelf.checkSome(slices.Clone(pages[1:]))
	if f.shelf.get(pages[0]) != nil {
		t.Errorf("a turn with time for all %d pages has missed a lost one", len(pages))
	}
}
