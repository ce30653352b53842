package mirror

import (
	"bytes"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/kv"
	"keelstone.example/treepollen/internal/peer"
)

// state is the record from which a mirror restarts.
type state struct {
	_        struct{} `cbor:",toarray"`
	Tip      []byte
	Tail     tail
	Began    int64
	Followed bool
	Gaps     spanSet
}

// stored remembers what is in the store, so that only changes are written.
type stored struct {
	state []byte
	edge  [levels][]byte
	tiles [levels]*tile
}

// load restores the mirror. It trusts the log's signature and nothing else.
func (m *Mirror) load(logs *head.Logs) {
	m.timeline.load()
	for level := range levels {
		m.stored.edge[level] = m.shelf.edge(level)
	}
	data, ok := m.shelf.store.Get(m.shelf.key(kindState))
	if !ok {
		return
	}
	saved, err := peer.Decode[state](data)
	tip, tipErr := logs.Open(saved.Tip)
	if err != nil || tipErr != nil || tip.LogID() != m.shelf.log {
		m.logger.Warn("the mirror's tip does not verify; starting again")
		return
	}
	m.began, m.followed = min(max(saved.Began, 0), tip.Size()), saved.Followed
	for _, gap := range saved.Gaps {
		m.gaps.add(span{max(gap.Lo, 0), min(gap.Hi, tip.Size())})
	}
	p, ok := m.storedEdge(tip.Tree(), saved.Tail)
	if !ok {
		m.logger.Warn("the mirror's newest hashes are damaged; keeping only its tip")
		p = rootPatch(tip.Tree())
		m.branch.damaged.add(span{0, tip.Size()})
	}
	m.branch.start(tip, p)
	m.stored.state, m.shown = data, tip
}

// storedEdge returns the stored right edge of tree, if it adds up to the root.
func (m *Mirror) storedEdge(tree head.Tree, end tail) (patch, bool) {
	if !end.fits(tree.N) {
		return patch{}, false
	}
	p := patch{tiles: map[place]*tile{}, tail: end}
	for level, data := range m.stored.edge {
		t := decodeTile(data)
		if t == nil || t.width() != int(end.Span.Lo>>(tileHeight*level)%tileWidth) {
			return patch{}, false
		}
		if len(data) > 0 {
			p.tiles[edgeAt(level, end.Span.Lo)] = t
		}
	}
	return p, p.contains(tree)
}

// fits reports whether a tree of size entries can end in t.
func (t tail) fits(size int64) bool {
	rest := span{0, size}
	for rest.len() > 0 && !rest.perfect() {
		if rest == t.Span {
			return true
		}
		_, rest = rest.split()
	}
	return t.Span == span{size, size}
}

// save writes what has changed, without waiting for the disk.
func (m *Mirror) save() {
	b := m.branch
	if b.tip.IsZero() {
		return
	}
	for _, lost := range b.damaged {
		m.addGap(lost)
	}
	b.damaged = nil

	var batch kv.Batch
	for at, t := range b.dirty {
		batch.Set(m.shelf.tileKey(at), t.encode())
		m.trimLater(&batch, at)
		delete(b.cache, place{at.level, at.index - newestTiles})
		b.remember(at, t)
	}
	clear(b.dirty)
	for level, t := range b.edge {
		if t == nil || t != m.stored.tiles[level] {
			data := t.encode()
			m.shelf.putEdge(&batch, level, m.stored.edge[level], data)
			m.stored.edge[level], m.stored.tiles[level] = data, t
		}
	}
	data := peer.Encode(state{Tip: b.tip.Bytes(), Tail: b.tail, Began: m.began, Followed: m.followed, Gaps: m.gaps})
	if !bytes.Equal(data, m.stored.state) {
		batch.Set(m.shelf.key(kindState), data)
		m.stored.state = data
	}
	m.timeline.reach(&batch, b.size())
	if batch.Len() > 0 {
		m.written = m.set.syncer.write(&batch)
	}
}
