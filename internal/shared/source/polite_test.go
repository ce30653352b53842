package source

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
)

func paths(log *simlog.Log) []string {
	var uris []string
	for _, r := range log.Requests() {
		uris = append(uris, r.URI)
	}
	slices.Sort(uris)
	return uris
}

func TestLastingFailuresCostOneRequestEach(t *testing.T) {
	stranger := simlog.New(simlog.Config{Origin: "example.com/log", Seed: 1, Size: 200})
	for name, fail := range map[string]http.HandlerFunc{
		"404":         http.NotFound,
		"bare 503":    func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) },
		"web page":    func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "<html>") },
		"unknown key": stranger.ServeHTTP,
	} {
		bubble.Test(t, func(t *testing.T) {
			requests := 0
			s, logs := connect(t, newLog(simlog.Tiles, 200), front(func(w http.ResponseWriter, r *http.Request) { requests++; fail(w, r) }))
			for poll := range 20 {
				before := requests
				if _, err := s.Latest(t.Context(), logs); err == nil || IsThrottled(err) || poll >= 3 && requests != before+1 {
					t.Fatalf("%s: poll %d took %d requests: %v", name, poll, requests-before, err)
				}
			}
		})
	}
}

func TestPollsAreConditional(t *testing.T) {
	for _, withTag := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			log, written, bodies := newLog(simlog.Tiles, 1), time.Now(), 0
			// Like a file server's, the validators come from whole seconds.
			s, logs := connect(t, log, roundTripper(func(r *http.Request) (*http.Response, error) {
				w := httptest.NewRecorder()
				if withTag {
					w.Header().Set("ETag", fmt.Sprintf(`"%x"`, written.Unix()))
				}
				if http.ServeContent(w, r, "checkpoint", written, bytes.NewReader(log.Head().Note)); w.Code == http.StatusOK {
					bodies++
				}
				return w.Result(), nil
			}))
			poll := func() {
				t.Helper()
				if h, err := s.Latest(t.Context(), logs); err != nil || h.Size() != log.Size() {
					t.Fatalf("got %v, %v, want size %d", h, err, log.Size())
				}
			}
			poll()
			log.Grow(1) // within the same second
			for range 10 {
				time.Sleep(2 * time.Second)
				poll()
			}
			log.Grow(1)
			written = time.Now()
			if poll(); bodies != 3 {
				t.Errorf("%d bodies for 3 heads", bodies)
			}
		})
	}
}

func TestOnlyTheTilesOfTheProofAreFetched(t *testing.T) {
	for size, want := range map[int64][]string{
		1000: {"/tile/0/003", "/tile/0/007.p/208", "/tile/1/000.p/7"},
		1024: {"/tile/0/007.p/208", "/tile/1/000.p/7"},
		1900: {"/tile/0/007.p/208", "/tile/1/000.p/7"},
	} {
		log := newLog(simlog.Tiles, 2000)
		s, _ := connect(t, log, log.Transport("test"))
		tiles, err := s.ProofTiles(t.Context(), size, log.Tree(2000))
		if got := paths(log); err != nil || len(tiles) != len(want) || !slices.Equal(got, want) {
			t.Errorf("from %d: asked for %v, got %d tiles, %v", size, got, len(tiles), err)
		}
	}
}

func TestConcurrentQuestionsShareTiles(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		log := newLog(simlog.Tiles, 60_000)
		s, _ := connect(t, log, new(load).counted(log))
		// The first to ask gives up, which must not fail those who wait with it.
		impatient, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		defer cancel()
		var calls sync.WaitGroup
		calls.Go(func() { _, _, _ = s.Link(impatient, head.Tree{N: 1}, log.Tree(60_000)) })
		time.Sleep(time.Millisecond)
		for i := range int64(64) {
			calls.Go(func() { wantLink(t, s, log, head.Tree{N: 1 + 8*i}, 60_000) })
		}
		calls.Wait()
		wantLink(t, s, log, head.Tree{N: 30_001}, 60_000)
		// Three tiles for the one that gave up, four for the 64, and one for the last.
		if got := paths(log); len(got) != 3+4+1 {
			t.Errorf("asked for %v", got)
		}
	})
}

