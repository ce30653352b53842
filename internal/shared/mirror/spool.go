package mirror

import (
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/mod/sumdb/tlog"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
)

const (
	// spooledLevels have nearly all the tiles. A log of 10^9 entries has 60 above them.
	spooledLevels = 2
	// spooledTiles take 1.1 GiB of disk, and about 25 MB of memory.
	spooledTiles = 1 << 17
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
// record keeps those. The rest only spare the log a second request, so they are written once, in a ring, and never synced.
//
// A tile's name includes its root. So whoever has authenticated that root can trust the tile, and a false one is never found.
type spool struct {
	file   host.Scratch
	room   int64
	seed   maphash.Seed
	broken atomic.Bool

	mu     sync.Mutex
	places map[tileName]spooled
	names  []tileName // by place in the file
	added  int64
}

type tileName struct {
	log  head.LogID
	at   place
	root head.Hash
}

type spooled struct {
	offset int64
	// sum shows a tile that was overwritten or damaged.
	sum uint64
}

func newSpool(file host.Scratch, room int64) *spool {
	if file == nil {
		file = new(memoryFile)
	}
	return &spool{file: file, room: room, seed: maphash.MakeSeed(), places: map[tileName]spooled{}}
}

// put takes the slots of a finished tile, which need not be verified. After a failed write it takes none, and has none.
func (s *spool) put(log head.LogID, where place, slots []byte) (taken bool) {
	if s.broken.Load() {
		return false
	}
	t, _ := flatTiles.Get().(*flatTile)
	defer flatTiles.Put(t)
	t.fill(slots)
	name := tileName{log, where, t.hash(rootNode)}
	at := spooled{s.reserve(name), maphash.Bytes(s.seed, t[:])}
	if _, err := s.file.WriteAt(t[:], at.offset); err != nil {
		s.broken.Store(true)
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.places[name] = at
	return true
}

// reserve gives a tile the next place, and forgets the one that was there.
func (s *spool) reserve(name tileName) (offset int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	place := s.added % s.room
	offset = place * int64(len(flatTile{}))
	if s.added++; s.added <= s.room {
		s.names = append(s.names, name)
		return offset
	}
	if oldest := s.names[place]; s.places[oldest].offset == offset {
		delete(s.places, oldest)
	}
	s.names[place] = name
	return offset
}

// get returns nil, or a tile to give back to flatTiles.
func (s *spool) get(name tileName) *flatTile {
	s.mu.Lock()
	at, ok := s.places[name]
	s.mu.Unlock()
	if !ok || s.broken.Load() {
		return nil
	}
	t, _ := flatTiles.Get().(*flatTile)
	if _, err := s.file.ReadAt(t[:], at.offset); err != nil || maphash.Bytes(s.seed, t[:]) != at.sum {
		flatTiles.Put(t)
		return nil
	}
	return t
}

// memoryFile stands in for the file in a simulation. It is read as it was written.
type memoryFile struct{ writes sync.Map }

func (f *memoryFile) WriteAt(data []byte, offset int64) (int, error) {
	f.writes.Store(offset, slices.Clone(data))
	return len(data), nil
}

func (f *memoryFile) ReadAt(data []byte, offset int64) (int, error) {
	stored, _ := f.writes.Load(offset)
	written, _ := stored.([]byte)
	return copy(data, written), nil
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
