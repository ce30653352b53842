package source

import (
	"cmp"
	"context"
	"time"
)

const (
	// maxBulk bounds the requests that calls in bulk have open with one log. Each may need its own
	// connection, so without it a log would get more of them the slower it is.
	maxBulk = 64
	// maxQueued is how long a request waits to become one of those.
	maxQueued = 4 * time.Second
)

type bulkKey struct{}

// InBulk marks calls whose number follows the clients' traffic. They share a few open requests, and
// no other call queues behind them. One that finds no room in time ends in [ErrThrottled].
func InBulk(ctx context.Context) context.Context { return context.WithValue(ctx, bulkKey{}, true) }

func isInBulk(ctx context.Context) bool { return ctx.Value(bulkKey{}) != nil }

func (s *server) awaitRoom(ctx context.Context) error {
	if s.bulk.TryAcquire(1) {
		return nil
	}
	queued, cancel := context.WithTimeout(ctx, maxQueued)
	defer cancel()
	if s.bulk.Acquire(queued, 1) != nil {
		return cmp.Or(ctx.Err(), ErrThrottled)
	}
	return nil
}
