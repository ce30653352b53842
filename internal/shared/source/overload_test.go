package source

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
)

// refusing puts a front before a log, 80 ms away, that gives one answer to the requests that it picks.
func (l *load) refusing(log *simlog.Log, status int, retryAfter string, picks func(*http.Request) bool) roundTripper {
	return func(r *http.Request) (*http.Response, error) {
		time.Sleep(40 * time.Millisecond)
		defer time.Sleep(40 * time.Millisecond)
		if !picks(r) {
			l.served.Add(1)
			return log.Transport("auditor").RoundTrip(r)
		}
		l.refused.Add(1)
		return &http.Response{StatusCode: status, Header: http.Header{"Retry-After": {retryAfter}}, Body: http.NoBody}, nil
	}
}

// askAbout keeps 16 questions open about one size in each of so many tiles, and returns when all are answered.
func askAbout(t *testing.T, s *Source, log *simlog.Log, tiles int64) {
	var last atomic.Int64
	var askers sync.WaitGroup
	for range 16 {
		askers.Go(func() {
			for tile := last.Add(1); tile <= tiles; tile = last.Add(1) {
				for {
					if _, _, err := s.Link(t.Context(), head.Tree{N: tile*TileWidth + 7}, log.Tree(log.Size())); err == nil {
						break
					}
					time.Sleep(time.Second + rand.N(time.Second))
				}
			}
		})
	}
	askers.Wait()
}

func TestATileThatIsAlwaysRefusedHoldsUpNoOther(t *testing.T) {
	for _, c := range []struct {
		status     int
		retryAfter string
		limit      time.Duration
	}{
		{429, "Mon, 01 Jan 1990 00:00:00 GMT", 2 * time.Second},
		{429, "", 2 * time.Second},
		{429, "0", 2 * time.Second},
		{503, "", 2 * time.Second},
		{429, "1", 20 * time.Second}, // The first such pause may be meant for all.
	} {
		bubble.Test(t, func(t *testing.T) {
			log := newLog(simlog.Tiles, 60_000)
			s, _ := connect(t, log, new(load).refusing(log, c.status, c.retryAfter, func(r *http.Request) bool { return r.URL.Path == "/tile/0/000" }))
			ctx, stop := context.WithCancel(t.Context())
			var pressing sync.WaitGroup
			pressing.Go(func() {
				for clock.Sleep(ctx, time.Second/2) {
					_, _, _ = s.Link(ctx, head.Tree{N: 7}, log.Tree(60_000))
				}
			})
			time.Sleep(20 * time.Second)
			began := time.Now()
			askAbout(t, s, log, 200)
			if took := time.Since(began); took > c.limit {
				t.Errorf("%d %q: 200 other tiles took %v", c.status, c.retryAfter, took)
			}
			stop()
			pressing.Wait()
		})
	}
}

func TestALogThatFailsAboveItsRateServesMostRequests(t *testing.T) {
	for _, c := range []struct {
		status     int
		retryAfter string
	}{{502, ""}, {503, ""}, {504, ""}, {408, ""}, {429, ""}, {502, "1"}, {408, "1"}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				const questions, allowed = 1000, 10
				log, limit, l := newLog(simlog.RFC6962, 1e6), rate.NewLimiter(allowed, allowed), new(load)
				s, _ := connect(t, log, l.refusing(log, c.status, c.retryAfter, func(*http.Request) bool { return !limit.Allow() }))
				began := time.Now()
				askAbout(t, s, log, questions)
				served, refused, took := l.served.Load(), l.refused.Load(), time.Since(began)
				t.Logf("%d served and %d refused in %v", served, refused, took)
				if refused > served/3 || took > questions/allowed*time.Second*3/2 {
					t.Error("want about the log's rate, with few refusals")
				}
			})
		})
	}
}

func TestAFewErrorsAmongManyAnswersSlowNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var requests atomic.Int64
		log := newLog(simlog.RFC6962, 1e6)
		s, _ := connect(t, log, new(load).refusing(log, 502, "", func(*http.Request) bool { return requests.Add(1)%10 == 0 }))
		began := time.Now()
		// A question takes 80 ms, and every tenth up to 2 s more.
		if askAbout(t, s, log, 1000); time.Since(began) > 30*time.Second {
			t.Errorf("1000 questions took %v", time.Since(began))
		}
	})
}

