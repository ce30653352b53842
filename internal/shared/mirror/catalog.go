package mirror

import (
	"context"
	"sync"
	"sync/atomic"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
)

// catalog knows which tiles are on the shelf, at a bit each, so that the usual
// question about an old size is answered without the disk. It also collects what
// reads find out. It is safe for concurrent use.
type catalog struct {
	// unshelved counts the tiles that were read and verified.
	unshelved atomic.Int64

	mu       sync.Mutex
	children map[place]*[tileWidth / 64]uint64
	// complete is set once the shelf has been gone through.
	complete bool
	// damaged holds the entries of tiles that failed to verify.
	damaged spanSet
}

func (c *catalog) mayHave(at place) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	bits, slot := c.children[at.parent()], uint8(at.index)
	return !c.complete || bits != nil && bits[slot/64]>>(slot%64)&1 == 1
}

func (c *catalog) isEmpty() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.complete && len(c.children) == 0
}

func (c *catalog) note(at place, stored bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.children == nil {
		c.children = map[place]*[tileWidth / 64]uint64{}
	}
	bits, slot := c.children[at.parent()], uint8(at.index)
	if bits == nil {
		bits = new([tileWidth / 64]uint64)
		c.children[at.parent()] = bits
	}
	if bits[slot/64] &^= 1 << (slot % 64); stored {
		bits[slot/64] |= 1 << (slot % 64)
	} else if *bits == [len(bits)]uint64{} {
		delete(c.children, at.parent())
	}
}

// read goes through the shelf. That takes too long for a node to wait for it at start.
func (c *catalog) read(ctx context.Context, s shelf) {
	var pacer clock.Pacer
	tiles := s.key(kindTile)
	s.store.Scan(tiles, kv.End(tiles), func(key, _ []byte) bool {
		c.note(placeEnding(key), true)
		pacer.Pace()
		return ctx.Err() == nil
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	c.complete = ctx.Err() == nil
}

func (c *catalog) noteDamage(at place) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.damaged.add(at.entries())
}

func (c *catalog) takeDamage() (damaged spanSet) {
	c.mu.Lock()
	defer c.mu.Unlock()
	damaged, c.damaged = c.damaged, nil
	return damaged
}
