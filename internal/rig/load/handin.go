package load

import (
	"context"
	"net/http"
	"net/netip"
	"strconv"
	"sync"
	"time"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/internal/api"
	"keelstone.example/treepollen/internal/rig/plan"
	"keelstone.example/treepollen/internal/rig/record"
	"keelstone.example/treepollen/internal/rig/scenario"
)

// patienceOf is how long a client waits for one relay: the client package's default, unless the
// scenario has a deadline that would leave no time for a second relay.
func patienceOf(s *scenario.Scenario) time.Duration {
	if within := s.Expect.AckWithin.Duration; within > 0 {
		return min(within/2, client.DefaultTimeout)
	}
	return client.DefaultTimeout
}

const (
	withPollen = api.PollinatePath + "?pollen=1"
	// pollenEvery spaces the ordinary hand-ins that ask for proofs, over all drivers: each adds 5 KB to the record.
	pollenEvery = 400 * time.Millisecond
)

// A handIn is one client's visit, with its retries.
type handIn struct {
	due    time.Time
	relay  *relay
	client netip.Addr
	heads  [][]byte
	fresh  bool   // on a connection of its own
	seed   uint64 // chooses the relays to fall back on
	room   [6][]byte

	lag        time.Duration
	unanswered bool
}

// An attempt is one request and its answer. They are pooled for their buffers.
type attempt struct {
	request []byte
	response
}

var attempts = sync.Pool{New: func() any { return new(attempt) }}

// final reports whether every head was acknowledged or refused for good.
func final(status int) bool {
	return status == http.StatusOK || status == http.StatusUnprocessableEntity
}

func (c *Clients) deliver(ctx context.Context, h *handIn) ending {
	h.lag = time.Since(h.due)
	a := attempts.Get().(*attempt)
	defer attempts.Put(a)
	h.unanswered = a.send(h, c.targetAt(h.due), c.patience) != nil
	if final(a.status) {
		return firstTry
	}
	return c.failOver(ctx, h, a)
}

func (c *Clients) targetAt(due time.Time) string {
	gap := pollenEvery * time.Duration(len(c.config.Plan.Drivers))
	if next := c.nextPollen.Load(); due.UnixNano() > next && c.nextPollen.CompareAndSwap(next, due.Add(gap).UnixNano()) {
		return withPollen
	}
	return api.PollinatePath
}

// Once hands one head to one relay, with no retry, and asks for its proof.
// It returns the HTTP status, or zero if no answer came.
func (c *Clients) Once(to *plan.Node, from netip.Addr, head []byte) int {
	var a attempt
	_ = a.send(&handIn{relay: c.relayOf(to).route(), client: from, heads: [][]byte{head}, fresh: true}, withPollen, client.DefaultTimeout)
	return a.status
}

// route returns the relay with a pool of its own, so that a hand-in does not queue behind the load.
func (r *relay) route() *relay {
	return &relay{Node: r.Node, record: r.record, pool: newPool(r.pool.address, 1)}
}

// send makes one request and records it.
func (a *attempt) send(h *handIn, target string, wait time.Duration) error {
	a.request = appendRequest(a.request[:0], h, target)
	sent := time.Now()
	err := h.relay.pool.do(a.request, h.fresh, wait, &a.response)
	if err != nil {
		a.response = response{}
	}
	if !neverSent(err) {
		h.relay.record.HandIn(record.HandIn{
			Relay: h.relay.Name, Client: h.client, Heads: h.heads, Sent: sent, Answered: time.Now(),
			Code: a.status, RetryAfter: a.retryAfter, Body: a.body,
		})
	}
	return err
}

func appendRequest(b []byte, h *handIn, target string) []byte {
	length := 0
	for _, head := range h.heads {
		length += len(head)
	}
	b = append(append(b, "POST "...), target...)
	b = append(append(b, " HTTP/1.1\r\nHost: "...), h.relay.pool.address...)
	b = h.client.AppendTo(append(b, "\r\nX-Forwarded-For: "...))
	b = strconv.AppendInt(append(b, "\r\nContent-Length: "...), int64(length), 10)
	if h.fresh {
		b = append(b, "\r\nConnection: close"...)
	}
	b = append(b, "\r\n\r\n"...)
	for _, head := range h.heads {
		b = append(b, head...)
	}
	return b
}
