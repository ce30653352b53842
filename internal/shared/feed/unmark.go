package feed

import "keelstone.example/treepollen/internal/machine/kv"

// Unmark clears marks on a key's record, in one write with b. If there is no such record, it writes nothing.
func (s *Store) Unmark(b *kv.Batch, marks Marks, key Key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if record, ok := s.Get(key); ok {
		record.Marks &^= marks
		b.Set(tableKey(tableRecords, key[:]), record.encode())
		s.disk.Write(b)
	}
}
