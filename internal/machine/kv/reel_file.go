package kv

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A file ends at this size or age.
	fullFile = 4 << 20
	fileSpan = 20 * time.Second
	// A file's name has its number and its salt.
	reelName = "%012d-%08x.reel"
	// A record is a checksum (4 bytes), its kind (1), the lengths of key (2) and value (4), the key and the value.
	recordHeader = 11
	kindAt       = 4
	graveSize    = 16
)

var (
	castagnoli   = crc32.MakeTable(crc32.Castagnoli)
	errBadRecord = errors.New("a record is damaged, and the next start drops it")
)

type reelFile struct {
	number uint64
	// salt begins each checksum, so that nothing left from the file's earlier use passes for a record.
	salt  uint32
	began time.Time
	// size is that of its records, live that of those still needed, and length that of the file before them.
	size, live, length int64
	graves             []grave
	ended, damaged     bool
	// dead has the deleted records that are yet to be scrubbed. staleEnd is set if the bytes after size are too.
	dead                []extent
	staleEnd, hasBlanks bool
	scrubbedAt          time.Time // Guarded by the reel's cleaning.
}

// free needs the reel's mutex.
func (f *reelFile) free(p *place) {
	f.live -= p.size
	f.dead = append(f.dead, extent{p.offset, p.size})
}

func appendRecord(to []byte, salt uint32, c change) []byte {
	start := len(to)
	to = binary.BigEndian.AppendUint16(append(to, 0, 0, 0, 0, byte(c.kind)), uint16(len(c.key)))
	to = append(append(binary.BigEndian.AppendUint32(to, uint32(len(c.value))), c.key...), c.value...)
	binary.BigEndian.PutUint32(to[start:], crc32.Update(salt, castagnoli, to[start+4:]))
	return to
}

func lengthsOf(header []byte) (valueAt, size int64) {
	valueAt = recordHeader + int64(binary.BigEndian.Uint16(header[5:]))
	return valueAt, valueAt + int64(binary.BigEndian.Uint32(header[7:]))
}

// parseRecord reads the first record, and returns a size of 0 unless it is whole.
func parseRecord(data []byte, salt uint32) (c change, size int64) {
	if len(data) < recordHeader {
		return c, 0
	}
	valueAt, size := lengthsOf(data)
	if size <= int64(len(data)) && changeKind(data[kindAt]) == blanked {
		return change{kind: blanked, value: data[recordHeader:size]}, size
	}
	if size > int64(len(data)) || binary.BigEndian.Uint32(data) != crc32.Update(salt, castagnoli, data[4:size]) {
		return c, 0
	}
	c = change{changeKind(data[kindAt]), data[recordHeader:valueAt], data[valueAt:size]}
	if c.kind != set && (c.kind != remove || len(c.value) != graveSize) {
		return change{}, 0
	}
	return c, size
}

func (r *Reel) path(f *reelFile) string {
	return r.disk.fs.PathJoin(r.disk.dir, fmt.Sprintf(reelName, f.number, f.salt))
}

func openReel(d *Disk) *Reel {
	r := &Reel{disk: d, places: map[string]*place{}, files: map[uint64]*reelFile{}}
	names, err := d.fs.List(d.dir)
	d.check(err)
	for _, name := range names {
		f := &reelFile{began: time.Now(), ended: true}
		if _, err := fmt.Sscanf(name, reelName, &f.number, &f.salt); err == nil && name == d.fs.PathBase(r.path(f)) {
			r.files[f.number] = f
		}
	}
	numbers := slices.Sorted(maps.Keys(r.files))
	r.beginFile(slices.Max(append(numbers, 0)) + 1)
	for _, number := range numbers {
		r.replay(r.files[number])
	}
	return r
}

func (r *Reel) openToChange(f *reelFile) vfs.File {
	file, err := r.disk.fs.OpenReadWrite(r.path(f), vfs.WriteCategoryUnspecified)
	r.disk.check(err)
	return failStopFile{file, r.disk}
}

