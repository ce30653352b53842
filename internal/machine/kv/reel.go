package kv

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxUnwritten bounds what waits in memory for the next sync.
const maxUnwritten = 1 << 20

// Reel keeps values that mostly live for seconds, in append-only files beside a Disk's. It writes
// each once, where the Disk would write it two or three times. All keys are in memory.
//
// Its methods are a Store's, but it has no DeleteRange, and a crash may keep only parts of what was not synced. Damage loses
// the records that it hits and that file's later deletions, so it suits only values that are checked against copies elsewhere.
// While it is synced every few seconds, a deleted value leaves its files within about two minutes.
type Reel struct {
	disk *Disk

	flushing sync.Mutex   // Guards the next group. It comes before mu.
	removing sync.RWMutex // Read-held while a file is read. It comes before mu.
	cleaning sync.Mutex
	cleaners sync.WaitGroup

	writer  vfs.File
	flushed uint64
	scratch []byte // What the writer is given, since a file may change that.

	mu        sync.Mutex
	places    map[string]*place
	files     map[uint64]*reelFile
	last      *reelFile // Takes the new records.
	spare     *reelFile // Waits to be overwritten.
	closing   bool      // No later write would overwrite the spare's end.
	unwritten []byte
	written   []byte   // An empty buffer, to take unwritten's place.
	held      []*place // Those in unwritten.
	batches   uint64
}

// place is where a value's record is.
type place struct {
	file         *reelFile
	offset, size int64
	value        []byte // Set until it can be read there.
}

// grave marks the record at an offset of a file as deleted. It is kept for as long as that file.
type grave struct {
	key    string
	file   uint64
	offset int64
}

// Reel returns the disk's store for values that mostly live for seconds.
func (d *Disk) Reel() *Reel { return d.reel }

// Get returns a copy of the value at key.
func (r *Reel) Get(key []byte) ([]byte, bool) {
	r.removing.RLock()
	defer r.removing.RUnlock()
	r.mu.Lock()
	p := r.places[string(key)]
	if p == nil {
		r.mu.Unlock()
		return nil, false
	}
	at, value := *p, bytes.Clone(p.value) // Its buffer is used again.
	r.mu.Unlock()
	if value != nil {
		return value, true
	}
	return r.read(at), true
}

// Scan visits the keys in [lo, hi) in order until visit returns false.
func (r *Reel) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	r.mu.Lock()
	keys := slices.Sorted(maps.Keys(r.places))
	r.mu.Unlock()
	for _, key := range keys {
		if key < string(lo) || key >= string(hi) {
			continue
		}
		if value, found := r.Get([]byte(key)); found && !visit([]byte(key), value) {
			return
		}
	}
}

// Write applies b. A crash may lose it, with all later deletions.
func (r *Reel) Write(b *Batch) {
	if batch, unwritten := r.apply(b); unwritten > maxUnwritten {
		r.flush(batch, false)
	}
}

// WriteSync applies b, and returns when it and all earlier writes are durable. Concurrent calls share a sync.
func (r *Reel) WriteSync(b *Batch) {
	batch, _ := r.apply(b)
	r.flush(batch, false)
}

func (r *Reel) apply(b *Batch) (batch uint64, unwritten int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	size := 0
	for _, c := range b.changes {
		size += recordHeader + len(c.key) + max(len(c.value), graveSize)
	}
	r.makeRoom(size)
	for _, c := range b.changes {
		switch old := r.places[string(c.key)]; {
		case c.kind == removeRange:
			panic("kv: a reel has no ranges")
		case c.kind == set:
			r.set(string(c.key), c.value)
		case old != nil:
			delete(r.places, string(c.key))
			r.bury(string(c.key), old)
		}
	}
	r.batches++
	return r.batches, len(r.unwritten)
}

// makeRoom moves the held values along with their buffer, or they would keep each outgrown one alive. It needs r.mu.
func (r *Reel) makeRoom(size int) {
	if size <= cap(r.unwritten)-len(r.unwritten) {
		return
	}
	r.unwritten = slices.Grow(r.unwritten, size)
	start := r.last.size - int64(len(r.unwritten))
	for _, p := range r.held {
		end := int(p.offset + p.size - start)
		p.value = r.unwritten[end-len(p.value) : end]
	}
}

// set needs r.mu.
func (r *Reel) set(key string, value []byte) {
	p := &place{file: r.last, offset: r.last.size}
	p.size = r.append(set, key, value)
	p.value, r.held = r.unwritten[len(r.unwritten)-len(value):], append(r.held, p)
	r.index(key, p)
}

