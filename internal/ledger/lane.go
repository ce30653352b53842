package ledger

import (
	"keelstone.example/treepollen/internal/entry"
	"keelstone.example/treepollen/internal/feed"
	"keelstone.example/treepollen/internal/source"
)

// isOld reports whether a head or link is from before this node's mirror of a log's tiles. It goes
// by the size, since a publisher can put any lane on its stamp.
func (l *Ledger) isOld(key feed.Key) bool {
	m := l.Mirrors.Of(entry.LogOf(key))
	if m == nil || key[0] == entry.KindEvidence {
		return false
	}
	tip, ok := m.Tip()
	return ok && source.HasTiles(tip.Log()) && m.Precedes(entry.SizeOf(key))
}

// publisherOf is the node that a head's stamp names, if the directory has it. All links share one
// name: no fork needs them to reach a relay, so they can all wait.
func (l *Ledger) publisherOf(e feed.Entry) string {
	if e.Key[0] == entry.KindLink {
		return ""
	}
	stamped, _ := entry.Decode(e.Body) // take finds the error too.
	publisher, _ := l.env.Directory.Get().Node(stamped.Stamp.Publisher)
	return publisher.Name
}
