package mirror

import (
	"context"
	"errors"
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/peer"
)

// The methods with which auditors share their hashes. Callers verify every
// answer against their own tip.
const (
	GetLink  peer.Method[LinkRequest, LinkReply]   = "mirror.link/1"
	GetTiles peer.Method[TilesRequest, TilesReply] = "mirror.tiles/1"
)

const (
	// pageTiles is the most tiles in a TilesReply.
	pageTiles = 64
	// Each peer may make callRate calls a second, and callBurst at once.
	callRate  = 30
	callBurst = 200
)

// LinkRequest asks for the link from a size to the auditor's tip.
type LinkRequest struct {
	Log  head.LogID
	Size int64
}

// LinkReply is that link, or empty if the auditor does not know the size. The
// link from the tip to itself says nothing, so in its place comes one along the
// tip's right edge, which the caller needs before it can verify the newest tiles.
type LinkReply struct {
	From  head.Tree
	Tip   []byte
	Proof head.Proof
}

// TilesRequest asks for the tiles of one level with an index in [From, To).
type TilesRequest struct {
	Log      head.LogID
	Level    int
	From, To int64
}

// TilesReply holds the last of them that the auditor has, in falling order.
type TilesReply struct {
	Tiles []StoredTile
}

// StoredTile is as much of a tile as an auditor knows.
type StoredTile struct {
	Index  int64
	Pieces []byte
}

func (s *Set) serveLink(_ context.Context, from string, request LinkRequest) (LinkReply, error) {
	m, err := s.admit(from, request.Log)
	if err != nil {
		return LinkReply{}, err
	}
	size := request.Size
	m.mu.Lock()
	if size == m.branch.size() {
		size = min(m.branch.tail.Span.Lo, size&(size-1))
	}
	m.mu.Unlock()
	link, ok := m.linkFrom(size)
	if !ok {
		return LinkReply{}, nil
	}
	return LinkReply{From: link.From, Tip: link.To.Bytes(), Proof: link.Proof}, nil
}

func (s *Set) serveTiles(_ context.Context, from string, request TilesRequest) (reply TilesReply, err error) {
	m, err := s.admit(from, request.Log)
	if err != nil {
		return reply, err
	}
	if caller, _ := s.env.Directory.Get().Node(from); caller.Role != directory.Auditor {
		return reply, errors.New("only auditors may copy tiles")
	}
	if request.Level < 0 || request.Level >= levels || request.From < 0 || request.To <= request.From {
		return reply, errors.New("no such tiles")
	}
	m.mu.Lock()
	edge, pieces := edgeAt(request.Level, m.branch.tail.Span.Lo).index, m.stored.edge[request.Level]
	m.mu.Unlock()
	if request.From <= edge && edge < request.To && len(pieces) > 0 {
		reply.Tiles = append(reply.Tiles, StoredTile{edge, pieces})
	}
	if end := min(request.To, edge); request.From < end {
		m.shelf.scanTiles(request.Level, request.From, end, func(index int64, pieces []byte) bool {
			reply.Tiles = append(reply.Tiles, StoredTile{index, slices.Clone(pieces)})
			return len(reply.Tiles) < pageTiles
		})
	}
	return reply, nil
}

// admit charges a call to its caller's share, and finds the mirror that it is for.
func (s *Set) admit(caller string, log head.LogID) (*Mirror, error) {
	if !s.callers.Take(caller, 1) {
		return nil, errors.New("too many calls")
	}
	if m := s.Of(log); m != nil {
		return m, nil
	}
	return nil, errors.New("unknown log")
}
