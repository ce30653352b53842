package feed

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync"
)

// What a peer has listed since the last visit is nearly what this node listed last. So a visitor
// asks for a sketch in place of the keys, and compares it with as many of its own newest.
const (
	minWidth = 1
	// A sketch costs more CPU than a list unless it is this many times shorter.
	shortening = 4
	// maxWidth gets even a full page listed.
	maxWidth = MaxKeys * KeySize / (shortening * sketchParts * cellSize) * 5 / 4
	// A sketch that proves too small is asked for once more, this many times as wide.
	widening = 4
)

// SketchRequest asks for a sketch in place of a page's keys, if that is much shorter.
type SketchRequest struct {
	_     struct{} `cbor:",toarray"`
	Salt  Salt
	Width uint16
}

// Sketch stands for Count keys of a page.
type Sketch struct {
	_     struct{} `cbor:",toarray"`
	Count uint16
	Bytes []byte
}

// shorten leaves a backlog as it is, since the reader's newest keys are nothing like it.
func (page *Page) shorten(request SketchRequest) {
	width := int(request.Width)
	if width > 0 && shortening*sketchSize(width) <= len(page.Keys)*KeySize && !page.More {
		page.Sketch = &Sketch{Count: uint16(len(page.Keys)), Bytes: sketchOf(page.Keys, request.Salt, width)}
		page.Keys = nil
	}
}

// sketchWidth follows how much this node differs from its peers, so that few first sketches fail.
type sketchWidth struct {
	mu    sync.Mutex
	width float64
}

func (w *sketchWidth) get() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return max(int(w.width), minWidth)
}

// learn shrinks fast enough to outweigh the one peer in twenty that fails on purpose.
func (w *sketchWidth) learn(sufficed bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if sufficed {
		w.width *= 0.95
	} else {
		w.width = min(1.5*max(w.width, minWidth), maxWidth)
	}
}

// peerKeys is the keys of a peer's page: those that this node lists from first to last, less the
// absent ones, and the others.
type peerKeys struct {
	first, last uint64
	absent      map[Key]bool
	others      Keys
}

// tester returns a function that reports whether the page has one of this node's listings.
func (p peerKeys) tester() func(Listing) bool {
	others := make(map[Key]bool, len(p.others))
	for _, key := range p.others {
		others[key] = true
	}
	return func(l Listing) bool {
		return p.first <= l.Position && l.Position <= p.last && !p.absent[l.Key] || others[l.Key]
	}
}

// listUnshared reads a page of keys, but may leave out those that this node lists too.
func (s *sweeper) listUnshared(ctx context.Context, request ListRequest) (Page, error) {
	usual := s.widths[s.role]
	first := usual.get()
	widths := []int{first, first * widening}
	if first < widening {
		// Even two keys may share all their cells in so narrow a table.
		widths = append(widths, first*widening*widening)
	}
	for try, width := range append(widths, 0) {
		request.Sketch = &SketchRequest{Width: uint16(width)}
		_, _ = rand.Read(request.Sketch.Salt[:])
		page, err := read(ctx, s.Feed, s.name, List, request)
		if err != nil {
			return page, err
		}
		theirs, ok := s.expand(page.Sketch, request.Sketch.Salt)
		if try == 0 {
			usual.learn(ok)
		}
		if ok {
			theirs.others = append(theirs.others, page.Keys...)
			s.theirs, page.Keys = theirs, slices.Clone(theirs.others)
			return page, nil
		}
	}
	return Page{}, errors.New("the peer gives a sketch for a list")
}

// expand finds the keys that a sketch stands for.
func (s *Store) expand(sketch *Sketch, salt Salt) (theirs peerKeys, ok bool) {
	if sketch == nil {
		return theirs, true
	}
	own, end := make([]Key, 0, sketch.Count), s.End()
	theirs.first = end - min(end, uint64(sketch.Count)) + 1
	s.walk(theirs.first-1, func(l Listing) bool {
		own, theirs.last = append(own, l.Key), l.Position
		return l.Position < end
	})
	theirs.others, theirs.absent, ok = difference(sketch.Bytes, salt, own)
	return theirs, ok
}
