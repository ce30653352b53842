package peer

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// Shares gives each peer its own rate of some costly unit of work.
type Shares struct {
	perSecond, burst int

	mu       sync.Mutex
	limiters map[string]*rate.Limiter
}

// NewShares allows each peer perSecond units a second, and burst at once.
func NewShares(perSecond, burst int) *Shares {
	return &Shares{perSecond: perSecond, burst: burst, limiters: map[string]*rate.Limiter{}}
}

// Wait blocks until the peer's share has room for units. It fails at once for
// more than the burst.
func (s *Shares) Wait(ctx context.Context, name string, units int) error {
	return s.of(name).WaitN(ctx, units)
}

// Take uses units of the peer's share, if it has them to spare now.
func (s *Shares) Take(name string, units int) bool { return s.of(name).AllowN(time.Now(), units) }

func (s *Shares) of(name string) *rate.Limiter {
	s.mu.Lock()
	defer s.mu.Unlock()
	limiter := s.limiters[name]
	if limiter == nil {
		limiter = rate.NewLimiter(rate.Limit(s.perSecond), s.burst)
		s.limiters[name] = limiter
	}
	return limiter
}
