package mirror

import (
	"hash/maphash"
	"sync"

	"golang.org/x/mod/sumdb/tlog"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/recent"
)

const (
	// spooledLevels have nearly all the tiles. A log of 10^9 entries has 60 above them.
	spooledLevels = 2
	// spooledTiles take 1.1 GiB of disk, and about 25 MB of memory.
	spooledTiles = 1 << 17
	// passingTiles take 38 MB of memory.
	passingTiles = 1 << 12
	// topNodes are spooled with a tile, so that a path through it takes 11 hashes and not 255.
	topNodes = 32
)

// flatTile is the slots of a finished tile as its log serves them, and then its top nodes.
type flatTile [(tileWidth + topNodes) * hashSize]byte

var flatTiles = sync.Pool{New: func() any { return new(flatTile) }}

func (t *flatTile) slots() []byte { return t[:tileWidth*hashSize] }

func (t *flatTile) fill(slots []byte) {
	copy(t.slots(), slots)
	for n := node(topNodes - 1); n >= rootNode; n-- {
		hash := tlog.NodeHash(t.hash(2*n), t.hash(2*n+1))
		copy(t[(tileWidth+int(n))*hashSize:], hash[:])
	}
}

func (t *flatTile) hash(n node) head.Hash {
	switch {
	case n >= tileWidth:
		return head.Hash(t[int(n-tileWidth)*hashSize:])
	case n < topNodes:
		return head.Hash(t[(tileWidth+int(n))*hashSize:])
	}
	return tlog.NodeHash(t.hash(2*n), t.hash(2*n+1))
}

// spool has the tiles that an auditor last fetched for old heads. A head needs 8 of a tile's hashes, and its
// record keeps those. The rest only spare the log a request. Most tiles of level 0 are never needed
// again, so such a one stays in memory for a while, and is written only if it has to be fetched a second time.
type spool struct {
	memory, disk *ring

	mu      sync.Mutex
	fetched recent.Map[uint64, struct{}]
}

// tileName includes the root. So whoever has authenticated that can trust the tile, and a false one is never found.
type tileName struct {
	log  head.LogID
	at   place
	root head.Hash
}

func newSpool(file host.Scratch, room int64) *spool {
	return &spool{memory: newRing(nil, passingTiles), disk: newRing(file, room), fetched: recent.Map[uint64, struct{}]{Room: int(room)}}
}

// put takes the slots of a finished tile, which need not be verified, and returns their root.
func (s *spool) put(log head.LogID, at place, slots []byte) head.Hash {
	t, _ := flatTiles.Get().(*flatTile)
	defer flatTiles.Put(t)
	t.fill(slots)
	name := tileName{log, at, t.hash(rootNode)}
	if at.level == 0 && s.noteFetch(name) || s.disk.put(name, t) != nil {
		_ = s.memory.put(name, t) // It never fails.
	}
	return name.root
}

func (s *spool) noteFetch(name tileName) (isFirst bool) {
	short := maphash.Comparable(s.memory.seed, name)
	s.mu.Lock()
	defer s.mu.Unlock()
	_, again := s.fetched.Get(short)
	s.fetched.Put(short, struct{}{})
	return !again
}

// get returns nil, or a tile to give back to flatTiles.
func (s *spool) get(name tileName) *flatTile {
	if t := s.memory.get(name); t != nil {
		return t
	}
	return s.disk.get(name)
}

// spoolReader is a reader that goes on into the spool where the branch ends. Close it after use.
type spoolReader struct {
	reader
	spool *spool
	tiles [spooledLevels]*flatTile
	index [spooledLevels]int64
}

func (m *Mirror) spoolReader(b *branch) *spoolReader {
	return &spoolReader{reader: reader{b: b}, spool: m.set.spool}
}

func (r *spoolReader) close() {
	for _, t := range r.tiles {
		if t != nil {
			flatTiles.Put(t)
		}
	}
}

func (r *spoolReader) hash(s span) (head.Hash, bool) {
	if !r.b.reaches(s) {
		return head.Hash{}, false
	}
	return subtreeHash(s, r.b.tail, r.node)
}

func (r *spoolReader) node(at place, n node) (head.Hash, bool) {
	if !r.holds(at) {
		if hash, known := r.reader.node(at, n); known || !r.load(at) {
			return hash, known
		}
	}
	return r.tiles[at.level].hash(n), true
}

func (r *spoolReader) holds(at place) bool {
	return at.level < spooledLevels && r.tiles[at.level] != nil && r.index[at.level] == at.index
}

func (r *spoolReader) load(at place) bool {
	if at.level >= spooledLevels || at.index >= r.b.edgeOf(at.level).index {
		return false
	}
	root, known := r.node(at.parent(), at.slot())
	if !known {
		return false
	}
	r.tiles[at.level], r.index[at.level] = r.spool.get(tileName{r.b.shelf.log, at, root}), at.index
	return r.holds(at)
}

// patch has the spooled tiles that were read last, whole.
func (r *spoolReader) patch() patch {
	p := patch{tiles: map[place]*tile{}}
	for level, t := range r.tiles {
		if t != nil {
			p.tiles[place{level, r.index[level]}] = slotsTile(t.slots())
		}
	}
	return p
}
