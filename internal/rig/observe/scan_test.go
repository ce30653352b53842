package observe

import (
	"slices"
	"testing"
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
