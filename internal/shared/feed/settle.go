package feed

import (
	"context"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	// Neighbours are asked settleLag after the beat that brings them the same heads, and again within retryPause.
	settleLag  = 300 * time.Millisecond
	retryPause = time.Second
	// A spare is asked for doubtTime after the nearest neighbours were not enough.
	doubtTime       = time.Minute
	settleTries     = 8
	holdsLimit      = 3 * time.Second
	spareAsked      = 1
	widelyAsked     = 16
	downtime        = 30 * time.Second
	minReviewPause  = 5 * time.Second
	maxReviewPause  = 30 * time.Second
	wideReviewEvery = 8
)

// settler finds out which entries the ring neighbours have synced. It asks
// about news a few times in quick succession, and reviews the rest from disk.
type settler struct {
	*Feed
	tries       map[Key]int
	down        map[string]time.Time
	reviewFrom  []byte
	idleReviews int
	doubted     time.Time
}

func newSettler(f *Feed) *settler {
	return &settler{Feed: f, tries: map[Key]int{}, down: map[string]time.Time{}, doubted: time.Now()}
}

func (s *settler) run(ctx context.Context) {
	s.settling.Store(true)
	review := time.NewTimer(0)
	defer review.Stop()
	for ctx.Err() == nil {
		if s.takeNews(); len(s.tries) == 0 {
			select {
			case <-s.wrote:
			case <-review.C:
				review.Reset(s.review(ctx))
			case <-ctx.Done():
			}
			continue
		}
		pause := s.beat()
		if s.doubts() {
			pause = min(pause, retryPause)
		}
		clock.Sleep(ctx, clock.UntilPhase(pause, settleLag))
		s.takeNews()
		s.syncIfNeeded()
		s.settleNews(ctx)
		select {
		case <-review.C:
			review.Reset(s.review(ctx))
		default:
		}
	}
}

func (s *settler) takeNews() {
	s.Store.mu.Lock()
	defer s.Store.mu.Unlock()
	for _, key := range s.unsettled {
		if len(s.tries) < MaxKeys {
			s.tries[key] = 0
		}
	}
	s.unsettled = nil
}

func (s *settler) settleNews(ctx context.Context) {
	var keys []Key
	spare := 0
	for key, tries := range s.tries {
		keys = append(keys, key)
		if s.doubts() {
			spare = max(spare, spareAsked+tries/2)
		}
		if s.tries[key]++; tries+1 == settleTries {
			delete(s.tries, key)
		}
	}
	for _, key := range s.settle(ctx, keys, spare, s.bustle.takeBlocks()) {
		delete(s.tries, key)
	}
	for _, tries := range s.tries {
		if tries > 1 { // The first try may come early, for a head from a busy neighbour.
			s.doubted = time.Now()
		}
	}
}

func (s *settler) doubts() bool { return time.Since(s.doubted) < doubtTime }

// review asks about one page of the unsettled entries, and says when to go on.
func (s *settler) review(ctx context.Context) time.Duration {
	prefix := tableKey(tableUnsettled, nil)
	var keys []Key
	s.disk.Scan(tableKey(tableUnsettled, s.reviewFrom), kv.End(prefix), func(key, _ []byte) bool {
		if len(key) == len(prefix)+KeySize {
			keys = append(keys, Key(key[len(prefix):]))
		}
		return len(keys) < MaxKeys
	})
	full := len(keys) == MaxKeys
	if s.reviewFrom = nil; full {
		s.reviewFrom = slices.Clone(keys[len(keys)-1][:])
	}
	keys = slices.DeleteFunc(keys, func(key Key) bool { _, news := s.tries[key]; return news })
	if len(keys) > 0 && len(s.settle(ctx, keys, s.reviewSpare(), nil)) == 0 {
		// Neighbours that started later have only the last few heads.
		s.idleReviews++
		return min(minReviewPause*time.Duration(s.idleReviews), maxReviewPause)
	}
	if s.idleReviews = 0; full {
		return retryPause
	}
	return clock.UntilBeat(minReviewPause)
}

// reviewSpare asks widely only now and then, in case the nearest neighbours lie.
func (s *settler) reviewSpare() int {
	if s.idleReviews%wideReviewEvery == 1 {
		return widelyAsked
	}
	return spareAsked + 1
}

// settle marks and returns the keys that enough neighbours hold.
func (s *settler) settle(ctx context.Context, keys []Key, spare int, blocks [][]byte) []Key {
	quorum := s.recounter.quorum()
	keys = s.heldBy(ctx, s.liveAfter(min(quorum.Total+spare, widelyAsked), quorum, s.down), quorum, keys, blocks)
	if len(keys) > 0 {
		var b kv.Batch
		for _, key := range keys {
			b.Delete(tableKey(tableUnsettled, key[:]))
		}
		s.syncIfNeeded() // Their blocks too, which show an auditor with an old disk what it lacks.
		s.Mark(&b, Settled, keys...)
	}
	return keys
}

// heldBy asks nodes about keys, and returns those that a quorum of them holds. One that lacks some is given the blocks.
func (s *settler) heldBy(ctx context.Context, nodes []string, quorum directory.CustodyQuorum, keys []Key, blocks [][]byte) (enough []Key) {
	type answer struct {
		from string
		held []bool
	}
	answers := make(chan answer, len(nodes))
	asking, cancel := context.WithTimeout(ctx, holdsLimit)
	defer cancel()
	for _, name := range nodes {
		go func() {
			held := s.recounter.askToSettle(asking, name, keys)
			if len(blocks) > 0 && slices.Contains(held, false) && s.give(asking, name, Gift{Serial: s.env.Directory.Get().Serial(), Blocks: blocks}) == nil {
				held = s.recounter.askToSettle(asking, name, keys)
			}
			answers <- answer{name, held}
		}()
	}
	holders := make([][]string, len(keys))
	for i := 0; i < len(nodes) && len(enough) < len(keys); i++ {
		a := <-answers
		if len(a.held) != len(keys) {
			s.down[a.from], s.doubted = time.Now(), time.Now()
			continue
		}
		delete(s.down, a.from)
		for i, held := range a.held {
			if held && !quorum.IsMetBy(holders[i]) {
				if holders[i] = append(holders[i], a.from); quorum.IsMetBy(holders[i]) {
					enough = append(enough, keys[i])
				}
			}
		}
	}
	return enough
}

// liveAfter walks the ring past nodes that lately failed to answer, and
// falls back on those if the others are too few.
func (f *Feed) liveAfter(count int, quorum directory.CustodyQuorum, failedAt map[string]time.Time) []string {
	var live, down []string
	for _, node := range f.env.Directory.Get().After(f.env.Self, directory.Relay) {
		if since, failed := failedAt[node.Name]; failed && time.Since(since) < downtime {
			down = append(down, node.Name)
		} else if quorum.CrowdsOut(node.Name, live, count) {
			continue
		} else if live = append(live, node.Name); len(live) == count {
			break
		}
	}
	if !quorum.IsMetBy(live) {
		live = append(live, down[:min(len(down), widelyAsked)]...)
	}
	return live
}
