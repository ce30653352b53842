package source

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// restTime is how long an address that has failed is asked only after all others.
const restTime = time.Minute

// An address is one of a log's URLs. Each has its own rate limit.
type address struct {
	prefix  string
	pace    pace
	denials denials
	// pollsSlowly is set if the next poll is to wait longer than usual.
	pollsSlowly atomic.Bool

	restsUntil time.Time // under the lock of addresses
}

// patience is how long an answer may take to begin. Polls soon give up on a dead connection, and only
// every other one waits long enough to find out that the log is just slow.
func (at *address) patience(isPoll bool) time.Duration {
	switch {
	case !isPoll:
		return hashesTimeout
	case at.pollsSlowly.Load():
		return 3 * requestTimeout
	}
	return requestTimeout
}

func (at *address) noteDelay(isPoll bool, took time.Duration, isSilent bool) {
	if isPoll {
		at.pollsSlowly.Store(took > requestTimeout/2 && (!isSilent || !at.pollsSlowly.Load()))
	}
}

// addresses gives polls to each address in turn, so that one which is stale cannot hold a node back.
// Hashes are asked first where the last head came from.
type addresses struct {
	all []*address

	mu           sync.Mutex
	polled, next int
}

func newAddresses(urls []string) (all []*address) {
	for _, url := range urls {
		all = append(all, &address{prefix: strings.TrimSuffix(url, "/")})
	}
	return all
}

func (a *addresses) inUse() *address {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.all[a.polled]
}

func (a *addresses) inOrder(isPoll bool) []*address {
	if len(a.all) == 1 {
		return a.all
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	first := a.polled
	if isPoll {
		first = a.next
	}
	var ready, resting []*address
	for _, at := range slices.Concat(a.all[first:], a.all[:first]) {
		if time.Now().Before(at.restsUntil) {
			resting = append(resting, at)
		} else {
			ready = append(ready, at)
		}
	}
	// One that hangs must not use up every request's time while all are resting.
	slices.SortStableFunc(resting, func(a, b *address) int { return a.restsUntil.Compare(b.restsUntil) })
	return append(ready, resting...)
}

func (a *addresses) note(at *address, isPoll bool, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case err == nil:
		if at.restsUntil = (time.Time{}); isPoll {
			a.polled = slices.Index(a.all, at)
			a.next = (a.polled + 1) % len(a.all)
		}
	case errors.Is(err, context.Canceled), isMissing(err) && !isPoll:
	default:
		at.restsUntil = time.Now().Add(restTime)
	}
}

// get fetches r from one address after another, until accept takes an answer.
func (s *server) get(ctx context.Context, r request, accept func(answer) error) (failure error) {
	if s.all[0].prefix == "" {
		return errNoURL
	}
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	for _, r.at = range s.inOrder(r.isPoll) {
		err := s.getAt(ctx, r, accept)
		if s.note(r.at, r.isPoll, err); err == nil || ctx.Err() != nil {
			return err
		}
		// A log that asks for a pause is not blamed, and what is missing is looked for under other names.
		if failure == nil || IsThrottled(err) || isMissing(err) && !IsThrottled(failure) {
			failure = err
		}
	}
	return failure
}
