package backlog

import (
	"sort"
	"time"
)

// releases counts the heads that have not ended, by the second in which they had their crowd. The first has some.
type releases []release

type release struct {
	at time.Time
	// last is the number of its last head.
	last uint64
	open int
}

func (r *releases) add(number uint64, now time.Time) {
	if len(*r) == 0 || now.Sub((*r)[len(*r)-1].at) >= time.Second {
		*r = append(*r, release{at: now})
	}
	latest := &(*r)[len(*r)-1]
	latest.last, latest.open = number, latest.open+1
}

// of returns the release of a head that has not ended.
func (r *releases) of(number uint64) *release {
	return &(*r)[sort.Search(len(*r), func(i int) bool { return (*r)[i].last >= number })]
}

// lastUntil is the number of the last head that had its crowd by a time, or zero if all those have ended.
func (r *releases) lastUntil(t time.Time) uint64 {
	if later := sort.Search(len(*r), func(i int) bool { return (*r)[i].at.After(t) }); later > 0 {
		return (*r)[later-1].last
	}
	return 0
}

func (r *releases) end(number uint64) {
	r.of(number).open--
	for len(*r) > 0 && (*r)[0].open == 0 {
		*r = (*r)[1:]
	}
}
