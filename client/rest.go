package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"time"
)

// longestRest bounds a Retry-After, so that a fork's victim is soon back.
const longestRest = 2 * time.Minute

// rests has the times until which relays have asked a client to stay away. A nil rests remembers nothing.
type rests struct {
	mu    sync.Mutex
	until map[string]time.Time
}

// note adds up to half as much again at random, so that clients neither come back together nor at a time that marks them.
func (r *rests) note(relay string, response *http.Response) {
	seconds, err := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 32)
	isBusy := response.StatusCode == http.StatusServiceUnavailable || response.StatusCode == http.StatusTooManyRequests
	if r == nil || !isBusy || err != nil {
		return
	}
	rest := min(time.Duration(seconds)*time.Second, longestRest)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.until[relay] = time.Now().Add(rest + rand.N(rest/2+1))
}

// await waits until a relay's rest is over, and fails at once if that would take longer than limit.
func (r *rests) await(ctx context.Context, relay string, limit time.Duration) error {
	if r == nil {
		return nil
	}
	r.mu.Lock()
	left := time.Until(r.until[relay])
	r.mu.Unlock()
	if left <= 0 {
		return nil
	}
	if left > limit {
		return fmt.Errorf("the relay is busy, and will not be asked for another %v", left.Round(time.Second))
	}
	select {
	case <-time.After(left):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
