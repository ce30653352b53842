package load

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"iter"
	"net/http"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"keelstone.example/treepollen/internal/rig/plan"
	"keelstone.example/treepollen/internal/rig/record"
	"keelstone.example/treepollen/internal/rig/scenario"
)

const (
	pollinatePath = "/v1/pollinate?pollen=1&brief=1"
	collectPath   = "/v1/collect"
	// usualPatience is how long the client package waits for one relay.
	usualPatience = 5 * time.Second
)

// patienceOf is shorter than usual if the scenario's deadline would leave no time for a second relay.
func patienceOf(s *scenario.Scenario) time.Duration {
	if within := s.Expect.AckWithin.Duration; within > 0 {
		return min(within/2, usualPatience)
	}
	return usualPatience
}

// A handIn is one client's visit, with its retries.
type handIn struct {
	due    time.Time
	relay  *relay
	client netip.Addr
	heads  [][]byte
	fresh  bool   // on a connection of its own
	seed   uint64 // chooses the heads, and the relays to fall back on
	// An audited hand-in has its proofs recorded. A staged one is not part of the load: all of
	// it is recorded, and none of it is measured.
	audited, staged bool

	lag        time.Duration
	unanswered bool
	allDown    bool // every relay that it tried refused the connection
}

// An attempt is one request and its answer. They are pooled for their buffers.
type attempt struct {
	request []byte
	response
	results []record.Result // none unless there is one for each head
}

var attempts = sync.Pool{New: func() any { return new(attempt) }}

// final reports whether every head was acknowledged or refused for good.
func final(status int) bool {
	return status == http.StatusOK || status == http.StatusUnprocessableEntity
}

func (c *Clients) deliver(ctx context.Context, h *handIn) ending {
	h.lag, h.audited = time.Since(h.due), c.isAudited(h.due)
	a := attempts.Get().(*attempt)
	defer attempts.Put(a)
	err := c.send(a, h, c.patience)
	h.unanswered, h.allDown = err != nil, errors.Is(err, syscall.ECONNREFUSED)
	if final(a.status) {
		return firstTry
	}
	return c.failOver(ctx, h, a)
}

func (c *Clients) isAudited(due time.Time) bool {
	next := c.nextAudit.Load()
	return due.UnixNano() > next && c.nextAudit.CompareAndSwap(next, due.Add(c.config.Plan.AuditEvery()).UnixNano())
}

// Once hands one head to one relay, with no retry, and follows its ticket in the background.
// It returns the HTTP status, or zero if no answer came.
func (c *Clients) Once(to *plan.Node, from netip.Addr, head []byte) int {
	var a attempt
	h := &handIn{due: time.Now(), relay: c.relayOf(to).route(), client: from, heads: [][]byte{head}, fresh: true, audited: true, staged: true}
	_ = c.send(&a, h, usualPatience) // the status tells
	return a.status
}

// Pester hands in a part of a flood. The record has the visit and the answer's form, but not the heads.
func (c *Clients) Pester(to *plan.Node, from netip.Addr, heads [][]byte) (status int) {
	var a attempt
	_, _, _ = c.ask(&a, &handIn{relay: c.relayOf(to).route(), client: from, heads: heads, fresh: true}, usualPatience, func([]byte) bool { return false })
	return a.status
}

// route returns the relay with pools of its own, so that a hand-in does not queue behind the load.
func (r *relay) route() *relay {
	return &relay{Node: r.Node, record: r.record, pool: newPool(r.URL, 1), collecting: newPool(r.URL, 1)}
}

// ask makes one request and records it. It also returns how many proofs the answer has.
func (c *Clients) ask(a *attempt, h *handIn, wait time.Duration, follows func(head []byte) bool) (answer record.Answer, proofs int, err error) {
	a.request, a.results = appendRequest(a.request[:0], h, pollinatePath, h.heads...), nil
	sent := time.Now()
	if err = h.relay.pool.do(a.request, h.fresh, wait, &a.response); err != nil {
		a.response = response{}
	}
	if neverSent(err) {
		return answer, 0, err
	}
	if answer, proofs = a.read(h); len(answer.Heads) == len(h.heads) {
		a.results = answer.Heads
	}
	h.relay.record.HandIn(record.HandIn{
		Relay: h.relay.Name, Client: h.client, Heads: h.heads, Sent: sent, Answered: time.Now(),
		Code: a.status, RetryAfter: a.retryAfter, Answer: answer, Follows: follows, Audited: h.audited,
	})
	return answer, proofs, err
}

