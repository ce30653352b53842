package feed

import "keelstone.example/treepollen/internal/machine/kv"

// Rename moves a record to another key, in one write with what along adds. If that key has a record
// already, its marks stay.
func (s *Store) Rename(from, to Key, along func(b *kv.Batch, merged bool)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	record, held := s.Get(from)
	if !held {
		return
	}
	moved := Addition{Entry: Entry{Key: to, Time: record.Time, Body: record.Body}, Marks: record.Marks, Unlisted: record.Position == 0}
	there, merged := s.Get(to)
	if merged {
		moved.Replaces, moved.Marks, moved.Time = there.Body, there.Marks, min(record.Time, there.Time)
		moved.Unlisted = moved.Unlisted && there.Position == 0
	}
	var b kv.Batch
	s.noteDrop(from)
	s.unlist(&b, record)
	b.Delete(tableKey(tableRecords, from[:]))
	s.add(&b, moved)
	b.Set(tableKey(tableLast, nil), kv.Uint(s.last))
	along(&b, merged)
	s.disk.Write(&b)
	s.writes++
	s.wrote.Raise()
}
