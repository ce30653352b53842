package feed

import (
	"cmp"
	"slices"
)

// maxTail is a few tours' worth of entries.
const maxTail = 2 * MaxKeys

// tail is the end of the order of arrival, which every visitor reads.
type tail struct {
	// All positions after from are in listings.
	from     uint64
	listings []Listing
}

func (t *tail) add(l Listing) {
	if len(t.listings) == maxTail {
		t.from = t.listings[maxTail/4-1].Position
		t.listings = slices.Delete(t.listings, 0, maxTail/4)
	}
	t.listings = append(t.listings, l)
}

func (t *tail) find(position uint64) (int, bool) {
	return slices.BinarySearchFunc(t.listings, position, func(l Listing, target uint64) int { return cmp.Compare(l.Position, target) })
}

func (t *tail) remove(position uint64) {
	if i, found := t.find(position); found {
		t.listings = slices.Delete(t.listings, i, i+1)
	}
}

// between gives the listings after one position and up to another, without copying them.
func (t *tail) between(after, last uint64) []Listing {
	lo, _ := t.find(after + 1)
	hi, _ := t.find(last + 1)
	return t.listings[lo:hi]
}
