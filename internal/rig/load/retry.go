package load

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/api"
	"keelstone.example/treepollen/internal/clock"
)

const (
	fallbacks    = 3 // the other relays that a client knows
	firstBackoff = 250 * time.Millisecond
	giveUpAfter  = 30 * time.Second
)

// failOver takes a hand-in round the client's other relays. While none has answered, it does without
// the client package, which costs several times more: a dead relay's whole load comes this way, and
// so does every hand-in when the driver itself falls behind.
func (c *Clients) failOver(ctx context.Context, h *handIn, a *attempt) ending {
	relays, next, backoff := c.fallbacksOf(h), *h, firstBackoff
	for asked := 0; ctx.Err() == nil; asked++ {
		turn := asked % len(relays)
		if a.status != 0 {
			return c.retry(ctx, h, slices.Concat(relays[turn:], relays[:turn]))
		}
		if asked > 0 && turn == 0 {
			waiting, stop := h.untilGivenUp(ctx)
			patient := clock.Sleep(waiting, backoff)
			if stop(); !patient {
				break
			}
			backoff *= 2
		}
		next.relay = relays[turn]
		if _ = a.send(&next, api.PollinatePath, c.patience); final(a.status) {
			return retried
		}
	}
	return failed
}

// untilGivenUp also gives each a channel of its own to wait on, for the garbage collector's sake; see pool.enter.
func (h *handIn) untilGivenUp(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithDeadline(ctx, h.due.Add(giveUpAfter))
}

// retry goes on through the client package, which sends only the heads that are still open.
func (c *Clients) retry(ctx context.Context, h *handIn, to []*relay) ending {
	waiting, stop := h.untilGivenUp(ctx)
	defer stop()
	relays := client.Relays{Timeout: c.patience, HTTP: &http.Client{Transport: recorded{c, h}}}
	for _, r := range to {
		relays.URLs = append(relays.URLs, r.URL)
	}
	heads := h.heads
	for backoff := firstBackoff; waiting.Err() == nil; backoff *= 2 {
		if c.retrying.Acquire(waiting, 1) != nil {
			break
		}
		results, err := relays.Submit(ctx, heads)
		c.retrying.Release(1)
		if err == nil {
			return retried
		}
		var left [][]byte
		for i, result := range results {
			if result.Status == client.Retry {
				left = append(left, heads[i])
			}
		}
		if heads = left; !clock.Sleep(waiting, backoff) {
			break
		}
	}
	return failed
}

// fallbacksOf draws other relays by popularity, and ends with the one that was tried first.
func (c *Clients) fallbacksOf(h *handIn) (relays []*relay) {
	random := rand.New(rand.NewPCG(h.seed, 0))
	for tries := 0; len(relays) < fallbacks && tries < 10*fallbacks; tries++ {
		if r := c.drawRelay(random, time.Since(c.config.Zero)); r != nil && r != h.relay && !slices.Contains(relays, r) {
			relays = append(relays, r)
		}
	}
	return append(relays, h.relay)
}

// recorded carries the client package's requests over the relays' pools, and so into the record.
type recorded struct {
	clients *Clients
	first   *handIn
}

func (t recorded) RoundTrip(request *http.Request) (*http.Response, error) {
	defer request.Body.Close()
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, err
	}
	h := &handIn{relay: t.clients.byAddress[request.URL.Host], client: t.first.client, fresh: t.first.fresh}
	for raw := range head.Split(body) {
		h.heads = append(h.heads, bytes.Clone(raw))
	}
	var a attempt
	if err := a.send(h, request.URL.RequestURI(), t.clients.patience); err != nil {
		return nil, err
	}
	return &http.Response{
		StatusCode: a.status, Status: http.StatusText(a.status), Header: http.Header{}, Request: request,
		Body: io.NopCloser(bytes.NewReader(a.body)), ContentLength: int64(len(a.body)),
	}, nil
}