// index needs r.mu.
func (r *Reel) index(key string, p *place) {
	if old := r.places[key]; old != nil {
		r.bury(key, old)
	}
	r.places[key] = p
	p.file.live += p.size
}

// bury needs r.mu.
func (r *Reel) bury(key string, p *place) {
	p.file.free(p)
	r.mark(grave{key, p.file.number, p.offset})
}

// mark needs r.mu.
func (r *Reel) mark(g grave) {
	r.append(remove, g.key, binary.BigEndian.AppendUint64(Uint(g.file), uint64(g.offset)))
	r.last.graves = append(r.last.graves, g)
}

// append needs r.mu.
func (r *Reel) append(kind changeKind, key string, value []byte) (size int64) {
	before := len(r.unwritten)
	r.unwritten = appendRecord(r.unwritten, r.last.salt, change{kind, []byte(key), value})
	size = int64(len(r.unwritten) - before)
	r.last.size += size
	return size
}

// flush returns once a batch is synced.
func (r *Reel) flush(batch uint64, endFile bool) {
	r.flushing.Lock()
	defer r.flushing.Unlock()
	if r.flushed >= batch {
		return
	}
	r.mu.Lock()
	file, records, held := r.last, r.unwritten, r.held
	r.flushed, r.unwritten, r.written, r.held = r.batches, r.written, nil, nil
	if endFile = file.size > 0 && (endFile || file.size >= max(fullFile, file.length) || time.Since(file.began) >= fileSpan); endFile {
		r.beginFile(file.number + 1)
	}
	r.mu.Unlock()
	if len(records) > 0 {
		r.write(file, records)
	}
	r.mu.Lock()
	for _, p := range held {
		p.value = nil
	}
	r.written = reusable(records)
	file.ended, file.staleEnd = endFile, file.size < file.length
	r.mu.Unlock()
	if endFile {
		r.disk.check(r.writer.Close())
		r.writer = nil
		r.cleaners.Go(func() { r.clean(2 * fileSpan) })
	}
}

// reusable keeps no buffer that only a burst needed.
func reusable(buffer []byte) []byte {
	if cap(buffer) > maxUnwritten/2 {
		return nil
	}
	return buffer[:0]
}

func (r *Reel) close() {
	r.mu.Lock()
	r.closing = true
	r.mu.Unlock()
	r.cleaners.Wait()
	batch, _ := r.apply(&Batch{})
	r.flush(batch, true)
	r.clean(0)
	if r.cleaners.Wait(); r.writer != nil {
		r.disk.check(r.writer.Close())
	}
	if r.spare != nil {
		r.disk.check(r.disk.fs.Remove(r.path(r.spare)))
	}
}

func (r *Reel) size() (bytes int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, f := range r.files {
		bytes += f.size
	}
	return bytes
}

// clean gives up the files that have no values left, and those of some age that are at least half empty.
// It scrubs the others of that age.
func (r *Reel) clean(age time.Duration) {
	r.cleaning.Lock()
	defer r.cleaning.Unlock()
	r.mu.Lock()
	var spent []uint64
	var staying []*reelFile
	for _, number := range slices.Sorted(maps.Keys(r.files)) {
		switch f := r.files[number]; {
		case !f.ended || f.live > 0 && time.Since(f.began) < age:
		case 2*f.live > max(f.size, f.length) && !f.damaged:
			if time.Since(f.scrubbedAt) >= age { // A busy reel is cleaned several times a second.
				staying = append(staying, f)
			}
		default:
			spent = append(spent, number)
		}
	}
	r.mu.Unlock()
	for _, number := range spent {
		r.discard(r.vacate(number))
	}
	for _, f := range staying {
		r.scrub(f)
	}
}

// vacate moves what is still needed out of a file.
func (r *Reel) vacate(number uint64) *reelFile {
	r.mu.Lock()
	file, live := r.files[number], map[string]*place{}
	for key, p := range r.places {
		if p.file == file {
			live[key] = p
		}
	}
	for _, g := range file.graves {
		if g.file != number && r.files[g.file] != nil {
			r.mark(g)
		}
	}
	r.mu.Unlock()
	for key, p := range live {
		value := r.read(*p)
		r.mu.Lock()
		if r.places[key] == p {
			r.set(key, value)
		}
		r.mu.Unlock()
	}
	r.WriteSync(&Batch{}) // Also for the writes that emptied the file.
	return file
}
