package source

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	"keelstone.example/treepollen/head"
)

const (
	// TileHeight and TileWidth are the shape of a tile in every known log.
	TileHeight = 8
	TileWidth  = 1 << TileHeight
	// TileBytes is the length of a finished tile.
	TileBytes = TileWidth * tlog.HashSize

	parallelTiles = 4
)

// Tiles is a set of tiles, all verified against the root of one tree. Their
// bytes are shared, and must not be modified.
type Tiles map[tlog.Tile][]byte

// ProofTiles returns just the tiles of to that give its root at size and the
// proof from there. They include its right edge.
func (s *Source) ProofTiles(ctx context.Context, size int64, to head.Tree) (Tiles, error) {
	if err := checkPrefix(size, to); err != nil {
		return nil, err
	}
	switch {
	case to.N == 0:
		return nil, nil
	case size == 0 || size == to.N:
		return s.readTiles(ctx, to, func(hashes tlog.HashReader) error {
			_, err := hashes.ReadHashes(nil) // Any read verifies the right edge.
			return err
		})
	}
	_, tiles, err := s.linkByTiles(ctx, size, to)
	return tiles, err
}

// FullTile reads the hashes of one finished tile. Unlike everything else from
// a Source they are not verified: the caller must know what they add up to.
func (s *Source) FullTile(ctx context.Context, level int, index int64, into *[TileBytes]byte) error {
	return s.readTile(Question(ctx), tlog.Tile{H: TileHeight, L: level, N: index, W: TileWidth}, into[:])
}

func (s *Source) linkByTiles(ctx context.Context, size int64, to head.Tree) (link, Tiles, error) {
	l := link{from: head.Tree{N: size}}
	tiles, err := s.readTiles(ctx, to, func(hashes tlog.HashReader) (err error) {
		if l.proof, err = tlog.ProveTree(to.N, size, hashes); err != nil {
			return err
		}
		// A second read verifies all the tiles again, and only a power of two needs it.
		var implied bool
		if l.from.Hash, implied = head.ImpliedRoot(size, to, l.proof); implied {
			return nil
		}
		if l.from.Hash, err = tlog.TreeHash(size, hashes); err != nil {
			return err
		}
		return head.CheckConsistency(l.from, to, l.proof)
	})
	if err != nil {
		return link{}, nil, err
	}
	s.signed.note(to)
	return l, tiles, nil
}

// readTiles lets read take hashes from tree, and returns the tiles that it took.
func (s *Source) readTiles(ctx context.Context, tree head.Tree, read func(tlog.HashReader) error) (Tiles, error) {
	ctx, cancel := context.WithTimeout(Question(ctx), callLimit)
	defer cancel()
	for fresh := false; ; fresh = true {
		reader := &tileReader{ctx: ctx, source: s, verified: Tiles{}, fresh: fresh}
		err := read(tlog.TileHashReader(tree, reader))
		if reader.failed.Load() {
			return nil, err
		}
		// If the tiles do not add up, cached ones may be wrong, or of another branch.
		// If they do, the caller keeps the finished ones of level 0.
		for _, tile := range reader.asked {
			if err != nil || tile.L == 0 && tile.W == TileWidth {
				s.cache.drop(tile)
			}
		}
		switch {
		case err == nil:
			return reader.verified, nil
		case !reader.usedCache:
			return nil, err
		}
	}
}

// tileReader fetches tiles for tlog, which verifies them.
type tileReader struct {
	ctx      context.Context
	source   *Source
	asked    []tlog.Tile
	verified Tiles
	// fresh forbids cached tiles.
	fresh, usedCache bool
	// failed tells a tile that did not come from one that did not verify.
	failed atomic.Bool
}

func (*tileReader) Height() int { return TileHeight }

func (r *tileReader) ReadTiles(tiles []tlog.Tile) ([][]byte, error) {
	r.asked = append(r.asked, tiles...)
	data := make([][]byte, len(tiles))
	var group errgroup.Group
	group.SetLimit(parallelTiles)
	for i, tile := range tiles {
		if data[i] = r.verified[tile]; data[i] != nil {
			continue
		}
		if data[i] = r.source.cache.get(tile); data[i] != nil && !r.fresh {
			r.usedCache = true
			continue
		}
		// Requests under way finish after a failure, which spares their connections.
		group.Go(func() (err error) {
			if r.failed.Load() {
				return nil
			}
			if data[i], err = r.source.cache.fetchOnce(r.ctx, tile, r.source.fetchTile); err != nil {
				r.failed.Store(true)
			}
			return err
		})
	}
	return data, group.Wait()
}

func (r *tileReader) SaveTiles(tiles []tlog.Tile, data [][]byte) {
	for i, tile := range tiles {
		r.verified[tile] = data[i]
	}
}

func (s *Source) fetchTile(ctx context.Context, tile tlog.Tile) ([]byte, error) {
	data := make([]byte, tile.W*tlog.HashSize)
	return data, s.readTile(ctx, tile, data)
}

func (s *Source) readTile(ctx context.Context, tile tlog.Tile, into []byte) error {
	end := (tile.N*TileWidth + int64(tile.W)) << (TileHeight * tile.L)
	return s.unlessPruned(tile.L, end, func() error { return s.readAnyWidth(ctx, tile, into) })
}

// readAnyWidth gets the hashes of tile, if need be by cutting a wider version of it.
func (s *Source) readAnyWidth(ctx context.Context, tile tlog.Tile, into []byte) (missing error) {
	for _, width := range s.widths(tile) {
		version := tile
		version.W = width
		err := s.server.getHashes(ctx, s.tilePath(version), 2*TileBytes, func(body []byte) error {
			// Some servers answer at a partial tile's address with the tile as it is now.
			if len(body) < width*tlog.HashSize || len(body) > TileBytes || len(body)%tlog.HashSize != 0 {
				return fmt.Errorf("the tile has %d bytes, not %d", len(body), width*tlog.HashSize)
			}
			copy(into, body)
			return nil
		})
		if !isMissing(err) {
			return err
		}
		if missing == nil {
			missing = err
		}
	}
	return missing
}

// widths lists the versions of tile that a log may have: the tile itself, the
// full one that replaces it, and the one in the newest tree.
func (s *Source) widths(tile tlog.Tile) []int {
	if tile.W == TileWidth {
		return []int{TileWidth}
	}
	widths := []int{tile.W, TileWidth}
	if newest := s.signed.newest().N>>(TileHeight*tile.L) - tile.N*TileWidth; newest > int64(tile.W) && newest < TileWidth {
		widths = append(widths, int(newest))
	}
	return widths
}

func (s *Source) tilePath(tile tlog.Tile) string {
	if s.log.API == head.APISumDB {
		return tile.Path()
	}
	// Only the checksum database names the height.
	return strings.Replace(tile.Path(), "tile/8/", "tile/", 1)
}
