package mirror

import (
	"maps"
	"sync"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/recent"
)

// memory holds some of a branch's finished tiles, authenticated, so that they
// need not be read and hashed again. It is safe for concurrent use.
type memory interface {
	tile(at place) *tile
	outline(at place) *outline
	// writes counts the calls of wrote.
	writes() int
	// read offers a tile that a question has brought from the shelf, with the count
	// from before that. After a later write it may be out of date.
	read(at place, t *tile, writes int)
	// wrote replaces a tile after the shelf has. It is nil if it has gone.
	// edge is the unfinished one of its level.
	wrote(at place, t *tile, edge place)
	// fresh returns an empty memory for the next branch.
	fresh() memory
}

// An outline is the top four layers of a tile whose slots are all known. With
// it, a slot is verified by hashing only its group, an eighth of the tile.
type outline [2 * groups]head.Hash

const (
	groupHeight = runBits // so that a group is one run of a stored tile
	groups      = tileWidth >> groupHeight

	// newestTiles of each level stay whole in a relay's memory, at up to 17 KiB each.
	newestTiles = 8
	// cachedTiles, or up to twice as many, stay in an auditor's, for all logs together.
	cachedTiles = 512
)

// resident is a relay's memory. No question changes it, so the time that an
// answer takes does not tell what other clients have asked.
type resident struct {
	mu       sync.Mutex
	newest   map[place]*tile
	outlines map[place]*outline
}

func newResident() *resident {
	return &resident{newest: map[place]*tile{}, outlines: map[place]*outline{}}
}

func (*resident) writes() int            { return 0 }
func (*resident) read(place, *tile, int) {}
func (*resident) fresh() memory          { return newResident() }

func (r *resident) tile(at place) *tile {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.newest[at]
}

func (r *resident) outline(at place) *outline {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.outlines[at]
}

func (r *resident) wrote(at place, t *tile, edge place) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.newest[at] = t
	maps.DeleteFunc(r.newest, func(held place, t *tile) bool {
		return t == nil || held.level == edge.level && held.index < edge.index-newestTiles
	})
	if t.denseWidth() < tileWidth {
		delete(r.outlines, at)
		return
	}
	var top outline
	for n := rootNode; n < 2*groups; n++ {
		top[n] = t.hash(n)
	}
	r.outlines[at] = &top
}

// tileCache keeps the tiles that an auditor used last.
type tileCache struct {
	mu    sync.Mutex
	tiles recent.Map[cacheKey, *tile]
}

type cacheKey struct {
	owner *cached
	at    place
}

// cached is one branch's part of a tileCache, and an auditor's memory.
type cached struct {
	*tileCache
	written int
}

func (*cached) outline(place) *outline { return nil }
func (c *cached) fresh() memory        { return &cached{tileCache: c.tileCache} }

func (c *cached) writes() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.written
}

func (c *cached) tile(at place) *tile {
	c.mu.Lock()
	defer c.mu.Unlock()
	t, _ := c.tiles.Get(cacheKey{c, at})
	return t
}

func (c *cached) read(at place, t *tile, writes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if writes == c.written {
		c.tiles.Put(cacheKey{c, at}, t)
	}
}

func (c *cached) wrote(at place, t *tile, _ place) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.written++
	c.tiles.Put(cacheKey{c, at}, t)
}
