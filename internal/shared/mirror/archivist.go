package mirror

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
)

// A relay's methods for its archives, which only auditors may call.
const (
	// archiveSizes names the archives that are whole, or as whole as there was room for.
	archiveSizes peer.Method[struct{}, []extent] = "mirror.archives"
	// archivePut stores a page, and reports whether there was room. One without a Row ends an archive.
	archivePut peer.Method[archivePage, bool] = "mirror.archive"
	// archiveGet gives the last page below a size. After the first page it gives size 0.
	archiveGet peer.Method[archivePage, archivePage] = "mirror.unarchive"
)

// archiveShare is the part of a relay's budget that the archives of all logs may take.
const archiveShare = 8

// archivePage has an encoded Row with the hashes just below Size.
type archivePage struct {
	Log  head.LogID
	Size int64
	Row  []byte
}

// extent says how far an archive goes: it lacks the hashes below From, and those above Size.
type extent struct {
	Log        head.LogID
	From, Size int64
	// Room is how many more bytes it may have.
	Room int64
}

// archive is the record of one log's pages.
type archive struct {
	_           struct{} `cbor:",toarray"`
	Size, Bytes int64
}

// archivist keeps a relay's archives. They are apart from its mirrors, and it never uses the hashes.
type archivist struct {
	set *Set
	mu  sync.Mutex
	// starts remembers each extent's From.
	starts map[head.LogID]int64
}

func keepArchives(s *Set) {
	a := &archivist{set: s, starts: map[head.LogID]int64{}}
	archiveSizes.Handle(s.env.ForAuditors(), a.serveSizes)
	archivePut.Handle(s.env.ForAuditors(), a.servePut)
	archiveGet.Handle(s.env.ForAuditors(), a.serveGet)
}

// shelf finds a log's archive. That of a removed log is kept too, though a relay has no mirror of it.
func (a *archivist) shelf(log head.LogID) (shelf, bool) {
	_, known := a.set.env.Directory.Get().LogsFor(log).ByID(log)
	return shelf{store: a.set.env.Store, log: log}, known
}

func (s shelf) archive() archive {
	data, _ := s.store.Get(s.key(kindArchive))
	record, _ := peer.Decode[archive](data) // Having none is normal.
	return record
}

func (a *archivist) serveSizes(_ context.Context, from string, _ struct{}) (sizes []extent, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, log := range a.set.env.Directory.Get().Known().All() {
		s, _ := a.shelf(log.ID())
		if record := s.archive(); record.Size > 0 {
			if _, known := a.starts[s.log]; !known {
				a.starts[s.log] = s.archivedFrom(record.Size)
			}
			sizes = append(sizes, extent{Log: s.log, From: a.starts[s.log], Size: record.Size, Room: a.room(record)})
		}
	}
	return sizes, nil
}

// archivedFrom follows the pages down from a size, to where they end.
func (s shelf) archivedFrom(size int64) int64 {
	prefix := s.key(kindPage)
	s.store.ScanBack(prefix, kv.End(prefix), func(key, encoded []byte) bool {
		below := int64(binary.BigEndian.Uint64(key[len(prefix):]))
		row, err := decodeStoredRow(encoded)
		if below < size || err != nil {
			return false
		}
		size = min(size, row.wholeFrom(), below-1)
		return true
	})
	return size
}

func (a *archivist) room(record archive) int64 {
	env := a.set.env
	return env.Budget()/archiveShare/int64(max(len(env.Directory.Get().Known().All()), 1)) - record.Bytes
}

func (a *archivist) servePut(_ context.Context, from string, page archivePage) (bool, error) {
	env := a.set.env
	s, known := a.shelf(page.Log)
	if !known || page.Size <= 0 {
		return false, errBadRequest
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	var b kv.Batch
	record := s.archive()
	if len(page.Row) == 0 {
		record.Size = max(record.Size, page.Size)
	} else {
		key := s.key(kindPage, kv.Uint(page.Size))
		old, _ := env.Store.Get(key)
		record.Bytes += int64(len(page.Row) - len(old))
		if a.room(record) < 0 {
			return false, nil
		}
		b.Set(key, page.Row)
	}
	b.Set(s.key(kindArchive), peer.Encode(record))
	env.Store.WriteSync(&b)
	delete(a.starts, s.log)
	return true, nil
}

func (a *archivist) serveGet(_ context.Context, from string, request archivePage) (page archivePage, err error) {
	s, known := a.shelf(request.Log)
	if !known || request.Size <= 0 {
		return page, errBadRequest
	}
	prefix := s.key(kindPage)
	s.store.ScanBack(prefix, s.key(kindPage, kv.Uint(request.Size)), func(key, row []byte) bool {
		page.Size, page.Row = int64(binary.BigEndian.Uint64(key[len(prefix):])), slices.Clone(row)
		return false
	})
	return page, nil
}
