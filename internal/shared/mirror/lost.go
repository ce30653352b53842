package mirror

import (
	"context"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
)

// An earlier release's edition names no former keys, so a log that it removed has no mirror, but still has hashes on
// disk. A new disk takes them as unhung ones, which count once the log is listed again and they hang from a tip.

// listLost names the logs of which an auditor has hashes, and its directory no key.
const listLost peer.Method[struct{}, []head.LogID] = "mirror.lost"

func (s *Set) serveLost(context.Context, string, struct{}) (lost []head.LogID, err error) {
	space := kv.Key(kv.SpaceMirror)
	for from := space; from != nil; {
		var found *shelf
		s.env.Store.Scan(from, kv.End(space), func(key, _ []byte) bool {
			if len(key) > len(space)+len(head.LogID{}) {
				found = &shelf{s.env.Store, head.LogID(key[len(space):])}
			}
			return found == nil
		})
		if found == nil {
			break
		}
		if _, known := s.env.Directory.Get().Known().ByID(found.log); !known && len(found.allEdges()) > 0 {
			lost = append(lost, found.log)
		}
		from = kv.End(kv.Key(kv.SpaceMirror, found.log[:]))
	}
	return lost, nil
}

// allEdges has those that are set aside, and that of the stored tip.
func (s shelf) allEdges() []rightEdge {
	data, _ := s.store.Get(s.key(kindState))
	saved, err := peer.Decode[state](data)
	if err != nil {
		return s.asides()
	}
	own := rightEdge{Tail: saved.Tail}
	for level := range own.Tiles {
		own.Tiles[level] = s.edge(level)
	}
	return append(s.asides(), own)
}

// copyLost asks each auditor once for each such log, unless this disk has a tip of its own.
func (s *Set) copyLost(ctx context.Context, source string) error {
	logs, err := callOnce(ctx, s, listLost, source, struct{}{})
	for _, log := range logs {
		own := shelf{s.env.Store, log}
		_, hasTip := own.store.Get(own.key(kindState))
		if _, copied := own.store.Get(own.key(kindLost, []byte(source))); copied || hasTip {
			continue
		}
		keep := func(page unhungPage) { s.keepLost(own, page) }
		if _, err := s.readUnhung(ctx, source, unhungRequest{Log: log, Lost: true}, keep); err != nil {
			return err
		}
		var done kv.Batch
		done.Set(own.key(kindLost, []byte(source)), nil)
		own.store.Write(&done)
	}
	return err
}

// keepLost writes behind no mirror's back, though an edition may list the log at any moment.
func (s *Set) keepLost(own shelf, page unhungPage) {
	s.mu.RLock()
	m := s.mirrors[own.log]
	if m == nil {
		s.keepingLost.Lock()
		own.keepUnhung(page, func(place) {})
		s.keepingLost.Unlock()
	}
	if s.mu.RUnlock(); m != nil {
		m.keepUnhung(page)
	}
}