func TestCachedTilesOfAnotherBranchAreReplaced(t *testing.T) {
	log := newLog(simlog.Tiles, 2000)
	s, _ := connect(t, log, log.Transport("test"))
	wantLink(t, s, log, head.Tree{N: 1900}, 2000)
	fork := log.Fork("other", 1850)
	log.Show(fork)
	if from, _, err := s.Link(t.Context(), log.Tree(1900), fork.Tree(1950)); err != nil || from != fork.Tree(1900) {
		t.Errorf("got %v, %v", from, err)
	}
}

func TestPrunedTilesAreNotOwed(t *testing.T) {
	log, requests := newLog(simlog.Tiles, 2000), 0
	logs := must.Get(head.NewLogs([]head.LogConfig{{Origin: log.Origin(), Key: log.Key(), URL: "http://log.test/", MinIndex: 1100}}))
	s := New(logs.All()[0], &http.Client{Transport: front(func(w http.ResponseWriter, r *http.Request) {
		if slices.Contains([]string{"/tile/0/000", "/tile/0/001", "/tile/0/002", "/tile/0/004"}, r.URL.Path) {
			requests++
			http.NotFound(w, r)
			return
		}
		log.ServeHTTP(w, r)
	})})
	for _, size := range []int64{700, 701, 300, 5} {
		if _, _, err := s.Link(t.Context(), head.Tree{N: size}, log.Tree(2000)); !IsPruned(err) || requests != 1 {
			t.Errorf("from %d: %v after %d requests", size, err, requests)
		}
	}
	wantLink(t, s, log, head.Tree{N: 512}, 2000)  // needs no pruned tile
	wantLink(t, s, log, head.Tree{N: 1000}, 2000) // not owed, but still there
	if _, _, err := s.Link(t.Context(), head.Tree{N: 1050}, log.Tree(2000)); err == nil || IsPruned(err) {
		t.Errorf("a tile that reaches past min_index is owed: %v", err)
	}
}

func TestConnectionsAreReused(t *testing.T) {
	const logCount, questions, rounds = 140, 64, 3
	log := newLog(simlog.Tiles, 60_000)
	var opened atomic.Int64
	var together sync.WaitGroup
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		together.Done()
		together.Wait()
		log.ServeHTTP(w, r)
	}))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			opened.Add(1)
		}
	}
	server.Start()
	defer server.Close()
	logs := must.Get(head.NewLogs([]head.LogConfig{{Origin: log.Origin(), Key: log.Key(), URL: server.URL}}))
	client := NewClient(ClientOptions{})
	defer client.CloseIdleConnections()
	for range rounds {
		together.Add(logCount + questions)
		var calls sync.WaitGroup
		for range logCount + questions {
			calls.Go(func() {
				if _, err := New(logs.All()[0], client).Latest(t.Context(), logs); err != nil {
					t.Error(err)
				}
			})
		}
		calls.Wait()
	}
	if opened.Load() != logCount+questions {
		t.Errorf("%d connections for %d rounds of %d requests", opened.Load(), rounds, logCount+questions)
	}
}

func TestOnlyNodesNameThemselves(t *testing.T) {
	log, agents := newLog(simlog.Tiles, 1), make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		agents <- r.UserAgent()
		log.ServeHTTP(w, r)
	}))
	defer server.Close()
	logs := must.Get(head.NewLogs([]head.LogConfig{{Origin: log.Origin(), Key: log.Key(), URL: server.URL}}))
	named := NewClient(ClientOptions{UserAgent: func() string { return "treepollen (+ops@acme.example)" }})
	for want, client := range map[string]*http.Client{"Go-http-client/": nil, "treepollen (+ops@acme.example)": named} {
		must.Get(New(logs.All()[0], client).Latest(t.Context(), logs))
		if got := <-agents; !strings.HasPrefix(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
