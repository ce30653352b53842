package feed

import (
	"encoding/binary"

	"keelstone.example/treepollen/internal/machine/kv"
)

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
func (s *Store) List(after uint64, limit int) []Listing {
	end := s.End()
	var page []Listing
	s.disk.Scan(tableKey(tableOrder, kv.Uint(min(after, end)+1)), tableKey(tableOrder, kv.Uint(end+1)), func(key, value []byte) bool {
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