func (r *Reel) replay(f *reelFile) {
	file := r.openToChange(f)
	data, err := io.ReadAll(file)
	r.disk.check(errors.Join(err, file.SyncData(), file.Close())) // The last process may have ended before its sync.
	for f.length = int64(len(data)); ; {
		c, size := parseRecord(data[f.size:], f.salt)
		if gap := damageAt(data[f.size:], c, size, f.salt); gap > 0 {
			r.disk.log.Warn("a custody file is damaged, or was torn by a power cut: its whole records are kept", "file", r.path(f), "offset", f.size, "bytes", gap)
			f.size, f.damaged = f.size+gap, true
			continue
		}
		if size == 0 {
			f.staleEnd = !isBlank(data[f.size:])
			return
		}
		switch key := string(c.key); c.kind {
		case set:
			r.index(key, &place{file: f, offset: f.size, size: size})
		case blanked:
			if f.hasBlanks = true; !isBlank(c.value) {
				f.dead = append(f.dead, extent{f.size, size})
			}
		default:
			if f.damaged { // The value that replaces this one may be what was lost.
				break
			}
			g := grave{key, binary.BigEndian.Uint64(c.value), int64(binary.BigEndian.Uint64(c.value[8:]))}
			if p := r.places[key]; p != nil && p.file.number == g.file && p.offset == g.offset {
				delete(r.places, key)
				p.file.free(p)
			}
			f.graves = append(f.graves, g)
		}
		f.size += size
	}
}

// beginFile needs r.mu. The file is made at its first write.
func (r *Reel) beginFile(number uint64) {
	r.last = &reelFile{number: number, salt: rand.Uint32(), began: time.Now()}
	r.files[number] = r.last
}

// write needs r.flushing.
func (r *Reel) write(f *reelFile, records []byte) {
	if r.writer == nil {
		r.create(f)
	}
	r.scratch = append(r.scratch, records...)
	_, err := r.writer.Write(r.scratch)
	r.scratch = reusable(r.scratch)
	r.disk.check(errors.Join(err, r.writer.SyncData()))
}

// create overwrites a spare file if there is one, since a sync then needs no commit of the file system's journal.
func (r *Reel) create(f *reelFile) {
	r.mu.Lock()
	var spare *reelFile
	if r.spare != nil && !r.closing {
		spare, r.spare = r.spare, nil
		f.length = spare.size
	}
	r.mu.Unlock()
	var err error
	if spare != nil {
		r.writer, err = r.disk.fs.ReuseForWrite(r.path(spare), r.path(f), vfs.WriteCategoryUnspecified)
	} else {
		r.writer, err = r.disk.fs.Create(r.path(f), vfs.WriteCategoryUnspecified)
	}
	r.disk.check(err)
	r.syncFolder()
}

func (r *Reel) syncFolder() {
	folder, err := r.disk.fs.OpenDir(r.disk.dir)
	r.disk.check(err)
	r.disk.check(errors.Join(folder.Sync(), folder.Close()))
}

func (r *Reel) read(p place) []byte {
	file, err := r.disk.fs.Open(r.path(p.file))
	r.disk.check(err)
	data := make([]byte, p.size)
	_, err = file.ReadAt(data, p.offset)
	r.disk.check(errors.Join(err, file.Close()))
	c, size := parseRecord(data, p.file.salt)
	if size == 0 {
		r.disk.check(fmt.Errorf("%s: %w", r.path(p.file), errBadRecord))
	}
	return c.value
}

// discard needs r.cleaning.
func (r *Reel) discard(f *reelFile) {
	defer r.syncFolder() // Before the graves of its records go.
	r.removing.Lock()
	defer r.removing.Unlock()
	r.mu.Lock()
	// One that was not wholly overwritten would keep the deleted values in its end for good.
	// A blanked record has no checksum, and would pass under any salt.
	isSpare := r.spare == nil && !f.hasBlanks && !f.damaged && f.size >= max(fullFile/4, f.length) && f.size <= 2*fullFile
	delete(r.files, f.number)
	r.mu.Unlock()
	if !isSpare {
		r.disk.check(r.disk.fs.Remove(r.path(f)))
		return
	}
	spare := &reelFile{number: f.number, salt: ^f.salt, size: f.size} // Under another salt it has no records.
	r.disk.check(r.disk.fs.Rename(r.path(f), r.path(spare)))
	r.mu.Lock()
	defer r.mu.Unlock()
	r.spare = spare
}
