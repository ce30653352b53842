package budget

import (
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/entry"
	"keelstone.example/treepollen/internal/feed"
)

const (
	minBlindPerHour = 256
	// A quarter of an hour's allowance may go at once, and as much again in rushTime.
	rushShare = 4
	rushTime  = 32 * time.Second
)

// Blind throttles the heads that a relay can neither judge nor date. A head that
// comes again pays again, or else the number of heads taken would tell whether it
// is pending. The zero value is ready.
type Blind struct {
	mu      sync.Mutex
	buckets map[bucketName]*bucket
}

// bucketName is a log's throttle, or with no log that of all old heads or one of its two paces.
type bucketName struct {
	log            head.LogID
	pace, priority bool
}

type bucket struct {
	tokens *rate.Limiter
	// paid goes back only to when the bucket was last full. A refund of an earlier
	// payment, which time has made good, would show that the head was here then.
	paid map[feed.Key]payment
}

type payment struct {
	times int
	last  time.Time
}

// Take reports whether h may go to the mix. The second half of a throttle is
// only for a head with priority.
func (b *Blind) Take(h head.Head, priority bool) bool { return b.TakeOld(h, 0, priority) }

// TakeOld is Take with a second throttle, of perHour for the old lane of all logs
// together. A head that was acknowledged past it would wait hours for a publisher.
//
// It cannot be spent in a rush. In a new network clients bring every relay the same
// old heads, and those that must wait a few seconds get out elsewhere, at no cost here.
// And every node must verify and store a burst of replays that one relay takes.
func (b *Blind) TakeOld(h head.Head, perHour int, priority bool) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	buckets := []*bucket{b.bucket(bucketName{log: h.LogID()}, max(minBlindPerHour, 2*h.Log().HeadsPerHour), time.Hour)}
	if perHour > 0 {
		buckets = append(buckets, b.bucket(bucketName{}, perHour, time.Hour))
	}
	for _, k := range buckets {
		if !priority && k.tokens.Tokens() < float64(k.tokens.Burst()/2) {
			return false
		}
	}
	if rush := perHour / rushShare; rush > 0 {
		if !priority {
			rush /= 2
		}
		buckets = append(buckets, b.bucket(bucketName{pace: true, priority: priority}, rush, rushTime))
	}
	for _, k := range buckets {
		if k.tokens.Tokens() < 1 {
			return false
		}
	}
	key := entry.HeadKey(h)
	for _, k := range buckets {
		if k.tokens.Tokens() >= float64(k.tokens.Burst()) {
			clear(k.paid)
		}
		k.tokens.Allow()
		k.paid[key] = payment{k.paid[key].times + 1, time.Now()}
	}
	return true
}

func (b *Blind) bucket(name bucketName, size int, refill time.Duration) *bucket {
	if b.buckets == nil {
		b.buckets = map[bucketName]*bucket{}
	}
	if k := b.buckets[name]; k == nil || k.tokens.Burst() != size {
		b.buckets[name] = &bucket{rate.NewLimiter(rate.Limit(float64(size)/refill.Seconds()), size), map[feed.Key]payment{}}
	}
	return b.buckets[name]
}

// Refund gives back all but one payment for each head that is no longer a secret.
func (b *Blind) Refund(public func(feed.Key) bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	for _, k := range b.buckets {
		maps.DeleteFunc(k.paid, func(key feed.Key, p payment) bool {
			if p.times > 1 && public(key) {
				k.tokens.ReserveN(now, 1-p.times)
				return true
			}
			return now.Sub(p.last) > time.Hour
		})
	}
}

// NewRush paces an hourly allowance, so that a few bad seconds cannot use it up.
func NewRush(perHour int) *rate.Limiter {
	heads := perHour / rushShare
	return rate.NewLimiter(rate.Limit(float64(heads)/rushTime.Seconds()), heads)
}
