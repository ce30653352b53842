package source

import (
	"fmt"
	"math/bits"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
)

// Owes reports whether min_index leaves the hashes that link a size to a larger tree.
func Owes(log *head.Log, size int64) bool {
	if !HasTiles(log) {
		return size >= log.MinIndex
	}
	// The lowest tile that the size divides ends first.
	height := (bits.TrailingZeros64(uint64(size))/TileHeight + 1) * TileHeight
	return size>>height >= log.MinIndex>>height
}

// prunedRange remembers for a while how far the log has really pruned.
type prunedRange struct {
	mu    sync.Mutex
	end   int64 // of the last hashes of level 0 that were missing
	until time.Time
}

// unlessPruned fetches hashes of a tile level, whose entries go up to end. Below
// min_index the log does not owe them, but it may still have them, and they may
// prove a fork. So it is asked, unless it has just lacked later ones.
func (s *Source) unlessPruned(level int, end int64, fetch func() error) error {
	if end > s.log.MinIndex {
		return fetch()
	}
	if level == 0 && s.pruned.covers(end) {
		return errPruned
	}
	err := fetch()
	if !isMissing(err) {
		return err
	}
	if level == 0 {
		s.pruned.note(end)
	}
	return fmt.Errorf("%w: %w", errPruned, err)
}

func (p *prunedRange) covers(end int64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return end <= p.end && time.Now().Before(p.until)
}

func (p *prunedRange) note(end int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.end, p.until = end, time.Now().Add(memory)
}
