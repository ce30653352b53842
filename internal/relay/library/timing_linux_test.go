package library

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"keelstone.example/treepollen/internal/machine/blobs"
	"keelstone.example/treepollen/internal/machine/must"
)

// A log probes with its tag, to learn whether the victim has just brought that. TMPDIR must be on a disk.
// While there is no veil, the processor's own cache shows a few microseconds.
func TestALookUpTakesAsLongWhoeverCameBefore(t *testing.T) {
	if os.Getenv("TREEPOLLEN_TIMING") != "1" {
		t.Skip("set TREEPOLLEN_TIMING=1 to time a real disk")
	}
	const probes, gap, hidden = 1000, 32, 20 * time.Microsecond
	f, random := newFixture(t, 2*probes*gap), rand.New(rand.NewPCG(1, 2))
	dir := t.TempDir()
	f.shelf.files = blobs.NewFolder(dir)
	f.stockUp(f.sim.Branch)
	newStock(f.Library).plan(f.open(), true)
	probe := func(note []byte) time.Duration {
		began := time.Now()
		if f.recall(note).Entry == nil {
			t.Fatal("a head is not found")
		}
		return time.Since(began)
	}
	evictAll := func() {
		for _, digest := range f.shelf.digests() {
			file := must.Get(os.Open(filepath.Join(dir, digest.String())))
			must.Do(errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
		}
	}
	for _, state := range []string{"in the cache", "out of it, before a survey", "out of it"} {
		if state == "out of it" {
			evictAll()
		}
		if state != "out of it, before a survey" {
			f.shelf.survey()
		}
		var took [2][]time.Duration
		for _, place := range random.Perm(probes) {
			if state != "in the cache" {
				evictAll()
			}
			notes, other := [][]byte{f.aged(1 + place*gap), f.aged(1 + (place+probes)*gap)}, random.IntN(2)
			probe(notes[other])
			took[other] = append(took[other], probe(notes[0]))
		}
		median := func(all []time.Duration) time.Duration { return slices.Sorted(slices.Values(all))[len(all)/2] }
		same, another := median(took[0]), median(took[1])
		t.Logf("%s: %v after the same head, and %v after another", state, same, another)
		if (same - another).Abs() > hidden {
			t.Errorf("%s, the two can be told apart", state)
		}
	}
}
