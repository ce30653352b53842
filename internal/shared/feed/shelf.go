package feed

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
)

const (
	// Retention is how long blocks are kept.
	Retention = 2 * time.Hour
	// The bytes of blocks that a node keeps of a lane. An auditor has room for minutes of a dark log.
	laneBytes            = 64 << 20
	auditorUnresolvedMax = 256 << 20
	// blockOverhead makes those bounds hold for the index in memory too.
	blockOverhead = 512
	// A block that a peer lacks after this long did not come by following.
	overdue = 3 * time.Second
	// streamKeySize is the length of a table's key for a stream.
	streamKeySize = 2 + 17
)

// shelf keeps recent blocks, and remembers which ones this node has taken in.
type shelf struct {
	disk  kv.Store
	bound [lanes]int

	mu      sync.Mutex
	streams map[Stream]*shelved
	used    [lanes]int
	// news is closed at the next block of a lane: [1] for this node's own, [0] for any.
	news       [lanes][2]chan struct{}
	urgentNews chan struct{}
}

type shelved struct {
	seen    Spans // gone and kept together
	gone    Spans
	kept    []keptBlock // by number
	bytes   int
	touched time.Time
}

type keptBlock struct {
	number  uint64
	arrived int64 // Unix milliseconds
	size    int
	urgent  bool
}

func (s Stream) key(table byte) []byte {
	return tableKey(table, slices.Concat(kv.Uint(s.Signer), kv.Uint(s.Life), []byte{byte(s.Lane)}))
}

func (s Stream) blockKey(number uint64) []byte { return append(s.key(tableBlocks), kv.Uint(number)...) }

func openShelf(disk kv.Store, auditor bool) *shelf {
	s := &shelf{disk: disk, streams: map[Stream]*shelved{}, bound: [lanes]int{laneBytes, laneBytes}, urgentNews: make(chan struct{})}
	if auditor {
		s.bound[Unresolved] = auditorUnresolvedMax
	}
	for lane := range lanes {
		s.news[lane] = [2]chan struct{}{make(chan struct{}), make(chan struct{})}
	}
	for _, table := range []byte{tableGone, tableBlocks} {
		disk.Scan(tableKey(table, nil), kv.End(tableKey(table, nil)), func(key, value []byte) bool {
			if len(key) < streamKeySize || Lane(key[18]) >= lanes {
				return true
			}
			stream := Stream{Signer: Signer(binary.BigEndian.Uint64(key[2:])), Life: binary.BigEndian.Uint64(key[10:]), Lane: Lane(key[18])}
			if table == tableGone {
				gone, _ := peer.Decode[Spans](value)
				s.of(stream).seen, s.of(stream).gone = gone, gone
			} else if len(key) == streamKeySize+8 && len(value) > 8 {
				s.index(stream, keptBlock{binary.BigEndian.Uint64(key[streamKeySize:]), int64(binary.BigEndian.Uint64(value)), len(value) + blockOverhead, true})
			}
			return true
		})
	}
	return s
}

func (s *shelf) of(stream Stream) *shelved {
	if s.streams[stream] == nil {
		s.streams[stream] = &shelved{touched: clock.Now()}
	}
	return s.streams[stream]
}

func (t *shelved) find(number uint64) (int, bool) {
	return slices.BinarySearchFunc(t.kept, number, func(k keptBlock, n uint64) int { return cmp.Compare(k.number, n) })
}

func (s *shelf) index(stream Stream, k keptBlock) {
	t := s.of(stream)
	t.seen, t.touched = t.seen.plus(Span{k.number, k.number + 1}), clock.Now()
	if i, found := t.find(k.number); !found {
		t.kept = slices.Insert(t.kept, i, k)
		t.bytes += k.size
		s.used[stream.Lane] += k.size
	}
}

func (s *shelf) has(b Block) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.streams[b.Stream] != nil && s.streams[b.Stream].seen.has(b.Number)
}

