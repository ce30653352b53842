package feed

import (
	"crypto/rand"
	"encoding/binary"
	"sync"

	"keelstone.example/treepollen/internal/kv"
)

// The tables of the feed's key space.
const (
	tableRecords   = 'r' // key → position, time, marks, body
	tableOrder     = 'o' // position → key, time
	tableUnsettled = 'u' // key → nothing
	tableLives     = 'l' // life number → life name, positions used before it
	tableCursors   = 'c' // peer name → progress
	tableLast      = 'n' // → the last position used
)

func tableKey(table byte, rest []byte) []byte { return kv.Key(kv.SpaceFeed, []byte{table}, rest) }

// Marks are facts about an entry that stay on this node.
type Marks byte

// Settled marks an entry that enough ring neighbours have synced. The other
// bits are the caller's.
const Settled Marks = 1

// Record is an entry as this node holds it.
type Record struct {
	Entry
	Marks Marks
	// Position is zero for a record that is held but not offered to peers.
	Position uint64
}

const recordHeaderSize = 17

func (r Record) encode() []byte {
	value := binary.BigEndian.AppendUint64(make([]byte, 0, recordHeaderSize+len(r.Body)), r.Position)
	value = binary.BigEndian.AppendUint64(value, uint64(r.Time))
	return append(append(value, byte(r.Marks)), r.Body...)
}

func decodeRecord(key Key, value []byte) (Record, bool) {
	if len(value) < recordHeaderSize {
		return Record{}, false
	}
	entry := Entry{Key: key, Time: int64(binary.BigEndian.Uint64(value[8:])), Body: value[recordHeaderSize:]}
	return Record{Entry: entry, Marks: Marks(value[16]), Position: binary.BigEndian.Uint64(value)}, true
}

// Store holds a node's entries, by key and in order of arrival.
type Store struct {
	disk    kv.Store
	settles func(Key) bool
	lives   []life
	recent  recentKeys

	mu        sync.Mutex
	last      uint64 // The last position used.
	news      []news
	unsettled []Key
	grew      chan struct{}
	syncing   int    // Appends that are written and not yet synced.
	durable   uint64 // Only positions up to here are shown to peers.
}

// life is one run of the process. A disk that was restored or wiped lacks some
// life, or has it shorter, and that tells which cursors have run ahead of it.
type life struct {
	name  uint64
	after uint64
}

const maxLives = 256

func openStore(disk kv.Store, settles func(Key) bool) *Store {
	s := &Store{disk: disk, settles: settles, grew: make(chan struct{})}
	if value, _ := disk.Get(tableKey(tableLast, nil)); len(value) == 8 {
		s.last = binary.BigEndian.Uint64(value)
	}
	var b kv.Batch
	var number uint64
	prefix := tableKey(tableLives, nil)
	disk.Scan(prefix, kv.End(prefix), func(key, value []byte) bool {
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
	disk.WriteSync(&b)
	s.durable = s.last
	return s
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
	// Along, if set, adds changes that are made only if the key is new.
	Along func(*kv.Batch)
}

// Append stores the entries that are new, and returns once they are durable.
func (s *Store) Append(additions []Addition) {
	if len(additions) == 0 {
		return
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
	if held && (record.Position != 0 || a.Unlisted) {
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
		if a.Live {
			s.addNews(news{s.last, a.Key})
		}
	}
	b.Set(tableKey(tableRecords, a.Key[:]), record.encode())
	return true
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
			b.Delete(tableKey(tableRecords, key[:]))
			b.Delete(tableKey(tableOrder, kv.Uint(record.Position)))
			if record.Marks&Settled == 0 {
				b.Delete(tableKey(tableUnsettled, key[:]))
			}
		}
	}
	s.disk.Write(b)
}

// Scan visits the records with keys in [lo, hi) until visit returns false. A
// body is valid only during its visit.
func (s *Store) Scan(lo, hi []byte, visit func(Record) bool) {
	s.disk.Scan(tableKey(tableRecords, lo), tableKey(tableRecords, hi), visitRecords(visit))
}

// ScanBack is Scan in reverse order.
func (s *Store) ScanBack(lo, hi []byte, visit func(Record) bool) {
	s.disk.ScanBack(tableKey(tableRecords, lo), tableKey(tableRecords, hi), visitRecords(visit))
}

func visitRecords(visit func(Record) bool) func(key, value []byte) bool {
	return func(key, value []byte) bool {
		if len(key) != 2+KeySize {
			return true
		}
		record, ok := decodeRecord(Key(key[2:]), value)
		return !ok || visit(record)
	}
}

// Listing is an entry's place in the order of arrival.
type Listing struct {
	Position uint64
	Key      Key
	Time     int64
}

// List returns up to limit durable entries after a position.
func (s *Store) List(after uint64, limit int) (page []Listing) {
	end := s.End()
	if after >= end {
		return nil
	}
	s.disk.Scan(tableKey(tableOrder, kv.Uint(after+1)), tableKey(tableOrder, kv.Uint(end+1)), func(key, value []byte) bool {
		if len(key) == 10 && len(value) == KeySize+8 {
			page = append(page, Listing{binary.BigEndian.Uint64(key[2:]), Key(value), int64(binary.BigEndian.Uint64(value[KeySize:]))})
		}
		return len(page) < limit
	})
	return page
}

// End is the last durable position.
func (s *Store) End() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.durable
}

// Grew is closed after the next Append that stores something.
func (s *Store) Grew() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.grew
}
