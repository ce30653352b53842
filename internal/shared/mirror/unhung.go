package mirror

import (
	"context"
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
)

// An auditor that has set its edge aside, and has no branch, can show nobody its hashes under a signed tip. So another
// without a branch copies the edges and tiles as they are stored. Like its own, they count only once they hang from a tip.

// getUnhung gives the edges that are set aside, and the tiles from a place on.
const getUnhung peer.Method[unhungRequest, unhungPage] = "mirror.unhung"

const unhungPerPage = pageHashes / tileWidth

type unhungRequest struct {
	Log  head.LogID
	From []byte
	// Lost asks for a log that the directory has lost, with the edge of its tip too.
	Lost bool `cbor:",omitempty"`
}

type unhungPage struct {
	Edges []rightEdge
	Tiles []storedTile
	// Next is empty on the last page.
	Next []byte
}

type storedTile struct{ Place, Data []byte }

func (s *Set) serveUnhung(ctx context.Context, from string, request unhungRequest) (page unhungPage, err error) {
	if request.Lost {
		lost := shelf{s.env.Store, request.Log}
		return s.pageOfTiles(ctx, from, lost, lost.allEdges(), request.From)
	}
	m, err := s.admit(ctx, from, request.Log)
	if err != nil {
		return page, err
	}
	// A branch may begin between two pages.
	if page.Edges = m.asides(); len(page.Edges) == 0 || m.hasBegun() && len(request.From) == 0 {
		return unhungPage{}, nil
	}
	return s.pageOfTiles(ctx, from, m.shelf, page.Edges, request.From)
}

func (s *Set) pageOfTiles(ctx context.Context, caller string, shelf shelf, edges []rightEdge, first []byte) (unhungPage, error) {
	page, prefix := unhungPage{Edges: edges}, shelf.key(kindTile)
	shelf.store.Scan(slices.Concat(prefix, first), kv.End(prefix), func(key, data []byte) bool {
		if at := slices.Clone(key[len(prefix):]); len(page.Tiles) < unhungPerPage {
			page.Tiles = append(page.Tiles, storedTile{at, slices.Clone(data)})
		} else {
			page.Next = at
		}
		return page.Next == nil
	})
	return page, s.copiers.Wait(ctx, caller, len(page.Tiles)/crumbsPerShare)
}

// readUnhung gives keep each page in turn, and reports whether there were any edges.
func (s *Set) readUnhung(ctx context.Context, source string, request unhungRequest, keep func(unhungPage)) (bool, error) {
	for {
		call, cancel := peer.Patient(ctx, callTimeout)
		page, err := getUnhung.Call(call, s.env.Net, source, request)
		cancel()
		if err != nil {
			return false, err
		}
		keep(page)
		if len(page.Next) == 0 {
			return len(page.Edges) > 0, nil
		}
		request.From = page.Next
	}
}

func (m *Mirror) copyUnhung(ctx context.Context, source string) error {
	if m.hasBegun() {
		return nil
	}
	hadEdges, err := m.set.readUnhung(ctx, source, unhungRequest{Log: m.shelf.log}, m.keepUnhung)
	if hadEdges && m.hasBegun() {
		m.HangAsides(ctx)
	}
	return err
}

func (m *Mirror) keepUnhung(page unhungPage) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.shelf.keepUnhung(page, func(at place) { m.branch.catalog.note(at, true) })
}

// keepUnhung overwrites no hash. A tile that differs from the stored one is kept as an ousted one is.
func (s shelf) keepUnhung(page unhungPage, kept func(place)) {
	if len(page.Edges) == 0 {
		return
	}
	var batch kv.Batch
	for _, theirs := range page.Tiles {
		t := decodeTile(theirs.Data)
		root, whole := t.get(rootNode)
		if !whole || len(theirs.Place) != placeBytes {
			continue
		}
		at := placeEnding(theirs.Place)
		data, _ := s.tile(at)
		own := decodeTile(data)
		if stored, held := own.get(rootNode); held && stored != root {
			batch.Set(s.key(kindOusted, root[:]), theirs.Data)
			continue
		} else if held {
			t.refine(own)
		}
		batch.Set(s.tileKey(at), t.encode())
		kept(at)
	}
	edges := s.asides()
	for _, edge := range page.Edges {
		if !slices.ContainsFunc(edges, edge.equal) {
			edges = append(edges, edge)
		}
	}
	batch.Set(s.key(kindAside), peer.Encode(edges))
	s.store.Write(&batch)
}