func TestARequestTimeoutIsNoMissingTile(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		log := newLog(simlog.Tiles, 200)
		s, _ := connect(t, log, new(load).refusing(log, http.StatusRequestTimeout, "", func(r *http.Request) bool {
			if !strings.Contains(r.URL.Path, ".p/") {
				t.Errorf("asked for %s", r.URL.Path)
			}
			return true
		}))
		if _, _, err := s.Link(t.Context(), head.Tree{N: 7}, log.Tree(200)); err == nil {
			t.Error("a link without tiles")
		}
	})
}

// connectOver reaches a log through the nodes' own transport.
func connectOver(t *testing.T, log *simlog.Log, dial dialFunc) (*Source, *head.Logs) {
	direct := func(*http.Request) (*url.URL, error) { return nil, nil }
	t.Cleanup(func() { time.Sleep(time.Hour) }) // All connections end, also those of pools that were replaced.
	return connect(t, log, newTransport(network{dial: dial, proxy: direct}, nil))
}

func TestAStatusCountsThoughItsBodyIsMislabelled(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		log := newLog(simlog.Tiles, 1000)
		s, logs := connectOver(t, log, (&mockNetwork{handler: func(w http.ResponseWriter, r *http.Request) {
			status := map[string]int{"/tile/0/000.p/200": 404, "/checkpoint": 429}[r.URL.Path]
			if status == 0 {
				log.ServeHTTP(w, r)
				return
			}
			w.Header().Set("Content-Encoding", "gzip")
			w.Header().Set("Retry-After", "30")
			w.WriteHeader(status)
			_, _ = io.WriteString(w, "this is no gzip")
		}}).dial)
		wantLink(t, s, log, head.Tree{N: 7}, 200)
		if _, err := s.Latest(t.Context(), logs); !IsThrottled(err) || time.Until(s.PausedUntil()) < 30*time.Second {
			t.Errorf("%v, and a pause of %v", err, time.Until(s.PausedUntil()))
		}
	})
}

// staleFirst is a balancer that ties the connections of the first second to a back end that stands still.
func staleFirst(stale, fresh *simlog.Log) dialFunc {
	began := time.Now()
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		backEnd := fresh
		if time.Since(began) < time.Second {
			backEnd = stale
		}
		return (&mockNetwork{handler: backEnd.ServeHTTP}).dial(ctx, network, addr)
	}
}

func TestConnectionsToAStaleBackEndAreReplaced(t *testing.T) {
	for _, api := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		for what, limit := range map[string]time.Duration{"questions": 10 * time.Second, "polls": 6 * time.Minute} {
			bubble.Test(t, func(t *testing.T) {
				log := newLog(api, 1000)
				s, logs := connectOver(t, log, staleFirst(newLog(api, 300), log))
				for end := time.Now().Add(limit); time.Now().Before(end); time.Sleep(2 * time.Second) {
					if must.Get(s.Latest(t.Context(), logs)).Size() == 1000 {
						return
					}
					if what == "questions" {
						_, _, _ = s.Link(t.Context(), log.Tree(300), log.Tree(1000))
					}
				}
				t.Errorf("%s: %s still reach the stale back end", api, what)
			})
		}
	}
}

// trickle gives a body at some bytes a second.
type trickle struct {
	io.ReadCloser
	ctx  context.Context
	rate int
}

func (t trickle) Read(p []byte) (int, error) {
	if !clock.Sleep(t.ctx, time.Second) {
		return 0, t.ctx.Err()
	}
	return t.ReadCloser.Read(p[:min(len(p), t.rate)])
}

func TestATransferEndsOnlyIfItMakesNextToNoProgress(t *testing.T) {
	for bytesASecond, arrives := range map[int]bool{70: true, 1: false} {
		bubble.Test(t, func(t *testing.T) {
			log := newLog(simlog.Tiles, 1000)
			s, _ := connect(t, log, roundTripper(func(r *http.Request) (*http.Response, error) {
				response := must.Get(log.Transport("test").RoundTrip(r))
				response.Body = trickle{response.Body, r.Context(), bytesASecond}
				return response, nil
			}))
			began := time.Now()
			if err := s.FullTile(t.Context(), 0, 1, new([TileBytes]byte)); (err == nil) != arrives || time.Since(began) > 2*time.Minute {
				t.Errorf("at %d bytes a second: %v after %v", bytesASecond, err, time.Since(began))
			}
		})
	}
}
