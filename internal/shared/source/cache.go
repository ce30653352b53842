package source

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/mod/sumdb/tlog"
)

// maxCached bounds the tiles of one log to 2 MiB.
const maxCached = 256

// tileCache holds tiles that need not be requested again. Nobody trusts them:
// they are verified with every use.
//
// Tiles verify only as a set. If a set were thrown away whenever one request
// fails, a flaky log would get harder to follow the further a node fell behind.
// The tiles above level 0 and on the right edge stay too, as most sets share them.
type tileCache struct {
	mu      sync.Mutex
	tiles   map[position]*cached
	uses    uint64
	flights map[flightKey]*flight
}

// position names a tile of any width.
type position struct {
	level int
	index int64
}

type cached struct {
	data    []byte
	lastUse uint64
}

// get cuts the tile from the version that is held, if that is wide enough.
func (c *tileCache) get(tile tlog.Tile) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	held, n := c.tiles[position{tile.L, tile.N}], tile.W*tlog.HashSize
	if held == nil || len(held.data) < n {
		return nil
	}
	c.uses++
	held.lastUse = c.uses
	return held.data[:n:n]
}

func (c *tileCache) put(tile tlog.Tile, data []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.tiles == nil {
		c.tiles = map[position]*cached{}
	}
	c.uses++
	at := position{tile.L, tile.N}
	c.tiles[at] = &cached{data, c.uses}
	if len(c.tiles) <= maxCached {
		return
	}
	for other, held := range c.tiles {
		if held.lastUse < c.tiles[at].lastUse {
			at = other
		}
	}
	delete(c.tiles, at)
}

func (c *tileCache) drop(tile tlog.Tile) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.tiles, position{tile.L, tile.N})
}

// DropTiles frees the memory of a log that is not expected to grow.
func (s *Source) DropTiles() {
	s.cache.mu.Lock()
	defer s.cache.mu.Unlock()
	s.cache.tiles = nil
}

// flightKey keeps a poll from waiting behind a question for the same tile.
type flightKey struct {
	tile   tlog.Tile
	urgent bool
}

// flight is a request that is under way.
type flight struct {
	done chan struct{}
	data []byte
	err  error
}

// fetchOnce lets concurrent calls share one fetch of a tile, and keeps the result.
func (c *tileCache) fetchOnce(ctx context.Context, tile tlog.Tile, fetch func(context.Context, tlog.Tile) ([]byte, error)) ([]byte, error) {
	key := flightKey{tile, callOf(ctx).urgent}
	for {
		f, ours := c.board(key)
		if ours {
			if f.data, f.err = fetch(ctx, tile); f.err == nil {
				c.put(tile, f.data)
			}
			c.land(key, f, ctx.Err())
			return f.data, f.err
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-f.done:
		}
		// The other call may have had less time or patience than this one.
		if !errors.Is(f.err, errAbandoned) && !IsThrottled(f.err) {
			return f.data, f.err
		}
	}
}

var errAbandoned = errors.New("the caller gave up")

func (c *tileCache) board(key flightKey) (f *flight, ours bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if f = c.flights[key]; f != nil {
		return f, false
	}
	if c.flights == nil {
		c.flights = map[flightKey]*flight{}
	}
	f = &flight{done: make(chan struct{})}
	c.flights[key] = f
	return f, true
}

func (c *tileCache) land(key flightKey, f *flight, gaveUp error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if f.err != nil && gaveUp != nil {
		f.err = errors.Join(errAbandoned, f.err)
	}
	delete(c.flights, key)
	close(f.done)
}