// put keeps a block. The node's own is synced before anyone sees it; another's can be fetched again.
func (s *shelf) put(block Block, own, urgent bool) {
	now, lane := clock.Now().UnixMilli(), block.Stream.Lane
	value := append(kv.Uint(now), peer.Encode(block)...)
	var b, dropped kv.Batch
	if b.Set(block.Stream.blockKey(block.Number), value); own {
		s.disk.WriteSync(&b)
	} else {
		s.disk.Write(&b)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	// Nodes would otherwise hand a forgotten life back and forth for ever.
	stale := s.streams[block.Stream] == nil || len(s.streams[block.Stream].kept) == 0
	s.index(block.Stream, keptBlock{block.Number, now, len(value) + blockOverhead, urgent})
	if stale && !own && s.superseded(block.Stream) {
		s.dropFirst(&dropped, block.Stream)
	}
	for s.used[lane] > s.bound[lane] {
		s.dropFirst(&dropped, s.largest(lane))
	}
	if dropped.Len() > 0 {
		s.disk.Write(&dropped)
	}
	if urgent && lane == Main {
		close(s.urgentNews)
		s.urgentNews = make(chan struct{})
	}
	for i := range s.news[lane] {
		if i == 0 || own {
			close(s.news[lane][i])
			s.news[lane][i] = make(chan struct{})
		}
	}
}

// largest picks the stream that must make room, so that a flood pushes out only itself.
func (s *shelf) largest(lane Lane) (largest Stream) {
	most := 0
	for stream, t := range s.streams {
		if stream.Lane == lane && t.bytes > most {
			largest, most = stream, t.bytes
		}
	}
	return largest
}

func (s *shelf) dropFirst(b *kv.Batch, stream Stream) {
	t := s.streams[stream]
	k := t.kept[0]
	t.kept, t.gone = t.kept[1:], t.gone.plus(Span{k.number, k.number + 1})
	t.bytes -= k.size
	s.used[stream.Lane] -= k.size
	b.Delete(stream.blockKey(k.number))
	b.Set(stream.key(tableGone), peer.Encode(t.gone))
}

// superseded reports whether a later life of the signer has lost Main blocks. A stream may then be
// forgotten: whoever has been away long enough to miss it has a gap in that life too.
func (s *shelf) superseded(stream Stream) bool {
	for other, t := range s.streams {
		if other.Signer == stream.Signer && other.Lane == Main && other.Life > stream.Life && len(t.gone) > 0 {
			return true
		}
	}
	return false
}

// tidy drops old blocks, those that nobody can verify any more, and old lives.
func (s *shelf) tidy(signers map[Signer]bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var b kv.Batch
	limit := clock.Now().Add(-Retention)
	for stream, t := range s.streams {
		for len(t.kept) > 0 && (t.kept[0].arrived < limit.UnixMilli() || !signers[stream.Signer]) {
			s.dropFirst(&b, stream)
		}
		if len(t.kept) == 0 && t.touched.Before(limit) && s.superseded(stream) {
			delete(s.streams, stream)
			b.Delete(stream.key(tableGone))
		}
	}
	if b.Len() > 0 {
		s.disk.Write(&b)
	}
}

// markGone records that a snapshot has stood in for blocks.
func (s *shelf) markGone(gone Vector) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var b kv.Batch
	for stream, spans := range gone {
		t := s.of(stream)
		for _, span := range spans {
			t.seen, t.gone = t.seen.plus(span), t.gone.plus(span)
		}
		b.Set(stream.key(tableGone), peer.Encode(t.gone))
	}
	s.disk.Write(&b)
}

// lacksAny reports whether a peer's gone blocks leave this node with a gap.
func (s *shelf) lacksAny(gone Vector) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for stream, spans := range gone {
		if t := s.streams[stream]; t != nil && len(spans.minus(t.seen)) > 0 || t == nil && !s.superseded(stream) {
			return true
		}
	}
	return false
}

func (s *shelf) latestLife(signer Signer, lane Lane) (life uint64) {
	for stream := range s.vector(lane, signer) {
		life = max(life, stream.Life)
	}
	return life
}

// anySigner selects the streams of all.
const anySigner Signer = 0

func (s Stream) within(lane Lane, signer Signer) bool {
	return s.Lane == lane && (signer == anySigner || s.Signer == signer)
}

func (s *shelf) vector(lane Lane, signer Signer) Vector {
	s.mu.Lock()
	defer s.mu.Unlock()
	v := Vector{}
	for stream, t := range s.streams {
		if stream.within(lane, signer) {
			v[stream] = t.seen
		}
	}
	return v
}

// lack is a page whose blocks have yet to be read.
type lack struct {
	Page
	keys   [][]byte
	urgent bool
	// news is closed when there may be more, and urgentNews when that is urgent.
	news, urgentNews <-chan struct{}
}

// lackOf finds blocks that a vector lacks. The signer is anySigner or this node's.
// Streams come in random order, so each gets its turn.
func (s *shelf) lackOf(have Vector, lane Lane, signer Signer) lack {
	size, late := 0, clock.Now().Add(-overdue).UnixMilli()
	s.mu.Lock()
	defer s.mu.Unlock()
	l := lack{Page: Page{Gone: Vector{}}, news: s.news[lane][min(signer, 1)], urgentNews: s.urgentNews}
	for stream, t := range s.streams {
		if !stream.within(lane, signer) {
			continue
		}
		if gone := t.gone.minus(have[stream]); len(gone) > 0 {
			l.Gone[stream] = gone
		}
		for _, span := range t.seen.minus(have[stream]) {
			for i, _ := t.find(span[0]); i < len(t.kept) && t.kept[i].number < span[1] && !l.More; i++ {
				if l.More = size >= pageBytes; !l.More {
					l.keys, size = append(l.keys, stream.blockKey(t.kept[i].number)), size+t.kept[i].size
					l.Overdue, l.urgent = l.Overdue || t.kept[i].arrived < late, l.urgent || t.kept[i].urgent
				}
			}
		}
	}
	return l
}

func (s *shelf) pageFor(have Vector, lane Lane, signer Signer) Page {
	l := s.lackOf(have, lane, signer)
	for _, key := range l.keys {
		if value, kept := s.disk.Get(key); kept {
			l.Blocks = append(l.Blocks, value[8:])
		} else {
			l.More = true // It has just gone, which the next page will say.
		}
	}
	return l.Page
}
