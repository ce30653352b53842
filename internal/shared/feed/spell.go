package feed

import (
	"math/rand/v2"
	"sync"
	"time"
)

// spellGap ends a spell. The first block of the next one takes a round trip longer.
const spellGap = 30 * time.Second

// spells divides an auditor's own Unresolved blocks into runs. Others poll that lane only during
// one, and hear of the next in their polls of Main.
type spells struct {
	mu sync.Mutex
	// name is random, so that it also changes with a restart.
	name      uint64
	lastBlock time.Time
	next      chan struct{}
}

func newSpells() *spells { return &spells{name: rand.Uint64() | 1, next: make(chan struct{})} }

// noteBlock must follow the block's storing: then whoever saw no spell before it read the shelf
// either got the block, or hears of a new spell.
func (s *spells) noteBlock() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.lastBlock) >= spellGap {
		close(s.next)
		s.name, s.next = rand.Uint64()|1, make(chan struct{})
	}
	s.lastBlock = time.Now()
}

// latest names the last spell, and says whether it is over. next is closed when another begins.
func (s *spells) latest() (name uint64, over bool, next <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.name, time.Since(s.lastBlock) >= spellGap, s.next
}
