package load

import (
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/rig/record"
)

const (
	lessonHeads, lessonsPerCore = 64, 16
	// lessonLimit is the network's own promise.
	lessonLimit = 10 * time.Minute
	lessonPause = 500 * time.Millisecond
)

// Teach hands in every head that the logs served between two times, and returns once relays have
// called each consistent. It counts those in taught. Nothing is recorded or measured.
func (c *Clients) Teach(ctx context.Context, from, to time.Time, taught *atomic.Int64) error {
	lessons, ctx := errgroup.WithContext(ctx)
	lessons.SetLimit(lessonsPerCore * runtime.NumCPU())
	go c.makeCrowds(ctx, c.histories[0].sim.HeadAt(to).Note)
	for _, log := range c.histories {
		for heads := range log.between(from, to) {
			if ctx.Err() != nil {
				break
			}
			lessons.Go(func() error {
				defer taught.Add(int64(len(heads)))
				return c.teach(ctx, heads)
			})
		}
	}
	lessons.Go(ctx.Err)
	return lessons.Wait()
}

// between yields the heads in order and in groups, so that neighbours share their tiles.
func (h *history) between(from, to time.Time) iter.Seq[[][]byte] {
	return func(yield func([][]byte) bool) {
		var heads [][]byte
		for serial, last := h.serialAt(from), h.serialAt(to); serial <= last; serial++ {
			if at := h.sim.Config().Epoch.Add(time.Duration(serial) * h.SignEvery.Duration); h.sim.SizeAt(at) > 0 {
				heads = append(heads, h.sim.HeadAt(at).Note)
			}
			if len(heads) == lessonHeads || serial == last && len(heads) > 0 {
				if !yield(heads) {
					return
				}
				heads = nil
			}
		}
	}
}

// makeCrowds lets out the last heads, which no more hand-ins follow.
func (c *Clients) makeCrowds(ctx context.Context, head []byte) {
	for clock.Sleep(ctx, 10*time.Millisecond) {
		go exchange(c.stranger(), pollinatePath, head)
	}
}

func (c *Clients) stranger() *handIn {
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	return &handIn{relay: c.relays[random.IntN(len(c.relays))], client: c.Someone(random)}
}

func (c *Clients) teach(ctx context.Context, heads [][]byte) error {
	ctx, cancel := context.WithTimeout(ctx, lessonLimit)
	defer cancel()
	for {
		var open [][]byte
		var last record.Result
		for i, result := range c.handInAndWait(ctx, heads) {
			if result.Proof == nil && result.State != "consistent" {
				open, last = append(open, heads[i]), result
			}
		}
		if heads = open; len(heads) == 0 {
			return nil
		}
		if last.Status == record.Refused || !clock.Sleep(ctx, lessonPause) {
			return fmt.Errorf("the network did not prove %q: its last answer was %+v", heads[len(heads)-1], last)
		}
	}
}

// handInAndWait returns the last that one relay said of each head.
func (c *Clients) handInAndWait(ctx context.Context, heads [][]byte) []record.Result {
	h, results := c.stranger(), make([]record.Result, len(heads))
	first := exchange(h, pollinatePath, heads...)
	copy(results, first.Heads)
	for waiting := first.Ticket != ""; waiting && clock.Sleep(ctx, lessonPause); {
		waiting = false
		for i, result := range exchange(h, collectPath, []byte(first.Ticket)).Heads {
			if i < min(len(heads), len(first.Heads)) && first.Heads[i].Status == record.Durable {
				results[i], waiting = result, waiting || result.State == "waiting"
			}
		}
	}
	return results
}

// exchange returns an empty answer if the relay gave none.
func exchange(h *handIn, path string, body ...[]byte) (answer record.Answer) {
	var r response
	if h.relay.pool.do(appendRequest(nil, h, path, body...), false, proxyPatience, &r) != nil || json.Unmarshal(r.body, &answer) != nil {
		return record.Answer{}
	}
	return answer
}
