package budget

import (
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// counted is a head, with the form of its signature.
type counted struct {
	key  feed.Key
	form head.Form
}

// A census counts the checkpoints that a log must have signed to give some heads. Anyone can make one head
// of each form from one checkpoint, by removing signature lines. So of each size, only the commonest form counts.
type census struct {
	sizes       map[int64][]formCount
	checkpoints int
}

type formCount struct {
	form  head.Form
	heads int
}

// change adds a head with by = 1, and removes it with by = -1.
func (c *census) change(h counted, by int) {
	if c.sizes == nil {
		c.sizes = map[int64][]formCount{}
	}
	size := entry.SizeOf(h.key)
	before := c.commonest(size).heads
	at := slices.IndexFunc(c.sizes[size], func(f formCount) bool { return f.form == h.form })
	if at < 0 {
		at, c.sizes[size] = len(c.sizes[size]), append(c.sizes[size], formCount{form: h.form})
	}
	c.sizes[size][at].heads += by
	after := c.commonest(size).heads
	c.checkpoints += after - before
	if after == 0 {
		delete(c.sizes, size)
	}
}

func (c *census) commonest(size int64) (most formCount) {
	for _, f := range c.sizes[size] {
		if f.heads > most.heads {
			most = f
		}
	}
	return most
}

// counts reports whether h stands for one of the checkpoints.
func (c *census) counts(h counted) bool { return c.commonest(entry.SizeOf(h.key)).form == h.form }
