package mix

import (
	"hash/maphash"
	"slices"

	"keelstone.example/treepollen/internal/visitor"
)

// CrowdSize is the number of distinct clients that make a crowd.
const CrowdSize = 50

// crowd counts distinct clients by keyed hash. A collision can only make it
// count too few, so the hash need not be cryptographic.
type crowd struct {
	key   maphash.Seed
	seen  [CrowdSize]uint64
	count int
}

func newCrowd() crowd { return crowd{key: maphash.MakeSeed()} }

func (c *crowd) full() bool { return c.count == CrowdSize }

func (c *crowd) add(who visitor.ID) {
	if c.full() {
		return
	}
	if sum := maphash.Bytes(c.key, who[:]); !slices.Contains(c.seen[:c.count], sum) {
		c.seen[c.count] = sum
		c.count++
	}
}

// moment is a place in the order of a core's events, and the step in which it
// fell. The order is exact, so "since the head came" needs no clock.
type moment struct {
	order uint64
	step  int64
}

// pooledCrowd remembers the senders that had a crowd most recently.
type pooledCrowd struct {
	need   int
	latest []report // oldest first, at most need, one for a sender
}

type report struct {
	sender string
	at     moment
}

func (p *pooledCrowd) add(sender string, at moment) {
	p.latest = slices.DeleteFunc(p.latest, func(r report) bool { return r.sender == sender })
	p.latest = append(p.latest, report{sender, at})
	if len(p.latest) > p.need {
		p.latest = slices.Delete(p.latest, 0, 1)
	}
}

// start returns the latest moment since which enough senders have had a crowd,
// or the zero moment. Fewer liars than that cannot move it past an honest crowd.
func (p *pooledCrowd) start() moment {
	if p.need == 0 || len(p.latest) < p.need {
		return moment{}
	}
	return p.latest[0].at
}
