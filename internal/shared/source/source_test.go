package source

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/rig/simlog"
)

var allAPIs = []simlog.API{simlog.Tiles, simlog.SumDB, simlog.StaticCT, simlog.RFC6962, simlog.Rekor, simlog.Sigsum}

// front serves requests in process, from a handler that stands before a log.
type front http.HandlerFunc

func (f front) RoundTrip(r *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	f(recorder, r)
	return recorder.Result(), nil
}

func connect(t testing.TB, log *simlog.Log, transport http.RoundTripper) (*Source, *head.Logs) {
	logs, err := head.NewLogs([]head.LogConfig{{Origin: log.Origin(), Key: log.Key(), URL: "http://log.test/", API: log.API()}})
	if err != nil {
		t.Fatal(err)
	}
	return New(logs.All()[0], &http.Client{Transport: transport}), logs
}

func newLog(api simlog.API, size int64) *simlog.Log {
	return simlog.New(simlog.Config{Origin: "example.com/log", API: api, Size: size})
}

func wantLink(t *testing.T, s *Source, log *simlog.Log, claim head.Tree, to int64) {
	t.Helper()
	from, proof, err := s.Link(t.Context(), claim, log.Tree(to))
	if err != nil || from != log.Tree(claim.N) || !slices.Equal(proof, log.Proof(claim.N, to)) {
		t.Fatalf("%s: link from %d to %d: %v, %v", log.API(), claim.N, to, from, err)
	}
}

func TestLinkGivesTheTrueRootWhateverIsClaimed(t *testing.T) {
	for _, api := range allAPIs {
		for _, size := range []int64{1, 2, 3, 5, 17, 256, 257, 65537, 1e9, simlog.MaxSize} {
			log := newLog(api, size)
			s, logs := connect(t, log, withAuditPaths(log))
			if latest, err := s.Latest(t.Context(), logs); err != nil || latest.Tree() != log.Tree(size) {
				t.Fatalf("%s: Latest at size %d: %v", api, size, err)
			}
			for _, from := range []int64{0, 1, 2, 3, 4, 16, 255, 256, 65536, size / 2, size - 1, size} {
				if from <= size {
					wantLink(t, s, log, log.Tree(from), size)
				}
				// Only an entry itself gives these roots, and those two APIs are not asked for one.
				needsEntry := (api == simlog.Rekor || api == simlog.Sigsum) && (from == 1 || from == 2 && size == 3)
				if from <= size && !needsEntry {
					wantLink(t, s, log, head.Tree{N: from}, size)
				}
			}
			if _, _, err := s.Link(t.Context(), head.Tree{N: size + 1}, log.Tree(size)); err == nil {
				t.Error("a link from a larger tree")
			}
		}
	}
}

func TestPowerOfTwoWithoutEntryAndProof(t *testing.T) {
	log := newLog(simlog.RFC6962, 1025)
	s, _ := connect(t, log, log.Transport("test"))
	for size := int64(4); size < 1025; size *= 2 {
		wantLink(t, s, log, head.Tree{N: size}, 1025)
	}
}

// withAuditPaths adds get-entry-and-proof to a log.
func withAuditPaths(log *simlog.Log) front {
	return func(w http.ResponseWriter, r *http.Request) {
		var leaf, size int64
		if _, err := fmt.Sscanf(r.URL.RequestURI(), "/ct/v1/get-entry-and-proof?leaf_index=%d&tree_size=%d", &leaf, &size); err != nil {
			log.ServeHTTP(w, r)
			return
		}
		path, _ := tlog.ProveRecord(size, leaf, log)
		_ = json.NewEncoder(w).Encode(map[string]any{"leaf_input": "", "audit_path": path})
	}
}

