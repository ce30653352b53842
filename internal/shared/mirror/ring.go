package mirror

import (
	"hash/maphash"
	"sync"

	"keelstone.example/treepollen/internal/machine/host"
)

// ring is a file of tiles in which each new one replaces the oldest.
type ring struct {
	file host.Scratch
	room int64
	seed maphash.Seed

	mu     sync.Mutex
	places map[tileName]spooled
	names  []tileName // by place in the file
	added  int64
}

type spooled struct {
	offset int64
	// sum shows a tile that was overwritten or damaged.
	sum uint64
}

// newRing uses memory if file is nil.
func newRing(file host.Scratch, room int64) *ring {
	if file == nil {
		file = &memoryFile{writes: map[int64][]byte{}}
	}
	return &ring{file: file, room: room, seed: maphash.MakeSeed(), places: map[tileName]spooled{}}
}

func (r *ring) put(name tileName, t *flatTile) error {
	at := spooled{r.reserve(name), maphash.Bytes(r.seed, t[:])}
	if _, err := r.file.WriteAt(t[:], at.offset); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.places[name] = at
	return nil
}

// reserve gives a tile the next place, and forgets the one that was there.
func (r *ring) reserve(name tileName) (offset int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	place := r.added % r.room
	offset = place * int64(len(flatTile{}))
	if r.added++; r.added <= r.room {
		r.names = append(r.names, name)
		return offset
	}
	if oldest := r.names[place]; r.places[oldest].offset == offset {
		delete(r.places, oldest)
	}
	r.names[place] = name
	return offset
}

// get returns nil, or a tile to give back to flatTiles.
func (r *ring) get(name tileName) *flatTile {
	r.mu.Lock()
	at, ok := r.places[name]
	r.mu.Unlock()
	if !ok {
		return nil
	}
	t, _ := flatTiles.Get().(*flatTile)
	if _, err := r.file.ReadAt(t[:], at.offset); err != nil || maphash.Bytes(r.seed, t[:]) != at.sum {
		flatTiles.Put(t)
		return nil
	}
	return t
}

// memoryFile must be read in the parts in which it was written.
type memoryFile struct {
	mu     sync.Mutex
	writes map[int64][]byte
}

func (f *memoryFile) WriteAt(data []byte, offset int64) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.writes[offset] = append(f.writes[offset][:0], data...)
	return len(data), nil
}

func (f *memoryFile) ReadAt(data []byte, offset int64) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return copy(data, f.writes[offset]), nil
}
