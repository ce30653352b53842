package budget

import (
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"keelstone.example/treepollen/head"
)

const (
	minBlindPerHour = 256
	// A quarter of an hour's allowance may go at once, and as much again in rushTime.
	rushShare = 4
	rushTime  = 32 * time.Second
)

// Blind throttles the heads that a relay can neither judge nor date. It counts
// distinct heads, but once it is spent it stops known ones too, so that its
// answer never tells whether a head is pending. The zero value is ready.
type Blind struct {
	mu   sync.Mutex
	logs map[head.LogID]*blindLog
}

type blindLog struct {
	tokens *rate.Limiter
	// rush paces the heads with and without priority. Only the old lane has it.
	rush  map[bool]*rate.Limiter
	taken map[head.ID]time.Time
}

// Take reports whether h may go to the mix. The second half of a throttle is
// only for a head with priority.
func (b *Blind) Take(h head.Head, priority bool) bool {
	return b.take(h.LogID(), blindPerHour(h.Log()), h, priority)
}

func blindPerHour(log *head.Log) int { return max(minBlindPerHour, 2*log.HeadsPerHour) }

// TakeOld is a second throttle, for the old lane of all logs together. A head
// that was acknowledged past it would wait hours for a publisher.
//
// It cannot be spent in a rush. In a new network clients bring every relay the same
// old heads, and those that must wait a few seconds get out elsewhere, at no cost here.
// And every node must verify and store a burst of replays that one relay takes.
func (b *Blind) TakeOld(h head.Head, perHour int, priority bool) bool {
	return b.take(head.LogID{}, perHour, h, priority)
}

func (b *Blind) take(log head.LogID, perHour int, h head.Head, priority bool) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.logs == nil {
		b.logs = map[head.LogID]*blindLog{}
	}
	l := b.logs[log]
	if l == nil || l.tokens.Burst() != perHour {
		l = &blindLog{tokens: rate.NewLimiter(rate.Limit(perHour)/3600, perHour), taken: map[head.ID]time.Time{}}
		if log == (head.LogID{}) {
			l.rush = map[bool]*rate.Limiter{true: NewRush(perHour), false: NewRush(perHour / 2)}
		}
		b.logs[log] = l
	}
	if !priority && l.tokens.Tokens() < float64(perHour/2) {
		return false
	}
	rush := l.rush[priority]
	if l.tokens.Tokens() < 1 || rush != nil && rush.Tokens() < 1 {
		return false
	}
	if _, again := l.taken[h.ID()]; !again {
		if l.tokens.Allow(); rush != nil {
			rush.Allow()
		}
		l.taken[h.ID()] = time.Now()
	}
	return true
}

// NewRush paces an hourly allowance, so that a few bad seconds cannot use it up.
func NewRush(perHour int) *rate.Limiter {
	heads := perHour / rushShare
	return rate.NewLimiter(rate.Limit(float64(heads)/rushTime.Seconds()), heads)
}

// Expire forgets the heads that were taken more than age ago.
func (b *Blind) Expire(age time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, l := range b.logs {
		maps.DeleteFunc(l.taken, func(_ head.ID, at time.Time) bool { return time.Since(at) > age })
	}
}
