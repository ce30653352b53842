package simlog

import (
	"cmp"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"
)

// Request is one request that the log received.
type Request struct {
	Time      time.Time
	Requester string
	URI       string // path and query
}

// Requests returns the last Config.KeepRequests requests, oldest first.
func (l *Log) Requests() []Request {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.requests)
}

// ServeHTTP serves the log's API at the root path. To mount several logs on one
// server, use http.StripPrefix.
func (l *Log) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	a := l.receive(r)
	a.w = w
	switch {
	case a.quirks[Hang]:
		<-r.Context().Done()
	case a.quirks[Dark]:
		http.Error(w, "the log is gone", http.StatusServiceUnavailable)
	case a.branch == nil:
		http.NotFound(w, r)
	case a.overQuota && a.quirks[BareQuota]:
		http.Error(w, "slow down", http.StatusTooManyRequests)
	case a.overQuota, a.sometimes(RateLimit):
		w.Header().Set("Retry-After", "1")
		http.Error(w, "slow down", http.StatusTooManyRequests)
	case a.sometimes(HTML):
		a.send("text/html", []byte("<!doctype html><title>Maintenance</title><p>Back soon.\n"))
	default:
		a.route()
	}
}

// receive records r and decides which branch and quirks it meets.
func (l *Log) receive(r *http.Request) *answer {
	requester, _, err := net.SplitHostPort(r.RemoteAddr)
	if err != nil {
		requester = r.RemoteAddr
	}
	a := &answer{log: l, r: r, now: time.Now(), path: strings.TrimPrefix(r.URL.Path, "/")}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.served++
	l.requests = append(l.requests, Request{a.now, requester, r.URL.RequestURI()})
	l.requests = l.requests[max(0, len(l.requests)-max(0, l.config.KeepRequests)):]
	a.serial, a.quirks, a.tileLimit = l.served, l.quirks, l.tileLimit
	if l.quirks[Quota] || l.quirks[BareQuota] {
		if l.quotas[requester] == nil {
			l.quotas[requester] = rate.NewLimiter(rate.Limit(l.config.Quota), l.config.Quota)
		}
		a.overQuota = !l.quotas[requester].AllowN(a.now, 1)
	}
	a.branch = cmp.Or(l.shown[requester], l.shown[""], l.Branch)
	if rest, ok := strings.CutPrefix(a.path, "view/"); ok {
		name, path, _ := strings.Cut(rest, "/")
		a.branch, a.path = l.branches[name], path
	}
	return a
}

// Transport answers every request from this log, in process, as if it came
// from requester.
func (l *Log) Transport(requester string) http.RoundTripper {
	return transport{requester, func(*http.Request) http.Handler { return l }}
}

// Hosts is a set of logs by the host part of their URLs.
type Hosts map[string]*Log

// Transport is like Log.Transport for several logs. Unknown hosts answer 404.
func (h Hosts) Transport(requester string) http.RoundTripper {
	return transport{requester, func(r *http.Request) http.Handler {
		if l, ok := h[r.URL.Host]; ok {
			return l
		}
		return http.NotFoundHandler()
	}}
}

type transport struct {
	requester string
	handler   func(*http.Request) http.Handler
}

func (t transport) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Body != nil {
		defer r.Body.Close()
	}
	incoming := r.WithContext(r.Context())
	incoming.RemoteAddr = t.requester
	recorder := httptest.NewRecorder()
	t.handler(r).ServeHTTP(recorder, incoming)
	if err := r.Context().Err(); err != nil {
		return nil, err
	}
	response := recorder.Result()
	response.Request = r
	return response, nil
}
