package library

import (
	"testing"

	"keelstone.example/treepollen/internal/machine/must"
)

func TestOneTurnOfScrubbingFindsThatAllPagesAreGone(t *testing.T) {
	f := newFixture(t, 3000)
	f.stockUp(f.sim.Branch)
	for _, digest := range f.shelf.digests() {
		must.Do(f.shelf.files.Delete(digest.String()))
	}
	s := newStock(f.Library)
	s.scrubbed = s.scrubbed.Add(-scrubPause)
	if s.scrub(); f.shelf.size() > 0 {
		t.Errorf("%d pages that are gone can still be promised", len(f.shelf.digests()))
	}
}
