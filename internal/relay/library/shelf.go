package library

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/blobs"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/heartbeat"
)

// A shelf has the pages on the disk. Each was verified before it was written.
type shelf struct {
	env       host.Env
	heartbeat *heartbeat.Heartbeat
	files     blobs.Store
	// checked is closed once each page has been read whole.
	checked chan struct{}

	// changing orders the writing and deleting of files, and guards dropped. The door never waits for it.
	changing sync.Mutex
	// dropped has the files that stay while neighbours may still count on them.
	dropped map[almanac.Digest]droppedFile

	mu                  sync.RWMutex
	pages               map[almanac.Digest]*file
	bytes, droppedBytes int64
}

// A file is a page on the shelf.
type file struct {
	almanac.Index
	name string
	// isListed is set by keepListed, and cleared by unlisted. Only the stock calls those.
	isListed bool
}

type droppedFile struct {
	bytes int64
	until time.Time
}

func newShelf(env host.Env, beat *heartbeat.Heartbeat) *shelf {
	s := &shelf{
		env: env, heartbeat: beat, files: env.Pages, checked: make(chan struct{}),
		pages: map[almanac.Digest]*file{}, dropped: map[almanac.Digest]droppedFile{},
	}
	if s.files == nil {
		s.files = blobs.In(env.Store)
	}
	return s
}

// load reads only the pages' headers, so it vouches for none.
func (s *shelf) load() {
	const readers = 16 // A disk serves that many reads in little more than the time of one.
	lengths, err := s.files.List()
	s.report(err)
	names := slices.Collect(maps.Keys(lengths))
	var reading sync.WaitGroup
	for some := range slices.Chunk(names, len(names)/readers+1) {
		reading.Go(func() {
			buffer := make([]byte, almanac.MaxHeader)
			for _, name := range some {
				s.loadPage(name, lengths[name], buffer)
			}
		})
	}
	reading.Wait()
}

func (s *shelf) loadPage(name string, length int64, buffer []byte) {
	digest, err := hex.DecodeString(name)
	if err != nil || len(digest) != len(almanac.Digest{}) {
		return
	}
	var index *almanac.Index
	start := buffer[:min(length, almanac.MaxHeader)]
	if err = s.files.ReadAt(name, start, 0); err == nil {
		index, err = almanac.ParseIndex(start)
	}
	if err != nil || index.Bytes() != length {
		s.report(s.files.Delete(name))
		return
	}
	s.set(almanac.Digest(digest), index)
}

func (s *shelf) awaitChecked(ctx context.Context) error {
	select {
	case <-s.checked:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *shelf) report(err error) {
	if err != nil {
		s.env.Log.Warn("the almanac's folder gave an error; more heads will go to the auditors", "error", err)
	}
}

func (s *shelf) get(digest almanac.Digest) *file {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.pages[digest]
}

// set takes a page off the shelf if index is nil.
func (s *shelf) set(digest almanac.Digest, index *almanac.Index) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if old := s.pages[digest]; old != nil {
		s.bytes -= old.Bytes()
		delete(s.pages, digest)
	}
	if index == nil {
		s.heartbeat.Withdraw(heartbeat.PageKey(digest))
	} else {
		s.pages[digest], s.bytes = &file{Index: *index, name: digest.String()}, s.bytes+index.Bytes()
	}
}

func (s *shelf) vouch(digest almanac.Digest) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.pages[digest] != nil {
		s.heartbeat.Vouch(heartbeat.PageKey(digest))
	}
}

// size is that of all files, and kept that of those which are not about to go.
func (s *shelf) size() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.bytes + s.droppedBytes
}

func (s *shelf) kept() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.bytes
}

func (s *shelf) digests() []almanac.Digest {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Collect(maps.Keys(s.pages))
}

// keepListed is get for a page of the latest contents.
func (s *shelf) keepListed(digest almanac.Digest) *file {
	f := s.get(digest)
	if f != nil {
		f.isListed = true
	}
	return f
}

// unlisted gives the pages that keepListed has not had since the last call.
func (s *shelf) unlisted() (digests []almanac.Digest) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for digest, f := range s.pages {
		if !f.isListed {
			digests = append(digests, digest)
		}
		f.isListed = false
	}
	return digests
}

// add makes a verified page durable. It writes even one that is here, which may be damaged.
func (s *shelf) add(index *almanac.Index, data []byte) error {
	digest := almanac.Digest(sha256.Sum256(data))
	s.changing.Lock()
	defer s.changing.Unlock()
	if err := s.files.Put(digest.String(), data); err != nil {
		return err
	}
	s.setDropped(digest, droppedFile{})
	s.set(digest, index)
	s.vouch(digest)
	return nil
}

// read returns a whole page, in buffer if that is large enough, or nil. A damaged one is deleted, so that it is fetched again.
func (s *shelf) read(digest almanac.Digest, buffer []byte) []byte {
	return s.readBy(s.readWhole, digest, buffer, hasDigest)
}

func (s *shelf) readWhole(name string, p []byte) error { return s.files.ReadAt(name, p, 0) }

func hasDigest(digest almanac.Digest, _ *file, data []byte) bool {
	return sha256.Sum256(data) == digest
}

func hasChecksums(_ almanac.Digest, f *file, data []byte) bool { return f.HasChecksums(data) }

func (s *shelf) readBy(read func(name string, p []byte) error, digest almanac.Digest, buffer []byte, isIntact func(almanac.Digest, *file, []byte) bool) []byte {
	index := s.get(digest)
	if index == nil {
		return nil
	}
	data := slices.Grow(buffer[:0], int(index.Bytes()))[:index.Bytes()]
	if read(index.name, data) == nil && isIntact(digest, index, data) {
		return data
	}
	s.changing.Lock()
	defer s.changing.Unlock()
	if s.get(digest) == index {
		s.set(digest, nil)
		s.report(s.files.Delete(digest.String()))
	}
	return nil
}

// drop withdraws a page. Its file goes once no neighbour can count on it.
func (s *shelf) drop(digest almanac.Digest) {
	s.changing.Lock()
	defer s.changing.Unlock()
	if index := s.get(digest); index != nil {
		s.setDropped(digest, droppedFile{index.Bytes(), time.Now().Add(heartbeat.Notice)})
		s.set(digest, nil)
	}
}

// setDropped needs s.changing. The zero droppedFile stands for none.
func (s *shelf) setDropped(digest almanac.Digest, f droppedFile) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.droppedBytes += f.bytes - s.dropped[digest].bytes
	if f.bytes == 0 {
		delete(s.dropped, digest)
	} else {
		s.dropped[digest] = f
	}
}

func (s *shelf) deleteDropped() {
	s.changing.Lock()
	defer s.changing.Unlock()
	for digest, f := range s.dropped {
		if !time.Now().Before(f.until) {
			s.report(s.files.Delete(digest.String()))
			s.setDropped(digest, droppedFile{})
		}
	}
}

// excerpt reads into a buffer if that is large enough. It changes nothing, even if the page is damaged.
func (s *shelf) excerpt(f *file, size int64, buffer []byte, blocks [][]byte) (almanac.Excerpt, error) {
	return f.Excerpt(blocks, size, func(offset int64, length int) ([]byte, error) {
		data := slices.Grow(buffer[:0], length)[:length]
		return data, s.files.Peek(f.name, data, offset)
	})
}
