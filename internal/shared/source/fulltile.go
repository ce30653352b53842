package source

import (
	"context"

	"golang.org/x/mod/sumdb/tlog"
)

// Question makes the requests under ctx count as one call, so that a log which
// limits its rate serves all of them or none.
func Question(ctx context.Context) context.Context { return asQuestion(ctx) }

// FullTile returns the hashes of one finished tile. Unlike everything else from
// a Source they are not verified: the caller must know what they add up to.
func (s *Source) FullTile(ctx context.Context, level int, index int64) ([]byte, error) {
	return s.fetchTile(asQuestion(ctx), tlog.Tile{H: TileHeight, L: level, N: index, W: TileWidth})
}
