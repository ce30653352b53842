package feed

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"slices"

	"keelstone.example/treepollen/internal/kv"
)

// life is one run of the process. A disk that was restored or wiped lacks some
// life, or has it shorter, and that tells which cursors have run ahead of it.
type life struct {
	name  uint64
	after uint64
}

const maxLives = 256

// beginLife loads the earlier lives, and makes this one durable.
func (s *Store) beginLife() {
	var b kv.Batch
	var number uint64
	prefix := tableKey(tableLives, nil)
	s.disk.Scan(prefix, kv.End(prefix), func(key, value []byte) bool {
		if len(key) == len(prefix)+8 && len(value) == 16 {
			number = binary.BigEndian.Uint64(key[len(prefix):]) + 1
			s.lives = append(s.lives, life{binary.BigEndian.Uint64(value), binary.BigEndian.Uint64(value[8:])})
		}
		return true
	})
	var name [8]byte
	_, _ = rand.Read(name[:])
	s.lives = append(s.lives, life{binary.BigEndian.Uint64(name[:]), s.last})
	b.Set(tableKey(tableLives, kv.Uint(number)), append(name[:], kv.Uint(s.last)...))
	if number >= maxLives {
		b.Delete(tableKey(tableLives, kv.Uint(number-maxLives)))
	}
	s.disk.WriteSync(&b)
}

// Cursor is a place in one node's feed.
type Cursor struct {
	_        struct{} `cbor:",toarray"`
	Life     uint64
	Position uint64
}

// CursorAt is the cursor of a position in this feed.
func (s *Store) CursorAt(position uint64) Cursor {
	return Cursor{Life: s.lives[len(s.lives)-1].name, Position: position}
}

// Resume gives the position after which the holder of c may have missed
// something, and whether c came from this disk at all.
func (s *Store) Resume(c Cursor) (position uint64, known bool) {
	i := slices.IndexFunc(s.lives, func(l life) bool { return l.name == c.Life })
	switch i {
	case -1:
		return 0, false
	case len(s.lives) - 1:
		return min(c.Position, s.End()), true
	default:
		return min(c.Position, s.lives[i+1].after), true
	}
}

// news is a live entry. A follower that falls more than maxNews behind gets
// the rest by sweep.
type news struct {
	position uint64
	key      Key
	// secondHand means that the entry came from a peer, or was made from one that did.
	secondHand bool
	flood      bool
}

const (
	maxNews       = 8192
	maxBodyAtHand = 4 << 10
)

// subject is a key without its kind. Evidence has the subject of the head that it accuses.
type subject [KeySize - 1]byte

// countArriving counts the deliveries under way, for each subject.
func (s *Store) countArriving(entries []Entry, change int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range entries {
		about := subject(e.Key[1:])
		if s.arriving[about] += change; s.arriving[about] == 0 {
			delete(s.arriving, about)
		}
	}
}

func (s *Store) addNews(record Record, flood bool) {
	if len(s.news) == maxNews {
		s.news = slices.Delete(s.news, 0, maxNews/4)
	}
	s.news = append(s.news, news{record.Position, record.Key, s.arriving[subject(record.Key[1:])] > 0, flood})
	if len(s.news) > MaxEntries {
		delete(s.newest, s.news[len(s.news)-1-MaxEntries].key)
	}
	if len(record.Body) <= maxBodyAtHand {
		s.newest[record.Key] = record
	}
}

// shownEntry gives an entry if peers may see it. The newest are at hand, since every follower wants them.
func (s *Store) shownEntry(key Key) (Entry, bool) {
	s.mu.Lock()
	record, atHand := s.newest[key]
	end := s.durable
	s.mu.Unlock()
	if !atHand {
		record, _ = s.Get(key)
	}
	return record.Entry, record.Position != 0 && record.Position <= end
}

// newsAfter returns durable live entries, and a channel that is closed when
// there may be more.
func (s *Store) newsAfter(position uint64, floods bool) (items []news, grew <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	past := func(position uint64) int {
		i, _ := slices.BinarySearchFunc(s.news, position+1, func(n news, target uint64) int { return cmp.Compare(n.position, target) })
		return i
	}
	for _, item := range s.news[past(min(position, s.durable)):past(s.durable)] {
		if len(items) == MaxEntries {
			break
		}
		if floods || !item.flood {
			items = append(items, item)
		}
	}
	return items, s.grew
}
