package source

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/clock"
)

const (
	requestTimeout = 15 * time.Second
	maxRedirects   = 3
	// One resource is requested up to attempts times, at doubling distances.
	attempts   = 6
	firstRetry = 20 * time.Millisecond

	// A pause of up to maxWait is waited out; a longer one fails the request.
	maxWait = 5 * time.Second
	// Without Retry-After, pauses double from minPause to maxPause.
	minPause = time.Second
	maxPause = 2 * time.Minute
	// maxRetryAfter stops one odd header from silencing a log for good.
	maxRetryAfter = time.Hour
)

// ErrThrottled means that the log has asked for a pause, which is not over.
var ErrThrottled = errors.New("the log asked for a pause")

// statusError is an answer other than 200 that asks for no pause.
type statusError int

func (e statusError) Error() string { return fmt.Sprintf("HTTP status %d", int(e)) }

// server makes bounded, polite requests to one log.
type server struct {
	prefix string
	client http.Client

	mu        sync.Mutex
	resume    time.Time
	lastPause time.Duration
}

func newServer(prefix string, client *http.Client) *server {
	s := &server{prefix: prefix}
	if client != nil {
		s.client = *client
	}
	s.client.CheckRedirect = stayOnHost
	return s
}

// stayOnHost keeps a log from steering this node's requests at other servers.
func stayOnHost(next *http.Request, earlier []*http.Request) error {
	if first := earlier[0].URL; next.URL.Scheme != first.Scheme || next.URL.Host != first.Host {
		return errors.New("refused a redirect to another host")
	}
	if len(earlier) > maxRedirects {
		return errors.New("too many redirects")
	}
	return nil
}

// get fetches path until accept takes the body. It tries again after a body
// that makes no sense and after a short pause, but not after other failures.
func (s *server) get(ctx context.Context, path string, limit int64, accept func(body []byte) error) (err error) {
	if s.prefix == "" {
		return errNoURL
	}
	for attempt := range attempts {
		if attempt > 0 && !clock.Sleep(ctx, firstRetry<<(attempt-1)) {
			break
		}
		var body []byte
		if body, err = s.requestPolitely(ctx, path, limit); err != nil {
			break
		}
		if err = accept(body); err == nil {
			return nil
		}
	}
	return fmt.Errorf("%s: %w", path, err)
}

func (s *server) requestPolitely(ctx context.Context, path string, limit int64) (body []byte, err error) {
	for range attempts {
		if err = s.awaitResume(ctx); err != nil {
			break
		}
		if body, err = s.request(ctx, path, limit); !errors.Is(err, ErrThrottled) {
			break
		}
	}
	return body, err
}

func (s *server) request(ctx context.Context, path string, limit int64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.prefix+"/"+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("User-Agent", "treepollen")
	response, err := s.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()

	// Reading error pages too keeps the connection reusable.
	body, err := io.ReadAll(io.LimitReader(response.Body, limit+1))
	switch {
	case s.notePause(response):
		return nil, ErrThrottled
	case response.StatusCode != http.StatusOK:
		return nil, statusError(response.StatusCode)
	case int64(len(body)) > limit:
		return nil, fmt.Errorf("the answer is longer than %d bytes", limit)
	}
	return body, err
}

// notePause reports whether response asks for a pause, and if so begins it.
func (s *server) notePause(response *http.Response) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	pause, stated := retryAfter(response.Header.Get("Retry-After"), now)
	switch status := response.StatusCode; {
	case stated && (status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable):
	case status != http.StatusTooManyRequests:
		s.lastPause = 0
		return false
	case now.Before(s.resume): // a parallel request was refused first
		return true
	default:
		s.lastPause = min(max(2*s.lastPause, minPause), maxPause)
		pause = s.lastPause
	}
	if resume := now.Add(pause); resume.After(s.resume) {
		s.resume = resume
	}
	return true
}

// PausedUntil is the end of the last pause that the log asked for.
func (s *Source) PausedUntil() time.Time { return s.server.pausedUntil() }

func (s *server) pausedUntil() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.resume
}

func (s *server) awaitResume(ctx context.Context) error {
	for {
		switch left := time.Until(s.pausedUntil()); {
		case left <= 0:
			return nil
		case left > maxWait:
			return ErrThrottled
		case !clock.Sleep(ctx, left):
			return ctx.Err()
		}
	}
}

// retryAfter parses a Retry-After header: a number of seconds or a date.
func retryAfter(header string, now time.Time) (time.Duration, bool) {
	var seconds float64
	if n, err := strconv.ParseUint(header, 10, 64); err == nil {
		seconds = float64(n)
	} else if date, err := http.ParseTime(header); err == nil {
		seconds = date.Sub(now).Seconds()
	} else {
		return 0, false
	}
	seconds = min(max(seconds, minPause.Seconds()), maxRetryAfter.Seconds())
	return time.Duration(seconds * float64(time.Second)), true
}
