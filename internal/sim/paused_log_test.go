package sim_test

import (
	"net/http"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"keelstone.example/treepollen/internal/simlog"
)

// pauser answers the requests that refuses picks with 429.
type pauser struct {
	next       http.RoundTripper
	refuses    func(*http.Request) bool
	retryAfter string
}

func (p pauser) RoundTrip(r *http.Request) (*http.Response, error) {
	if !p.refuses(r) {
		return p.next.RoundTrip(r)
	}
	return &http.Response{StatusCode: http.StatusTooManyRequests, Header: http.Header{"Retry-After": {p.retryAfter}}, Body: http.NoBody}, nil
}

// pausingWorld has an RFC 6962 log, and calls newRule for each node.
func pausingWorld(t *testing.T, retryAfter string, newRule func() func(*http.Request) bool) (*world, *simlog.Log) {
	return referralWorldBehind(t, func(next http.RoundTripper) http.RoundTripper { return pauser{next, newRule(), retryAfter} })
}

func TestReplaysDoNotGetALogWithARateLimitReported(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := pausingWorld(t, "60", func() func(*http.Request) bool {
			limit := rate.NewLimiter(4, 8)
			return func(*http.Request) bool { return !limit.Allow() }
		})
		w.refer(w.relays[0], oldHeads(log, 1000)...)
		for second := range int64(12 * 60) {
			time.Sleep(time.Second)
			for _, name := range w.auditors {
				if w.logStatus(name).Withholding {
					t.Fatalf("%s reports the log after %d s", name, second)
				}
			}
			if second == 4*60 {
				fork := oldFork(log, mirroredFrom-5)
				w.give(w.relays[1], fork)
				w.exposed(10*time.Second, fork)
			}
		}
	})
}

func TestALogThatAnswersEveryQuestionWithAPauseIsReported(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := pausingWorld(t, "3600", func() func(*http.Request) bool {
			return func(r *http.Request) bool { return r.URL.Query().Has("first") }
		})
		fork := oldFork(log, 500_001)
		w.refer(w.relays[0], append(oldHeads(log, 5), fork)...)
		w.heldEverywhere(5*time.Minute, fork)
		w.Within(12*time.Minute, "the log is reported", func() bool { return w.logStatus(w.auditors[0]).Withholding })
	})
}
