package mirror

import (
	"sync/atomic"

	"keelstone.example/treepollen/internal/machine/kv"
)

// syncer lets all the mirrors of a node share one disk sync for each poll.
type syncer struct {
	store   kv.Store
	written atomic.Int64
	// synced holds the number of the last durable write. Taking it is the lock.
	synced chan int64
}

func newSyncer(store kv.Store) *syncer {
	s := &syncer{store: store, synced: make(chan int64, 1)}
	s.synced <- 0
	return s
}

// write applies batch and returns its number.
func (s *syncer) write(batch *kv.Batch) int64 {
	s.store.Write(batch)
	return s.written.Add(1)
}

// sync returns once the write with that number is durable.
func (s *syncer) sync(number int64) {
	synced := <-s.synced
	if synced < number {
		synced = s.written.Load()
		s.store.WriteSync(new(kv.Batch))
	}
	s.synced <- synced
}
