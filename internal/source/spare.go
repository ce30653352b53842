package source

import (
	"maps"
	"sync"

	"golang.org/x/mod/sumdb/tlog"
)

// maxSpare bounds the spare tiles of one log to about 1 MiB.
const maxSpare = 128

// spare holds tiles that need not be requested again. Nobody trusts them: they
// are verified with every use.
//
// Tiles verify only as a set. If a set were thrown away whenever one request
// fails, a flaky log would get harder to follow the further a node fell behind.
// The partial tiles above level 0 stay too. They change rarely, so that most
// polls fetch a single tile.
type spare struct {
	mu    sync.Mutex
	tiles Tiles
}

func (s *spare) get(tile tlog.Tile) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.tiles[tile]
}

func (s *spare) put(tile tlog.Tile, data []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.tiles == nil || len(s.tiles) >= maxSpare {
		s.tiles = Tiles{}
	}
	s.tiles[tile] = data
}

// settle drops what a successful read has used up or superseded.
func (s *spare) settle(used Tiles) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.tiles, func(tile tlog.Tile, _ []byte) bool {
		if tile.W == TileWidth {
			return used[tile] != nil
		}
		return tile.L == 0 || used[tile] == nil
	})
}

func (s *spare) clear() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tiles = nil
}
