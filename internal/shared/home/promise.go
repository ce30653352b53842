package home

import (
	"context"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/placement"
)

// Any auditor may have stood in for a shard's homes, so a look-up must hear from all. But one that is far from a shard
// and has nothing of it promises to count for no receipt there for a while, and is not asked meanwhile.

const (
	// promiseTime is the longest that a stand-in delays a receipt, so it must be well under callLimit.
	promiseTime = 2 * time.Second
	// One that has delayed a receipt may be needed for other shards too, and promises nothing for this long.
	promisePause = time.Minute
)

// shardSet has a bit for each shard.
type shardSet [placement.Shards / 8]byte

func (s *shardSet) add(shard byte)      { s[shard/8] |= 1 << (shard % 8) }
func (s *shardSet) has(shard byte) bool { return s[shard/8]&(1<<(shard%8)) != 0 }

// promises are those that this auditor has made, and has been given.
type promises struct {
	mu    sync.Mutex
	until [placement.Shards]time.Time
	// delayed is when a receipt last waited for one.
	delayed time.Time
	given   map[string]promise
}

type promise struct {
	shards shardSet
	asked  time.Time
}

// farShards has those in which an auditor is no home, and would not be among the first to stand in.
func (l *layout) farShards(self string) (far shardSet) {
	for shard := range Spot(placement.Shards) {
		if !slices.Contains(Of(l.Directory, shard<<56, Searched, anyone), self) {
			far.add(byte(shard))
		}
	}
	return far
}

// promiseEmpty promises the far shards that have no record. A shard that gets one meanwhile is either left out, or seen by outlast.
func (k *Holder) promiseEmpty(l *layout) (empty shardSet) {
	p, far := &k.promises, l.far()
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.delayed) < promisePause {
		return empty
	}
	for shard := range placement.Shards {
		if far.has(byte(shard)) && k.disk.empty[shard].Load() {
			empty.add(byte(shard))
		}
	}
	p.renew(empty)
	return empty
}

// renew needs the lock.
func (p *promises) renew(shards shardSet) {
	until := time.Now().Add(promiseTime)
	for shard := range p.until {
		if shards.has(byte(shard)) {
			p.until[shard] = until
		}
	}
}

// outlast waits until no promise is left for some shards. They have records by now, so no new one is made.
func (p *promises) outlast(ctx context.Context, shards []byte) error {
	var last time.Time
	p.mu.Lock()
	for _, shard := range shards {
		last = later(last, p.until[shard])
	}
	wait := time.Until(last)
	if wait > 0 {
		p.delayed = time.Now()
	}
	p.mu.Unlock()
	if wait > 0 && !clock.Sleep(ctx, wait) {
		return ctx.Err()
	}
	return nil
}

func (p *promises) note(from string, given promise) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.given[from] = given
}

// spare leaves out the auditors that have promised a shard. A promise's age counts from the question, also by the
// wall clock, since the monotonic one stands still while a machine is suspended.
func (p *promises) spare(auditors []string, shard byte) []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	return slices.DeleteFunc(auditors, func(name string) bool {
		given := p.given[name]
		return given.shards.has(shard) && max(now.Sub(given.asked), now.Round(0).Sub(given.asked)) < promiseTime
	})
}
