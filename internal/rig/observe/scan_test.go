package observe

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/almanac"
)

func TestAHeadIsFoundAtEveryOffset(t *testing.T) {
	head := []byte("log.example\n7\nroot\n\n— log.example 0123456789abcdefghijklmnopqrstuvwxyzABCDEFG=\n")
	search := newHeadSearch([][]byte{head})
	for before := range 2 * wordSize {
		data := slices.Concat(make([]byte, before), head)
		if found := search.in(data); len(found) != 1 {
			t.Errorf("at %d, it was found %d times", before, len(found))
		}
		if data[before] ^= 1; len(search.in(data))+len(search.in(data[:len(data)-1])) > 0 {
			t.Errorf("at %d, another head was taken for it", before)
		}
	}
}

func TestAHeadIsFoundInAPage(t *testing.T) {
	log, whole := simlog.New(simlog.Config{Origin: "log.example", Size: 8}), almanac.Range{Level: 3}
	bound := log.Sign(8)
	_, page, _ := almanac.Bind(whole, [][]byte{bound.Note}, almanac.Hashes{whole: log.Root(8)}.Of)
	found := inPage(page, [][]byte{log.Tag(simlog.TagSignature, bound, 1).Note, bound.Note})
	if len(found) != 1 || !slices.Equal(found[0], bound.Note) {
		t.Errorf("found %q", found)
	}
}

// forgeriesOf returns heads that differ from one in a single byte, far from its end.
func forgeriesOf(genuine []byte) (forgeries [][]byte) {
	for at := range len(genuine) - anchor {
		forgery := slices.Clone(genuine)
		forgery[at]++
		forgeries = append(forgeries, forgery)
	}
	return forgeries
}

func TestForgeriesThatEndAlikeAreToldApart(t *testing.T) {
	genuine := simlog.New(simlog.Config{Origin: "log.example", Size: 8}).Sign(8).Note
	forgeries := append(forgeriesOf(genuine), slices.Concat([]byte("longer"), genuine))
	search := newHeadSearch(forgeries)
	for _, forgery := range forgeries {
		if found := search.in(slices.Concat(genuine, forgery, genuine)); len(found) != 1 || !slices.Equal(found[0], forgery) {
			t.Errorf("for %q, it found %q", forgery, found)
		}
	}
}

func BenchmarkSearchAmongGenuineHeads(b *testing.B) {
	genuine := make([]byte, 3300)
	_, _ = rand.NewChaCha8([32]byte{}).Read(genuine) // It never fails.
	search, disk := newHeadSearch(forgeriesOf(genuine)), bytes.Repeat(genuine, 100)
	b.SetBytes(int64(len(disk)))
	for b.Loop() {
		search.in(disk)
	}
}
