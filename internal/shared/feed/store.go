package feed

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/heartbeat"
)

// Store holds a node's entries, by key and in order of arrival.
type Store struct {
	disk    kv.Store
	settles func(Key) bool
	lives   []life
	// settling is set once a settler runs.
	settling  atomic.Bool
	heartbeat *heartbeat.Heartbeat
	syncBegan atomic.Pointer[time.Time]

	mu       sync.Mutex
	last     uint64 // The last position used.
	evidence Digest
	news     []Key // Heads that the settler has not yet taken.
	vouched  vouched
	wrote    clock.Signal
	// Of so many writes, the first so many are synced.
	writes, synced uint64
	durable        uint64 // Only positions up to here are shown to peers.
}

// Digest stands for a set of keys, so that two nodes see at a glance whether they list the same evidence.
type Digest [2]uint64

func (d *Digest) flip(key Key) {
	if key[0] == kindEvidence {
		hash := sha256.Sum256(key[:])
		d[0] ^= binary.BigEndian.Uint64(hash[:])
		d[1] ^= binary.BigEndian.Uint64(hash[8:])
	}
}

func openStore(disk kv.Store, settles func(Key) bool) *Store {
	s := &Store{disk: disk, settles: settles, wrote: clock.NewSignal(), vouched: vouched{byLog: map[[logPrefix]byte][]heartbeat.Key{}}}
	if value, _ := disk.Get(tableKey(tableLast, nil)); len(value) == 8 {
		s.last = binary.BigEndian.Uint64(value)
	}
	disk.ExpectMisses(tableKey(tableRecords, nil))
	s.beginLife()
	s.durable = s.last
	s.Scan([]byte{kindEvidence}, []byte{kindEvidence + 1}, func(r Record) bool {
		if r.Position != 0 {
			s.evidence.flip(r.Key)
		}
		return true
	})
	return s
}

func (s *Store) evidenceDigest() Digest {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.evidence
}

// Get returns the record of a key.
func (s *Store) Get(key Key) (Record, bool) {
	value, _ := s.disk.Get(tableKey(tableRecords, key[:]))
	return decodeRecord(key, value)
}

func (s *Store) lists(key Key) bool {
	record, _ := s.Get(key)
	return record.Position != 0
}

// Addition is an entry to Append.
type Addition struct {
	Entry
	Marks Marks
	// Unlisted keeps the entry from peers, until it is appended again.
	Unlisted bool
	// Replaces, if set, is the body of a record that gives way, as if the key were new.
	Replaces []byte
	// Along, if set, adds changes that are made only if the key is new.
	Along func(*kv.Batch)
}

// Append stores the entries that are new, and returns once they are durable. Entries that
// settle are the exception: nothing rests on them before the settler's sync.
func (s *Store) Append(additions []Addition) {
	var b kv.Batch
	written, mustSync := map[Key]bool{}, false
	s.mu.Lock()
	for _, a := range additions {
		written[a.Key] = written[a.Key] || s.add(&b, a)
		mustSync = mustSync || !s.settling.Load() || !s.settles(a.Key) || a.Marks&Settled != 0
	}
	if b.Len() > 0 {
		b.Set(tableKey(tableLast, nil), kv.Uint(s.last))
		s.disk.Write(&b)
		s.writes++
		s.wrote.Raise()
	}
	s.mu.Unlock()
	if mustSync {
		s.syncIfNeeded()
	}
}

func (s *Store) add(b *kv.Batch, a Addition) bool {
	record, held := s.Get(a.Key)
	if held && a.Replaces != nil && bytes.Equal(record.Body, a.Replaces) {
		s.unlist(b, record)
		record, held = Record{}, false
	}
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
	if s.settles != nil && s.settles(a.Key) {
		s.news = append(s.news, a.Key)
	}
	if !a.Unlisted {
		s.last++
		record.Position = s.last
		b.Set(tableKey(tableOrder, kv.Uint(s.last)), append(a.Key[:], kv.Uint(a.Time)...))
		s.evidence.flip(a.Key)
	}
	b.Set(tableKey(tableRecords, a.Key[:]), record.encode())
	return true
}

func (s *Store) unlist(b *kv.Batch, record Record) {
	if record.Position != 0 {
		s.evidence.flip(record.Key)
		b.Delete(tableKey(tableOrder, kv.Uint(record.Position)))
	}
}

// syncIfNeeded makes sure that every record read so far is durable: one can be
// read a moment before it is.
func (s *Store) syncIfNeeded() {
	s.mu.Lock()
	writes, last, needed := s.writes, s.last, s.synced < s.writes
	s.mu.Unlock()
	if !needed {
		return
	}
	began := new(time.Now())
	s.syncBegan.CompareAndSwap(nil, began)
	s.disk.WriteSync(&kv.Batch{})
	s.syncBegan.CompareAndSwap(began, nil)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.synced, s.durable = max(s.synced, writes), max(s.durable, last)
}

// noteWrite makes syncIfNeeded cover what the caller has written.
func (s *Store) noteWrite() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.writes++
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

// Amend changes the body or the time of a key's record, durably. Its place in the order stays.
func (s *Store) Amend(key Key, change func(*Entry)) {
	var b kv.Batch
	s.mu.Lock()
	if record, ok := s.Get(key); ok {
		change(&record.Entry)
		b.Set(tableKey(tableRecords, key[:]), record.encode())
		s.disk.Write(&b)
	}
	s.mu.Unlock()
	s.disk.WriteSync(&kv.Batch{})
}

// Remove deletes the records of keys, in one write with b.
func (s *Store) Remove(b *kv.Batch, keys ...Key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	removed := map[Key]bool{}
	for _, key := range keys {
		if record, ok := s.Get(key); ok && !removed[key] {
			removed[key] = true
			s.noteDrop(key)
			s.unlist(b, record)
			b.Delete(tableKey(tableRecords, key[:]))
		}
	}
	s.disk.Write(b)
}
