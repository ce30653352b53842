package source

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/timing"
)

const (
	// requestTimeout is how long a poll waits for its answer. Each progressBytes of an answer earn as much again.
	requestTimeout = 15 * time.Second
	progressBytes  = 1 << 10
	// hashesTimeout is how long a tile or a proof may take to begin. Common gateways give up then too.
	hashesTimeout = time.Minute
	// callLimit ends a call that a log draws out with answers that lead nowhere. It could else never be reported.
	callLimit = 5 * time.Minute
	// One resource is requested up to attempts times, at doubling distances.
	attempts   = 6
	firstRetry = 20 * time.Millisecond
)

var errSilent = fmt.Errorf("the log does not answer: %w", context.DeadlineExceeded)

// statusError is an answer other than 200 that asks for no pause.
type statusError int

func (e statusError) Error() string { return fmt.Sprintf("HTTP status %d", int(e)) }

// isMissing reports whether the log said that it has no such thing. Object stores
// say that with 403 or 400 as well as 404.
func isMissing(err error) bool {
	status, ok := errors.AsType[statusError](err)
	return ok && (status/100 == 4 && status != http.StatusRequestTimeout || status == http.StatusNotImplemented)
}

// server makes bounded, polite requests to one log.
type server struct {
	addresses
	client http.Client
	// Apart, so that good heads do not pay for retries of bad hashes.
	headRetries, hashRetries retryBudget
}

type request struct {
	at         *address
	path       string
	limit      int64 // of the body
	conditions http.Header
	isPoll     bool
	room       *bytes.Buffer // for the body
}

// bodies has the buffers for answers. Without it, tiles are a fifth of a cold auditor's garbage.
var bodies = sync.Pool{New: func() any { return new(bytes.Buffer) }}

type answer struct {
	// body is valid only until the answer has been accepted.
	body      []byte
	header    http.Header
	unchanged bool // since the request's conditions
}

func newServer(urls []string, client *http.Client) *server {
	s := &server{addresses: addresses{all: newAddresses(urls)}, client: *client}
	_, guarded := client.Transport.(*transport)
	s.client.CheckRedirect = redirectRule(guarded)
	return s
}

// getHashes is get for a tile or a proof.
func (s *server) getHashes(ctx context.Context, path string, limit int64, accept func(body []byte) error) error {
	return s.get(ctx, request{path: path, limit: limit}, func(a answer) error { return accept(a.body) })
}

// getAt fetches r from one address until accept takes the answer. It tries again after a short
// pause, and after a body that makes no sense, but not after other failures.
func (s *server) getAt(ctx context.Context, r request, accept func(answer) error) (err error) {
	retries := &s.hashRetries
	if r.isPoll {
		retries = &s.headRetries
	}
	r.room, _ = bodies.Get().(*bytes.Buffer)
	defer bodies.Put(r.room)
	for attempt := range attempts {
		if attempt > 0 && (!retries.spend() || !clock.Sleep(ctx, firstRetry<<(attempt-1))) {
			break
		}
		var a answer
		if a, err = s.sendToAnyFront(ctx, r); err != nil {
			break
		}
		if err = accept(a); err == nil {
			retries.earn()
			return nil
		}
		if IsThrottled(err) { // accept has asked something else
			break
		}
	}
	return fmt.Errorf("%s: %w", r.path, err)
}

func (s *server) sendInTurn(ctx context.Context, r request) (answer, error) {
	for attempt := range attempts {
		turn, err := r.at.pace.await(ctx, r.path)
		if attempt > 0 && IsThrottled(err) {
			break
		} else if err != nil {
			return answer{}, err
		}
		status, a, err := s.send(ctx, r)
		if err != nil {
			return answer{}, err
		}
		if no, isRefusal := refusalOf(status, a.header); !isRefusal {
			r.at.pace.served(turn, r)
		} else if ruling := r.at.pace.refused(turn, r, no); ruling == repeat {
			continue
		} else if ruling == turnedAway {
			break
		}
		switch a.unchanged = status == http.StatusNotModified && len(r.conditions) > 0; {
		case status != http.StatusOK && !a.unchanged:
			return answer{}, statusError(status)
		case int64(len(a.body)) > r.limit:
			return answer{}, fmt.Errorf("the answer is longer than %d bytes", r.limit)
		}
		return a, nil
	}
	return answer{}, errTurnedAway
}

// send gives up on an answer that does not begin, or that stops making progress.
func (s *server) send(ctx context.Context, r request) (status int, a answer, err error) {
	began, patience := time.Now(), r.at.patience(r.isPoll)
	defer timing.Log.Since(began)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	deadline := time.AfterFunc(patience, func() { cancel(errSilent) })
	defer deadline.Stop()
	defer func() {
		isSilent := err != nil && errors.Is(context.Cause(ctx), errSilent)
		if isSilent {
			err = errSilent
		}
		r.at.noteDelay(r.isPoll, time.Since(began), isSilent)
	}()

	request, err := http.NewRequestWithContext(ctx, http.MethodGet, r.at.prefix+"/"+r.path, nil)
	if err != nil {
		return 0, answer{}, err
	}
	maps.Copy(request.Header, r.conditions)
	response, err := s.client.Do(request)
	if err != nil {
		return 0, answer{}, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		// The body may be mislabelled, or never come. It is read only to keep the connection reusable.
		deadline.Reset(time.Second)
		_, _ = io.CopyN(io.Discard, response.Body, TileBytes)
		return response.StatusCode, answer{header: response.Header}, nil
	}
	r.room.Reset()
	r.room.Grow(TileBytes + bytes.MinRead)
	_, err = r.room.ReadFrom(progress{io.LimitReader(response.Body, r.limit+1), func(n int) {
		patience += time.Duration(n) * requestTimeout / progressBytes
		deadline.Reset(patience - time.Since(began))
	}})
	return response.StatusCode, answer{body: r.room.Bytes(), header: response.Header}, err
}

// progress tells of the bytes that are read.
type progress struct {
	io.Reader
	tell func(n int)
}

func (p progress) Read(into []byte) (int, error) {
	n, err := p.Reader.Read(into)
	p.tell(n)
	return n, err
}

// retryBudget lets good answers pay for the retries of senseless ones. A flaky
// log gets its retries, and one that is broken for good gets each request once.
type retryBudget struct {
	mu    sync.Mutex
	spent int
}

func (b *retryBudget) spend() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.spent >= 2*attempts {
		return false
	}
	b.spent++
	return true
}

func (b *retryBudget) earn() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.spent = max(0, b.spent-2)
}