// send is ask for a client that cares what becomes of its heads.
func (c *Clients) send(a *attempt, h *handIn, wait time.Duration) error {
	follows := func(head []byte) bool {
		return h.audited || c.follows(head) || slices.ContainsFunc(c.bad, func(bad []byte) bool { return bytes.Equal(bad, head) })
	}
	answer, proofs, err := c.ask(a, h, wait, follows)
	if neverSent(err) {
		return err
	}
	taken, followed, proven := 0, []int(nil), a.withProofs()
	for i, result := range a.results {
		if result.Status == record.Durable && h.relay.Malicious == nil && follows(h.heads[i]) && (h.staged || h.due.Before(c.end())) {
			c.config.Acknowledged(h.heads[i])
			followed = append(followed, i)
		}
		// A proof can come with "retry", and lets its head go all the same.
		if result.Status == record.Durable || result.Reason == record.HeadRate || proven>>i&1 != 0 {
			taken++
		}
	}
	c.followTicket(*h, answer.Ticket, taken, proofs, followed, proven)
	return err
}

var allDurable = slices.Repeat([]record.Result{{Status: record.Durable}}, 256)

// read returns the answer, and how many proofs it has. The usual answer is only skimmed: decoding
// its 10 KB would cost the driver more than the hand-in costs the relay.
func (a *attempt) read(h *handIn) (answer record.Answer, proofs int) {
	proofs = a.count(`"proof":`)
	if !h.audited && a.count(`"status":"durable"`) == len(h.heads) && a.count(`evidence":`)+a.count(`_budget":`) == 0 {
		var ticket []byte
		for rest := range a.after(`"ticket":"`) {
			ticket, _, _ = bytes.Cut(rest, []byte(`"`))
		}
		return record.Answer{Heads: allDurable[:len(h.heads)], Ticket: string(ticket)}, proofs
	}
	if json.Unmarshal(a.body, &answer) != nil {
		return record.Answer{}, 0
	}
	return answer, proofs
}

// withProofs skims an answer for the places of the first 64 results that have a proof, as a set of bits.
func (a *attempt) withProofs() (places uint64) {
	place := uint64(1)
	for rest := range a.after(`":`) {
		switch before := a.body[:len(a.body)-len(rest)]; {
		case bytes.HasSuffix(before, []byte(`,{"status":`)), bytes.HasSuffix(before, []byte(`,{"state":`)):
			place <<= 1
		case bytes.HasSuffix(before, []byte(`"proof":`)):
			places |= place
		}
	}
	return places
}

// after yields what follows each copy of field. It searches for the field's colon, which base64 lacks.
func (a *attempt) after(field string) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		colon := strings.IndexByte(field, ':')
		for rest := a.body; len(rest) > colon; rest = rest[1:] {
			skip := bytes.IndexByte(rest[colon:], ':')
			if skip < 0 {
				return
			}
			if rest = rest[skip:]; bytes.HasPrefix(rest, []byte(field)) && !yield(rest[len(field):]) {
				return
			}
		}
	}
}

func (a *attempt) count(field string) (n int) {
	for range a.after(field) {
		n++
	}
	return n
}

func appendRequest(b []byte, h *handIn, target string, body ...[]byte) []byte {
	length := 0
	for _, part := range body {
		length += len(part)
	}
	b = append(append(b, "POST "...), target...)
	b = append(append(b, " HTTP/1.1\r\nHost: "...), h.relay.pool.address...)
	b = h.client.AppendTo(append(b, "\r\nX-Forwarded-For: "...))
	b = strconv.AppendInt(append(b, "\r\nContent-Length: "...), int64(length), 10)
	if h.fresh {
		b = append(b, "\r\nConnection: close"...)
	}
	b = append(b, "\r\n\r\n"...)
	for _, part := range body {
		b = append(b, part...)
	}
	return b
}