func TestWiderTilesStandIn(t *testing.T) {
	log := newLog(simlog.Tiles, 1000)
	s, logs := connect(t, log, front(func(w http.ResponseWriter, r *http.Request) {
		// Only the partial tiles of the present size exist.
		if path := r.URL.Path; strings.Contains(path, ".p/") && path != "/tile/0/003.p/232" && path != "/tile/1/000.p/3" {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		log.ServeHTTP(w, r)
	}))
	if _, err := s.Latest(t.Context(), logs); err != nil {
		t.Fatal(err)
	}
	for _, to := range []int64{100, 300, 900} {
		wantLink(t, s, log, log.Tree(7), to)
	}
}

func TestQuirksCostTimeAndNeverTruth(t *testing.T) {
	for _, api := range allAPIs {
		bubble.Test(t, func(t *testing.T) {
			log := newLog(api, 1e6)
			s, _ := connect(t, log, log.Transport("test"))
			log.Set(simlog.ShortTiles, simlog.CachedProof, simlog.RateLimit, simlog.HTML)
			good := 0
			for size := int64(1000); size < 1040; size++ {
				from, proof, err := s.Link(t.Context(), head.Tree{N: size}, log.Tree(1e6))
				if err != nil {
					continue
				}
				if good++; from != log.Tree(size) || !slices.Equal(proof, log.Proof(size, 1e6)) {
					t.Fatalf("%s: a wrong link from %d", api, size)
				}
			}
			if good < 10 {
				t.Errorf("%s: only %d of 40 links came through", api, good)
			}
			log.Set(simlog.CorruptTiles)
			for _, size := range []int64{777, 1024} {
				if _, _, err := s.Link(t.Context(), log.Tree(size), log.Tree(1e6)); err == nil {
					t.Errorf("%s: corrupt hashes gave a link", api)
				}
			}
		})
	}
}

func TestPausesDoubleIfALogOnlyRefusesAndStatesNone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var requests []time.Time
		s, logs := connect(t, newLog(simlog.Tiles, 1), front(func(w http.ResponseWriter, _ *http.Request) {
			requests = append(requests, time.Now())
			w.WriteHeader(http.StatusTooManyRequests)
		}))
		for ; len(requests) < 10; time.Sleep(time.Second) {
			if _, err := s.Latest(t.Context(), logs); !errors.Is(err, ErrThrottled) {
				t.Fatalf("error = %v", err)
			}
		}
		for i := range 9 {
			if pause, least := requests[i+1].Sub(requests[i]), min(time.Second<<i, maxPause); pause < least || pause > least*5/4 {
				t.Errorf("pause %d takes %v, not %v or up to a quarter more", i, pause, least)
			}
		}
	})
}

func TestPausesWhenAsked(t *testing.T) {
	for _, c := range []struct {
		status     int
		retryAfter string
		want       []time.Duration
	}{
		{429, "90", []time.Duration{0, 90, 180}},
		{503, "90", []time.Duration{0, 90, 180}},
		{429, "Sat, 01 Jan 2000 00:03:10 GMT", []time.Duration{0, 190, 191}},
		{429, "99999999999999", []time.Duration{0, 3600}},
	} {
		bubble.Test(t, func(t *testing.T) {
			start := time.Now()
			var seconds []time.Duration
			s, logs := connect(t, newLog(simlog.Tiles, 1), front(func(w http.ResponseWriter, _ *http.Request) {
				seconds = append(seconds, time.Since(start)/time.Second)
				w.Header().Set("Retry-After", c.retryAfter)
				w.WriteHeader(c.status)
			}))
			for ; len(seconds) < len(c.want); time.Sleep(time.Second) {
				if _, err := s.Latest(t.Context(), logs); !errors.Is(err, ErrThrottled) {
					t.Fatalf("error = %v", err)
				}
			}
			if !slices.Equal(seconds[:len(c.want)], c.want) {
				t.Errorf("%d %q: requests at seconds %d, want %d", c.status, c.retryAfter, seconds, c.want)
			}
		})
	}
}

func TestRedirectsStayOnTheHost(t *testing.T) {
	for target, followed := range map[string]bool{
		"http://log.test/moved":      true,
		"http://other.test/moved":    false,
		"http://log.test:81/moved":   false,
		"https://log.test/moved":     false,
		"http://log.test/checkpoint": false,
	} {
		log, reached := newLog(simlog.Tiles, 1), false
		s, logs := connect(t, log, front(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/moved" {
				http.Redirect(w, r, target, http.StatusFound)
				return
			}
			reached = true
			_, _ = w.Write(log.Head().Note)
		}))
		if _, err := s.Latest(t.Context(), logs); (err == nil) != followed || reached != followed {
			t.Errorf("redirect to %s: reached %v, error %v", target, reached, err)
		}
	}
}

