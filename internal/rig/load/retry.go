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
	"keelstone.example/treepollen/internal/clock"
)

const (
	fallbacks    = 3 // the other relays that a client knows
	firstBackoff = 250 * time.Millisecond
	giveUpAfter  = 30 * time.Second
)

// retry takes a hand-in to the client's other relays, through the client package.
func (c *Clients) retry(ctx context.Context, h *handIn) ending {
	// This also gives each a channel of its own to wait on, for the garbage collector's sake; see pool.enter.
	waiting, stop := context.WithDeadline(ctx, h.due.Add(giveUpAfter))
	defer stop()
	relays := client.Relays{URLs: c.fallbacksOf(h), Timeout: patience, HTTP: &http.Client{Transport: recorded{c, h}}}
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
func (c *Clients) fallbacksOf(h *handIn) (urls []string) {
	random := rand.New(rand.NewPCG(h.seed, 0))
	for tries := 0; len(urls) < fallbacks && tries < 10*fallbacks; tries++ {
		if r := c.drawRelay(random, time.Since(c.config.Zero)); r != nil && r != h.relay && !slices.Contains(urls, r.URL) {
			urls = append(urls, r.URL)
		}
	}
	return append(urls, h.relay.URL)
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
	if err := a.send(h, request.URL.RequestURI(), patience); err != nil {
		return nil, err
	}
	return &http.Response{
		StatusCode: a.status, Status: http.StatusText(a.status), Header: http.Header{}, Request: request,
		Body: io.NopCloser(bytes.NewReader(a.body)), ContentLength: int64(len(a.body)),
	}, nil
}
