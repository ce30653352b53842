package mirror

import (
	"bytes"
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
)

// state is the record from which a mirror restarts.
type state struct {
	_      struct{} `cbor:",toarray"`
	Tip    []byte
	Tail   tail
	Began  int64
	Unused bool // holds its place in the stored form
	Gaps   spanSet
}

func (s state) equal(t state) bool {
	return s.Tail == t.Tail && s.Began == t.Began && slices.Equal(s.Gaps, t.Gaps) && bytes.Equal(s.Tip, t.Tip)
}

// stored remembers what is in the store, so that only changes are written.
type stored struct {
	state     state
	pin       string
	firsthand *int64
	edge      [levels][]byte
	tiles     [levels]*tile
}

// load restores the mirror. It trusts the log's signature and nothing else.
func (m *Mirror) load() {
	if m.set.options.Auditor {
		m.timeline.load()
		m.loadStall()
		_, unbound := m.shelf.store.Get(m.shelf.key(kindUnbound))
		m.unbound.Store(unbound)
		m.stored.firsthand = m.storedFirsthand()
		_, m.untiled = m.shelf.store.Get(m.shelf.key(kindUntiled))
	} else {
		m.timeline.drop()
	}
	for level := range levels {
		m.stored.edge[level] = m.shelf.edge(level)
	}
	pinned, _ := m.shelf.store.Get(m.shelf.key(kindTipPin))
	m.stored.pin = string(pinned)
	data, ok := m.shelf.store.Get(m.shelf.key(kindState))
	if !ok {
		return
	}
	saved, err := peer.Decode[state](data)
	tip, tipErr := m.set.openTip(saved.Tip, true)
	if err != nil || tipErr != nil || tip.LogID() != m.shelf.log {
		m.logger.Warn("the mirror's tip does not verify; starting again")
		m.setAside(saved.Tail)
		return
	}
	m.began = min(max(saved.Began, 0), tip.Size())
	m.gaps = saved.Gaps.within(span{0, tip.Size()})
	p, ok := rightEdge{m.stored.edge, saved.Tail}.patch(tip.Size())
	if !ok || !p.contains(tip.Tree()) {
		m.logger.Warn("the mirror's newest hashes are damaged; keeping only its tip")
		p = rootPatch(tip.Tree())
		m.gaps.add(span{0, tip.Size()})
	}
	m.branch.start(tip, p)
	// A new pin overrules even a tip that extends it, since a thief may have forked above it.
	if pin := tip.Log().Pin; pin.N > 0 && m.set.hasFormerKey(tip) && (pinOf(tip) != m.stored.pin || !m.branch.contains(pin)) {
		m.logger.Warn("the mirror's tip has a removed key, and the pin overrules it; starting again")
		_, isLinked := m.branch.rootAt(pin.N)
		if mayBeOld := m.stored.pin == "" || m.stored.pin == pinOf(tip); mayBeOld && (!isLinked || m.branch.contains(pin)) {
			m.unpinned = &unpinnedTip{offer{tip, p}, m.branch, m.began, m.gaps}
		}
		m.setAside(saved.Tail)
		m.branch, m.began, m.gaps = newBranch(m.shelf, m.branch.memory.fresh()), 0, nil
		return
	}
	m.stored.state, m.shown, m.isNew = saved, tip, m.isNovice()
	m.loadFirsthand()
	m.boundGaps()
	m.warm()
}

// unpinnedTip is a tip whose store does not say under which pin it was taken, as none before format 5 does,
// or lacks the link to that pin.
type unpinnedTip struct {
	offer
	branch *branch
	began  int64
	gaps   spanSet
}

// restoreUnpinned finishes loading such a tip, once a pledge has shown that the pin overrules nothing. A pledge
// off its branch shows nothing: the tip may be a thief's, from a backup. It needs the lock.
func (m *Mirror) restoreUnpinned(pledged head.Tree) bool {
	stored := m.unpinned
	if stored == nil || !stored.branch.contains(pledged) {
		return false
	}
	m.logger.Info("the pin is no newer than the pledge, so the mirror keeps its tip")
	m.branch.start(stored.tip, stored.hashes)
	m.unpinned, m.began, m.gaps = nil, stored.began, stored.gaps
	m.unfilled.Raise()
	m.loadFirsthand()
	return true
}

// storedBranch is the branch, or else that of such a tip. It needs the lock.
func (m *Mirror) storedBranch() *branch {
	if m.branch.tip.IsZero() && m.unpinned != nil {
		return m.unpinned.branch
	}
	return m.branch
}

func pinOf(tip head.Head) string { return tip.Log().Config().Pin }

// rightEdge is the unfinished tiles of a tree as they are stored, and its tail.
type rightEdge struct {
	Tiles [levels][]byte
	Tail  tail
}

func (e rightEdge) equal(f rightEdge) bool {
	return e.Tail == f.Tail && slices.EqualFunc(e.Tiles[:], f.Tiles[:], bytes.Equal)
}

// patch checks the shape alone.
func (e rightEdge) patch(size int64) (patch, bool) {
	end := e.Tail
	if size < 0 || size > head.MaxTreeSize || !end.fits(size) {
		return patch{}, false
	}
	p := patch{tiles: map[place]*tile{}, tail: end}
	for level, data := range e.Tiles {
		t := decodeTile(data)
		if t == nil || t.width() != int(end.Span.Lo>>(tileHeight*level)%tileWidth) {
			return patch{}, false
		}
		if len(data) > 0 {
			p.tiles[edgeAt(level, end.Span.Lo)] = t
		}
	}
	return p, true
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
	for _, lost := range b.catalog.takeDamage() {
		m.addGap(lost)
		m.unfilled.Raise()
		m.unlinked.Raise()
	}

	var batch kv.Batch
	m.keepOusted(&batch)
	for at, t := range b.dirty {
		batch.Set(m.shelf.tileKey(at), t.encode())
		m.trimLater(&batch, at)
		b.catalog.note(at, true)
	}
	for level, t := range b.edge {
		if t != m.stored.tiles[level] || t == nil && len(m.stored.edge[level]) > 0 {
			data := t.encode()
			m.shelf.putEdge(&batch, level, m.stored.edge[level], data)
			m.stored.edge[level], m.stored.tiles[level] = data, t
		}
	}
	// A loaded tip was opened under today's pin, but not taken under it.
	if pin := pinOf(b.tip); pin != m.stored.pin && !bytes.Equal(b.tip.Bytes(), m.stored.state.Tip) {
		batch.Set(m.shelf.key(kindTipPin), []byte(pin))
		m.stored.pin = pin
	}
	if now := (state{Tip: b.tip.Bytes(), Tail: b.tail, Began: m.began, Gaps: m.gaps}); !now.equal(m.stored.state) {
		batch.Set(m.shelf.key(kindState), peer.Encode(now))
		m.stored.state, m.stored.state.Gaps = now, slices.Clone(now.Gaps)
	}
	m.noteUntiled(&batch)
	m.noteNovice(&batch)
	m.saveFirsthand(&batch)
	m.timeline.reach(&batch, b.size())
	if batch.Len() == 0 {
		return
	}
	m.written = m.set.syncer.write(&batch)
	for at, t := range b.dirty {
		b.memory.wrote(at, t, b.edgeOf(at.level))
	}
	clear(b.dirty)
	m.publish()
}
