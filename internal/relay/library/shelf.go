package library

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/blobs"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/heartbeat"
)

// A shelf has the pages on the disk. Each was verified before it was written.
type shelf struct {
	env       host.Env
	heartbeat *heartbeat.Heartbeat
	files     blobs.Store
	loaded    chan struct{}

	// changing orders the writing and deleting of files, and guards the promises. The door never waits for it.
	changing sync.Mutex
	mu       sync.RWMutex
	pages    map[almanac.Digest]*page
	bytes    int64
}

type page struct {
	*almanac.Index
	promise
}

func newShelf(env host.Env, beat *heartbeat.Heartbeat) *shelf {
	s := &shelf{env: env, heartbeat: beat, files: env.Pages, loaded: make(chan struct{}), pages: map[almanac.Digest]*page{}}
	if s.files == nil {
		s.files = blobs.In(env.Store)
	}
	return s
}

// load takes every page for promised just now, since the last run may have done so.
func (s *shelf) load() {
	defer close(s.loaded)
	lengths, err := s.files.List()
	s.report(err)
	var pacer clock.Pacer
	buffer := make([]byte, almanac.MaxHeader)
	for name, length := range lengths {
		pacer.Pace()
		digest, err := hex.DecodeString(name)
		if err != nil || len(digest) != len(almanac.Digest{}) {
			continue
		}
		var index *almanac.Index
		start := buffer[:min(length, almanac.MaxHeader)]
		if err = s.files.ReadAt(name, start, 0); err == nil {
			index, err = almanac.ParseIndex(start)
		}
		if err != nil || index.Bytes() != length {
			s.report(s.files.Delete(name))
			continue
		}
		s.set(almanac.Digest(digest), &page{index, promise{until: time.Now().Add(almanac.Term)}})
	}
}

func (s *shelf) await(ctx context.Context) error {
	select {
	case <-s.loaded:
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

func (s *shelf) get(digest almanac.Digest) *page {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.pages[digest]
}

func (s *shelf) set(digest almanac.Digest, p *page) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if old := s.pages[digest]; old != nil {
		s.bytes -= old.Bytes()
		delete(s.pages, digest)
		s.heartbeat.Withdraw(heartbeat.PageKey(digest))
	}
	if p != nil {
		s.pages[digest], s.bytes = p, s.bytes+p.Bytes()
		s.heartbeat.Vouch(heartbeat.PageKey(digest))
	}
}

func (s *shelf) size() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.bytes
}

func (s *shelf) digests() []almanac.Digest {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Collect(maps.Keys(s.pages))
}

// add verifies a page and makes it durable.
func (s *shelf) add(log *head.Log, logs *head.Logs, data []byte) error {
	digest := almanac.Digest(sha256.Sum256(data))
	index, err := almanac.ParseIndex(data)
	if err != nil {
		return err
	}
	if err := almanac.Verify(data, log, logs); err != nil {
		return err
	}
	s.changing.Lock()
	defer s.changing.Unlock()
	if s.get(digest) == nil {
		if err = s.files.Put(digest.String(), data); err == nil {
			s.set(digest, &page{Index: index})
		}
	}
	return err
}

// read returns a whole page, or nil. A damaged one is deleted, so that it is fetched again.
func (s *shelf) read(digest almanac.Digest) []byte {
	p := s.get(digest)
	if p == nil {
		return nil
	}
	data := make([]byte, p.Bytes())
	if s.files.ReadAt(digest.String(), data, 0) == nil && sha256.Sum256(data) == digest {
		return data
	}
	s.dropIf(digest, func(now *page) bool { return now == p })
	return nil
}

// drop deletes a page, unless it is promised.
func (s *shelf) drop(digest almanac.Digest) {
	s.dropIf(digest, func(p *page) bool { return !p.binds(time.Now()) })
}

func (s *shelf) dropIf(digest almanac.Digest, goes func(*page) bool) {
	s.changing.Lock()
	defer s.changing.Unlock()
	if p := s.get(digest); p != nil && goes(p) {
		s.set(digest, nil)
		s.report(s.files.Delete(digest.String()))
	}
}

// excerpt reads into buffer if that is large enough. It changes nothing, even if the page is damaged.
func (s *shelf) excerpt(digest almanac.Digest, index *almanac.Index, size int64, buffer []byte) (almanac.Excerpt, error) {
	return index.Excerpt(size, func(offset int64, length int) ([]byte, error) {
		data := slices.Grow(buffer[:0], length)[:length]
		return data, s.files.ReadAt(digest.String(), data, offset)
	})
}
