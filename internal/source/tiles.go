package source

import (
	"context"
	"errors"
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

	parallelTiles = 4
)

// Tiles is a set of tiles, all verified against the root of one tree.
type Tiles map[tlog.Tile][]byte

// Tiles returns the tiles of tree that hold the given leaves, every tile above
// those, and the partial tiles on the tree's right edge.
func (s *Source) Tiles(ctx context.Context, tree head.Tree, leaves []int64) (Tiles, error) {
	if tree.N == 0 {
		return nil, nil
	}
	indexes := make([]int64, len(leaves))
	for i, leaf := range leaves {
		indexes[i] = tlog.StoredHashIndex(0, leaf)
	}
	return s.readTiles(ctx, tree, func(hashes tlog.HashReader) error {
		_, err := hashes.ReadHashes(indexes)
		return err
	})
}

func (s *Source) linkByTiles(ctx context.Context, size int64, to head.Tree) (from head.Tree, proof head.Proof, err error) {
	from.N = size
	_, err = s.readTiles(ctx, to, func(hashes tlog.HashReader) (err error) {
		if proof, err = tlog.ProveTree(to.N, size, hashes); err != nil {
			return err
		}
		// A second read verifies all the tiles again, and only a power of two needs it.
		var implied bool
		if from.Hash, implied = head.ImpliedRoot(size, to, proof); !implied {
			from.Hash, err = tlog.TreeHash(size, hashes)
		}
		return err
	})
	if err != nil {
		return head.Tree{}, nil, err
	}
	return from, proof, head.CheckConsistency(from, to, proof)
}

// readTiles lets read take hashes from tree, and returns the tiles that it took.
func (s *Source) readTiles(ctx context.Context, tree head.Tree, read func(tlog.HashReader) error) (Tiles, error) {
	for fresh := false; ; fresh = true {
		reader := &tileReader{ctx: ctx, source: s, verified: Tiles{}, fresh: fresh}
		err := read(tlog.TileHashReader(tree, reader))
		switch {
		case err == nil:
			s.spare.settle(reader.verified)
			return reader.verified, nil
		case reader.failed.Load():
			return nil, err
		}
		// The tiles do not add up. Spare ones may be wrong, or of another branch.
		s.spare.clear()
		if !reader.usedSpare {
			return nil, err
		}
	}
}

// tileReader fetches tiles for tlog, which verifies them.
type tileReader struct {
	ctx      context.Context
	source   *Source
	verified Tiles
	// fresh forbids spare tiles.
	fresh, usedSpare bool
	// failed tells a tile that did not come from one that did not verify.
	failed atomic.Bool
}

func (*tileReader) Height() int { return TileHeight }

func (r *tileReader) ReadTiles(tiles []tlog.Tile) ([][]byte, error) {
	data := make([][]byte, len(tiles))
	var group errgroup.Group
	group.SetLimit(parallelTiles)
	for i, tile := range tiles {
		if data[i] = r.verified[tile]; data[i] != nil {
			continue
		}
		if data[i] = r.source.spare.get(tile); data[i] != nil && !r.fresh {
			r.usedSpare = true
			continue
		}
		// Requests under way finish after a failure, which spares their connections.
		group.Go(func() (err error) {
			if r.failed.Load() {
				return nil
			}
			if data[i], err = r.source.fetchTile(r.ctx, tile); err != nil {
				r.failed.Store(true)
				return err
			}
			r.source.spare.put(tile, data[i])
			return nil
		})
	}
	return data, group.Wait()
}

func (r *tileReader) SaveTiles(tiles []tlog.Tile, data [][]byte) {
	for i, tile := range tiles {
		r.verified[tile] = data[i]
	}
}

// fetchTile gets the hashes of tile, if need be by cutting a wider version of it.
func (s *Source) fetchTile(ctx context.Context, tile tlog.Tile) (data []byte, err error) {
	for _, width := range s.widths(tile) {
		version := tile
		version.W = width
		failure := s.server.get(ctx, s.tilePath(version), 2*TileWidth*tlog.HashSize, func(body []byte) error {
			if len(body) != width*tlog.HashSize {
				return fmt.Errorf("the tile has %d bytes, not %d", len(body), width*tlog.HashSize)
			}
			data = body[:tile.W*tlog.HashSize]
			return nil
		})
		if failure == nil {
			return data, nil
		}
		if err == nil {
			err = failure
		}
		// Object stores say 403 or 400 for a missing file as well as 404.
		if status := statusError(0); !errors.As(failure, &status) || status/100 != 4 {
			break
		}
	}
	return nil, err
}

// widths lists the versions of tile that a log may have: the tile itself, the
// full one that replaces it, and the one in the newest tree.
func (s *Source) widths(tile tlog.Tile) []int {
	if tile.W == TileWidth {
		return []int{TileWidth}
	}
	widths := []int{tile.W, TileWidth}
	if newest := s.newest.Load()>>(TileHeight*tile.L) - tile.N*TileWidth; newest > int64(tile.W) && newest < TileWidth {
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
