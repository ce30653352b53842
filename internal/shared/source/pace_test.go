package source

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/rig/simlog"
)

// load is what came of asking a log far more than it allows.
type load struct {
	served, refused, answered atomic.Int64
	mu                        sync.Mutex
	slowestPoll, slowestNo    time.Duration
}

func (l *load) took(slowest *time.Duration, since time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	*slowest = max(*slowest, time.Since(since))
}

// counted puts a log 80 ms away.
func (l *load) counted(log *simlog.Log) roundTripper {
	return func(r *http.Request) (*http.Response, error) {
		time.Sleep(40 * time.Millisecond)
		defer time.Sleep(40 * time.Millisecond)
		response, err := log.Transport("auditor").RoundTrip(r)
		if err == nil && response.StatusCode == http.StatusOK {
			l.served.Add(1)
		} else {
			l.refused.Add(1)
		}
		return response, err
	}
}

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// overload polls every 2 s, and asks 300 questions a second about old sizes.
func overload(t *testing.T, log *simlog.Log, d time.Duration) *load {
	l := new(load)
	s, logs := connect(t, log, l.counted(log))
	end, tip := time.Now().Add(d), log.Tree(log.Size())
	var calls sync.WaitGroup
	calls.Go(func() {
		for ; time.Now().Before(end); time.Sleep(2 * time.Second) {
			began := time.Now()
			h, err := s.Latest(t.Context(), logs)
			if err == nil && HasTiles(h.Log()) {
				_, err = s.ProofTiles(Urgent(t.Context()), 0, h.Tree())
			}
			if l.took(&l.slowestPoll, began); err != nil {
				t.Errorf("a poll failed: %v", err)
			}
		}
	})
	for random := rand.New(rand.NewPCG(1, 2)); time.Now().Before(end); time.Sleep(time.Second / 300) {
		size := 1 + 2*random.Int64N(tip.N/2)
		calls.Go(func() {
			began := time.Now()
			switch from, _, err := s.Link(t.Context(), head.Tree{N: size}, tip); {
			case IsThrottled(err):
				l.took(&l.slowestNo, began)
			case err != nil || from != log.Tree(size):
				t.Errorf("link from %d: %v, %v", size, from, err)
			default:
				l.answered.Add(1)
			}
		})
	}
	calls.Wait()
	return l
}

func TestKeepsToALogsRate(t *testing.T) {
	const seconds, quota = 60, 10
	for _, quirk := range []simlog.Quirk{simlog.Quota, simlog.BareQuota} {
		// At this size a question takes two tiles that no other has needed.
		for api, requestsEach := range map[simlog.API]int64{simlog.Tiles: 2, simlog.RFC6962: 1} {
			t.Run(fmt.Sprint(quirk, "/", api), func(t *testing.T) {
				t.Parallel()
				bubble.Test(t, func(t *testing.T) {
					log := simlog.New(simlog.Config{Origin: "example.com/log", API: api, Size: 1e8, Rate: 50, Quota: quota})
					log.Set(quirk)
					l := overload(t, log, seconds*time.Second)
					served, refused, answered := l.served.Load(), l.refused.Load(), l.answered.Load()
					t.Logf("%d served, %d refused, %d questions answered; slowest poll %v, slowest no %v", served, refused, answered, l.slowestPoll, l.slowestNo)
					if served < seconds*quota*85/100 || refused > served/4 {
						t.Error("want about the log's rate, with few refusals")
					}
					if answered*requestsEach < served*6/10 {
						t.Error("requests went to questions that were never answered")
					}
					if l.slowestPoll > 3*time.Second || l.slowestNo > maxLaterWait+time.Second {
						t.Error("polls must not wait, and questions must fail soon")
					}
				})
			})
		}
	}
}

func TestLongPausesAreProvokedRarely(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		log, limit, served := newLog(simlog.RFC6962, 1000), rate.NewLimiter(4, 8), 0
		s, _ := connect(t, log, front(func(w http.ResponseWriter, r *http.Request) {
			if !limit.Allow() {
				w.Header().Set("Retry-After", "60")
				w.WriteHeader(http.StatusTooManyRequests)
				return
			}
			served++
			log.ServeHTTP(w, r)
		}))
		for end := time.Now().Add(20 * time.Minute); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
			_, _, _ = s.Link(t.Context(), head.Tree{N: 7}, log.Tree(1000))
		}
		if allowed := 20 * 60 * 4; served < allowed*2/3 {
			t.Errorf("%d requests served, of %d allowed", served, allowed)
		}
		t.Log(served)
	})
}

func TestAnOpenLogIsNotPaced(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		log := newLog(simlog.RFC6962, 1e6)
		if l := overload(t, log, 2*time.Second); l.answered.Load() < 600 || l.slowestNo > 0 {
			t.Errorf("%d questions answered", l.answered.Load())
		}
	})
}

func TestRefusedTilesDoNotPauseThePolls(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		log, tileRequests, limited := newLog(simlog.Tiles, 200), 0, true
		s, logs := connect(t, log, front(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasPrefix(r.URL.Path, "/tile/") && limited {
				tileRequests++
				w.Header().Set("Retry-After", "90")
				w.WriteHeader(http.StatusTooManyRequests)
				return
			}
			log.ServeHTTP(w, r)
		}))
		began := time.Now()
		for range 3 {
			if _, _, err := s.Link(t.Context(), head.Tree{N: 7}, log.Tree(200)); !IsThrottled(err) {
				t.Fatal(err)
			}
			if _, err := s.Latest(t.Context(), logs); err != nil {
				t.Fatal(err)
			}
		}
		if tileRequests != 1 || time.Since(began) > 0 {
			t.Errorf("%d requests for tiles in %v", tileRequests, time.Since(began))
		}
		time.Sleep(90 * time.Second)
		limited = false
		wantLink(t, s, log, head.Tree{N: 7}, 200)
	})
}

func TestFormsOfRetryAfter(t *testing.T) {
	// The server's clock is years from ours.
	const date = "Mon, 03 Feb 2020 10:00:00 GMT"
	for _, text := range []string{
		"30", " 30 ", "30.0", "30, 30", "1580724030",
		"Mon, 03 Feb 2020 10:00:30 GMT", "Mon, 03 Feb 2020 10:00:30 UTC", "Mon, 03 Feb 2020 11:00:30 +0100",
		"Monday, 03-Feb-20 10:00:30 GMT", "Mon Feb  3 10:00:30 2020", "2020-02-03T10:00:30Z",
	} {
		if pause, ok := asksForPause(http.StatusServiceUnavailable, http.Header{"Retry-After": {text}, "Date": {date}}); !ok || pause != 30*time.Second {
			t.Errorf("%q: got %v, %v", text, pause, ok)
		}
	}
	for _, text := range []string{"", "soon", "-5", "NaN"} {
		header := http.Header{"Retry-After": {text}}
		if _, ok := asksForPause(http.StatusServiceUnavailable, header); ok {
			t.Errorf("a 503 with %q counted as throttling", text)
		}
		if pause, ok := asksForPause(http.StatusTooManyRequests, header); !ok || pause != 0 {
			t.Errorf("a 429 with %q: got %v, %v", text, pause, ok)
		}
	}
}
