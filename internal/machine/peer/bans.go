package peer

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"time"
)

// BanTime is how long a peer that forged is cut off.
const BanTime = 10 * time.Minute

// ErrBanned is the error of a call to or from a peer that is cut off.
var ErrBanned = errors.New("the peer is cut off for forging")

// Bans lists the peers that sent forgeries. The zero value is ready.
type Bans struct {
	mu    sync.RWMutex
	until map[string]time.Time
}

// Forged cuts a peer off for BanTime.
func (b *Bans) Forged(name string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.until == nil {
		b.until = map[string]time.Time{}
	}
	b.until[name] = time.Now().Add(BanTime)
}

// Banned reports whether a peer is cut off now.
func (b *Bans) Banned(name string) bool {
	b.mu.RLock()
	defer b.mu.RUnlock()
	until, ok := b.until[name]
	return ok && time.Now().Before(until)
}

// Forgers names every peer that has forged since this node started.
func (b *Bans) Forgers() []string {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return slices.Sorted(maps.Keys(b.until))
}

// Pardon ends a ban early, so that a test's liar need not wait between its lies.
func (b *Bans) Pardon(name string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.until, name)
}
