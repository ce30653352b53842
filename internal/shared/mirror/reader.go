package mirror

import (
	"golang.org/x/mod/sumdb/tlog"

	"keelstone.example/treepollen/head"
)

// reader answers one question from a branch, which does not change meanwhile.
// It holds on to the last tile of each level, since a question follows a path.
type reader struct {
	b    *branch
	last [levels]visit
}

// groupBytes is the stored size of a group whose slots are all known.
const groupBytes = 1 + maxRun*tlog.HashSize

type visit struct {
	made  bool
	index int64
	tile  *tile
	// slots is the stored form, if tile is only an outline so far.
	slots []byte
}

func (b *branch) reader() *reader { return &reader{b: b} }

func (r *reader) hash(s span) (head.Hash, bool) {
	if !r.b.reaches(s) {
		return head.Hash{}, false
	}
	return subtreeHash(s, r.b.tail, r.node)
}

// node returns an authenticated hash below the root of a tile.
func (r *reader) node(at place, n node) (head.Hash, bool) {
	switch edge := r.b.edgeOf(at.level); {
	case at.index == edge.index:
		return r.b.edge[at.level].get(n)
	case at.index > edge.index:
		return head.Hash{}, false
	}
	v := &r.last[at.level]
	if !v.made || v.index != at.index {
		*v = r.visit(at, n)
	}
	if v.slots != nil && !v.tile.known(n) && !openGroup(v.tile, v.slots, n.first()>>groupHeight) {
		r.b.catalog.noteDamage(at)
		v.tile, v.slots = nil, nil
	}
	return v.tile.get(n)
}

// visit finds a finished tile, unless it is clear without hashing that it lacks n.
func (r *reader) visit(at place, n node) visit {
	writes := r.b.memory.writes()
	v := visit{made: true, index: at.index, tile: r.b.inMemory(at)}
	if v.tile != nil {
		return v
	}
	data, ok := r.b.stored(at)
	if !ok || omits(data, n) {
		return visit{}
	}
	top := r.b.memory.outline(at)
	if top == nil || len(data) != groups*groupBytes {
		v.tile = r.verify(at, data, writes)
		return v
	}
	v.tile, v.slots = newTile(groups+maxRun), data
	for n := rootNode; n < 2*groups; n++ {
		v.tile.put(n, top[n])
	}
	return v
}

// unshelve returns a finished tile, if it is stored and sound.
func (r *reader) unshelve(at place) *tile {
	writes := r.b.memory.writes()
	if data, ok := r.b.stored(at); ok {
		return r.verify(at, data, writes)
	}
	return nil
}

// verify decodes a stored tile, if it adds up to its slot in the tile above.
func (r *reader) verify(at place, data []byte, writes int) *tile {
	root, ok := r.node(at.parent(), at.slot())
	if !ok {
		return nil
	}
	r.b.catalog.unshelved.Add(1)
	t := decodeTile(data)
	if stored, ok := t.get(rootNode); !ok || stored != root {
		r.b.catalog.noteDamage(at)
		return nil
	}
	r.b.memory.read(at, t, writes)
	return t
}

// openGroup adds one group of stored slots to an outline, and reports whether
// they fit it. If not, the tile is spoilt.
func openGroup(t *tile, stored []byte, group int) bool {
	top := node(groups + group)
	want := t.hash(top)
	for i := range maxRun {
		t.set(top<<groupHeight+node(i), head.Hash(stored[group*groupBytes+1+i*tlog.HashSize:]))
	}
	return t.hash(top) == want
}
