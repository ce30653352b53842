package feed

import (
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/internal/machine/peer"
)

// A head that clients bring before it is settled takes custody and the road. At a busy relay that
// costs more than the beat saves. So it follows on the shortest beat, and gives its neighbours the
// blocks for which they are still waiting.
const (
	busyHandIns = 50 // a second
	busySpan    = 4 * time.Second
)

type bustle struct {
	handIns atomic.Int64

	mu    sync.Mutex
	since time.Time
	busy  bool
	// fresh has the blocks since the last round of settling.
	fresh [][]byte
}

// NoteHandIn counts a client's visit, whatever heads it brought.
func (f *Feed) NoteHandIn() { f.bustle.handIns.Add(1) }

func (b *bustle) isBusy() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if span := time.Since(b.since); span >= busySpan {
		b.busy, b.since = float64(b.handIns.Swap(0)) >= busyHandIns*span.Seconds(), time.Now()
	}
	return b.busy
}

func (b *bustle) noteBlocks(run []Block) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, block := range run {
		if b.busy && block.Stream.Lane == Main && blockBytes(b.fresh)+len(block.Entries) < pageBytes {
			b.fresh = append(b.fresh, peer.Encode(block))
		}
	}
}

func (b *bustle) takeBlocks() (fresh [][]byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	fresh, b.fresh = b.fresh, nil
	return fresh
}
