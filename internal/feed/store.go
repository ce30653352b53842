package feed

import (
	"encoding/binary"
	"sync"

	"keelstone.example/treepollen/internal/kv"
)

// Store holds a node's entries, by key and in order of arrival.
type Store struct {
	disk    kv.Store
	settles func(Key) bool
	// floods, if set, picks the live entries that are not streamed to relays.
	floods func(Entry) bool
	lives  []life
	// recent has the keys that every peer is listing, to answer for them without the disk.
	recent recentKeys

	mu        sync.Mutex
	last      uint64 // The last position used.
	tail      tail
	news      []news
	newest    map[Key]Record
	arriving  map[subject]int
	unsettled []Key
	grew      chan struct{}
	syncing   int    // Appends that are written and not yet synced.
	durable   uint64 // Only positions up to here are shown to peers.
}

func openStore(disk kv.Store, settles func(Key) bool) *Store {
	s := &Store{disk: disk, recent: recentKeys{size: 2 * MaxKeys}, settles: settles, newest: map[Key]Record{}, arriving: map[subject]int{}, grew: make(chan struct{})}
	if value, _ := disk.Get(tableKey(tableLast, nil)); len(value) == 8 {
		s.last = binary.BigEndian.Uint64(value)
	}
	disk.ExpectMisses(tableKey(tableRecords, nil))
	s.beginLife()
	s.durable, s.tail.from = s.last, s.last
	s.loadTail()
	return s
}

// loadTail spares a node that has just started a read of the disk for each key of each visit.
func (s *Store) loadTail() {
	from := s.last - min(s.last, maxTail)
	s.tail = tail{from: from, listings: s.List(from, maxTail)}
	for _, l := range s.tail.listings {
		s.recent.add([]Key{l.Key})
	}
}

// Get returns the record of a key.
func (s *Store) Get(key Key) (Record, bool) {
	value, _ := s.disk.Get(tableKey(tableRecords, key[:]))
	return decodeRecord(key, value)
}

func (s *Store) lacks(key Key) bool {
	if s.recent.has(key) {
		return false
	}
	record, _ := s.Get(key)
	return record.Position == 0
}

// Addition is an entry to Append.
type Addition struct {
	Entry
	Marks Marks
	// Live sends the entry to followers at once, and not only by sweep.
	Live bool
	// Unlisted keeps the entry from peers, until it is appended again.
	Unlisted bool
	// FirstHand lets the entry take the place of unsettled Hearsay, and be listed again.
	FirstHand bool
	// Along, if set, adds changes that are made only if the key is new.
	Along func(*kv.Batch)

	flood bool
}

// Append stores the entries that are new, and returns once they are durable.
func (s *Store) Append(additions []Addition) {
	if len(additions) == 0 {
		return
	}
	for i, a := range additions {
		additions[i].flood = a.Live && !a.Unlisted && s.floods != nil && s.floods(a.Entry)
	}
	var b kv.Batch
	written := map[Key]bool{}
	s.mu.Lock()
	var listed []Key
	for _, a := range additions {
		if !written[a.Key] && s.add(&b, a) {
			if written[a.Key] = true; !a.Unlisted {
				listed = append(listed, a.Key)
			}
		}
	}
	last := s.last
	if len(written) > 0 {
		b.Set(tableKey(tableLast, nil), kv.Uint(last))
		s.disk.Write(&b)
		s.syncing++
	}
	s.recent.add(listed)
	s.mu.Unlock()
	if len(written) == 0 {
		return
	}

	s.disk.WriteSync(&kv.Batch{})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.durable = max(s.durable, last)
	s.syncing--
	close(s.grew)
	s.grew = make(chan struct{})
}

func (s *Store) add(b *kv.Batch, a Addition) bool {
	record, held := s.Get(a.Key)
	if a.FirstHand && record.Marks&(Hearsay|Settled) == Hearsay {
		s.unlist(b, record)
		record.Marks &^= Hearsay
	} else if held && (record.Position != 0 || a.Unlisted) {
		return false
	}
	record.Entry = a.Entry
	if !held {
		record.Marks = a.Marks
		if a.Along != nil {
			a.Along(b)
		}
	}
	if record.Marks&Settled == 0 && s.settles != nil && s.settles(a.Key) {
		b.Set(tableKey(tableUnsettled, a.Key[:]), nil)
		if a.Live && len(s.unsettled) < maxNews {
			s.unsettled = append(s.unsettled, a.Key)
		}
	}
	if !a.Unlisted {
		s.last++
		record.Position = s.last
		b.Set(tableKey(tableOrder, kv.Uint(s.last)), append(a.Key[:], kv.Uint(a.Time)...))
		s.tail.add(Listing{s.last, a.Key, a.Time})
		if a.Live {
			s.addNews(record, a.flood)
		}
	}
	b.Set(tableKey(tableRecords, a.Key[:]), record.encode())
	return true
}

func (s *Store) unlist(b *kv.Batch, record Record) {
	delete(s.newest, record.Key)
	s.tail.remove(record.Position)
	b.Delete(tableKey(tableOrder, kv.Uint(record.Position)))
}

// syncIfNeeded makes sure that every record read so far is durable: one can be
// read a moment before it is.
func (s *Store) syncIfNeeded() {
	s.mu.Lock()
	needed := s.syncing > 0
	s.mu.Unlock()
	if needed {
		s.disk.WriteSync(&kv.Batch{})
	}
}

// Mark sets marks on the records of keys, in one write with b.
func (s *Store) Mark(b *kv.Batch, marks Marks, keys ...Key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, key := range keys {
		if record, ok := s.Get(key); ok {
			record.Marks |= marks
			b.Set(tableKey(tableRecords, key[:]), record.encode())
		}
	}
	s.disk.Write(b)
}

// Remove deletes the records of keys, in one write with b.
func (s *Store) Remove(b *kv.Batch, keys ...Key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, key := range keys {
		if record, ok := s.Get(key); ok {
			s.recent.remove(key)
			s.unlist(b, record)
			b.Delete(tableKey(tableRecords, key[:]))
			if record.Marks&Settled == 0 {
				b.Delete(tableKey(tableUnsettled, key[:]))
			}
		}
	}
	s.disk.Write(b)
}