// endless answers with a body that never ends.
type endless struct{ read *int }

func (e endless) Read(p []byte) (int, error) { *e.read += len(p); return len(p), nil }

func (e endless) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(e)}, nil
}

func TestAnswersAreBoundedInSizeAndTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		log, read := newLog(simlog.Tiles, 1), 0
		s, logs := connect(t, log, endless{&read})
		if _, err := s.Latest(t.Context(), logs); err == nil || read > head.MaxRawSize+1 {
			t.Errorf("read %d bytes, error %v", read, err)
		}
		log.Set(simlog.Hang)
		s, logs = connect(t, log, log.Transport("test"))
		start := time.Now()
		if _, err := s.Latest(t.Context(), logs); err == nil || time.Since(start) != requestTimeout {
			t.Errorf("gave up after %v, error %v", time.Since(start), err)
		}
	})
}

func TestLatestRefusesAnotherLogsHead(t *testing.T) {
	t.Parallel()
	log, other := newLog(simlog.Tiles, 1), simlog.New(simlog.Config{Origin: "example.com/other", Size: 5})
	s, _ := connect(t, log, other.Transport("test"))
	_, logs := connect(t, other, nil)
	if _, err := s.Latest(t.Context(), logs); err == nil {
		t.Error("took the head of another log")
	}
}

func TestLatestOpensAHeadUnderTheEditionThatItIsGiven(t *testing.T) {
	t.Parallel()
	for _, api := range allAPIs {
		log := newLog(api, 7)
		s, first := connect(t, log, log.Transport("test"))
		_, second := connect(t, log, nil)
		for _, logs := range []*head.Logs{first, second} {
			h, err := s.Latest(t.Context(), logs)
			if listed, _ := logs.ByID(s.log.ID()); err != nil || h.Log() != listed {
				t.Errorf("%v: the head is not of this edition's log (%v)", api, err)
			}
		}
	}
}

// FuzzAnswers serves one body for every request, to each kind of log.
func FuzzAnswers(f *testing.F) {
	var logs []*simlog.Log
	for _, api := range allAPIs {
		log := newLog(api, 7)
		logs = append(logs, log)
		for _, path := range []string{
			"/checkpoint", "/tile/0/000.p/7", "/ct/v1/get-sth",
			"/ct/v1/get-sth-consistency?first=3&second=7", "/api/v1/log", "/api/v1/log/proof?firstSize=3&lastSize=7",
			"/get-tree-head", "/get-consistency-proof/3/7",
		} {
			recorder := httptest.NewRecorder()
			log.ServeHTTP(recorder, httptest.NewRequestWithContext(f.Context(), http.MethodGet, path, nil))
			if recorder.Code == http.StatusOK {
				f.Add(recorder.Body.Bytes(), uint8(3))
			}
		}
	}
	f.Fuzz(func(t *testing.T, body []byte, size uint8) {
		if pause, ok := retryAfter(string(body), time.Now()); ok && (pause < minRetryAfter || pause > maxRetryAfter) {
			t.Fatalf("a pause of %v", pause)
		}
		bubble.Test(t, func(t *testing.T) {
			for _, log := range logs {
				s, known := connect(t, log, front(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.Copy(w, bytes.NewReader(body)) }))
				if latest, err := s.Latest(t.Context(), known); err == nil && latest.Tree() != log.Tree(7) {
					t.Fatal("a head that the log never signed")
				}
				if from, _, err := s.Link(t.Context(), head.Tree{N: int64(size % 8)}, log.Tree(7)); err == nil && from != log.Tree(from.N) {
					t.Fatal("a wrong root")
				}
			}
		})
	})
}

func TestAPartialTilesAddressMayGiveTheFullTile(t *testing.T) {
	log := newLog(simlog.Tiles, 1000)
	s, _ := connect(t, log, front(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/tile/0/") {
			r.URL.Path, _, _ = strings.Cut(r.URL.Path, ".p/")
		}
		log.ServeHTTP(w, r)
	}))
	wantLink(t, s, log, log.Tree(7), 300)
}
