package clients

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
)

func TestJavaScriptHandsABacklogInByPortions(t *testing.T) {
	signer := headtest.NewSigner("log.example")
	_, options := twoEditions(t, signer)
	var backlog []string
	for size := range int64(40) {
		backlog = append(backlog, string(signer.Sign(head.Tree{N: 1 + size})))
	}
	inEachEngine(t, func(t *testing.T, js engine) {
		var mu sync.Mutex
		var heads, longest int
		relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body := must.Get(io.ReadAll(r.Body))
			count := len(slices.Collect(head.Split(body)))
			mu.Lock()
			heads, longest = heads+count, max(longest, len(body))
			mu.Unlock()
			w.Header().Set("Access-Control-Allow-Origin", "*")
			_ = json.NewEncoder(w).Encode(api.Answer{Heads: slices.Repeat([]api.Result{{Status: api.Durable}}, count)})
		}))
		defer relay.Close()
		options["relays"], options["timeout"] = []string{relay.URL}, 60_000
		failure := call[string](t, js, "brokenRound", map[string]any{"options": options, "add": backlog, "fails": "setItem", "after": 1e9})
		mu.Lock()
		defer mu.Unlock()
		if heads != len(backlog) || longest > 4<<10 {
			t.Errorf("%d heads came, in up to %d bytes; the round threw %s", heads, longest, failure)
		}
	})
}

func TestJavaScriptGivesALongRequestTimeToArrive(t *testing.T) {
	signer := headtest.NewSigner("log.example")
	_, options := twoEditions(t, signer)
	large := string(signer.Sign(head.Tree{N: 1}, strings.Repeat("x", 27_000)))
	inEachEngine(t, func(t *testing.T, js engine) {
		var arrived atomic.Bool
		relay := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if len(must.Get(io.ReadAll(r.Body))) > 0 && clock.Sleep(r.Context(), 3*time.Second) {
				arrived.Store(true)
			}
		}))
		defer relay.Close()
		options["relays"], options["timeout"] = []string{relay.URL}, 2500
		failure := call[string](t, js, "brokenRound", map[string]any{"options": options, "add": []string{large}, "fails": "setItem", "after": 1e9})
		if !arrived.Load() {
			t.Errorf("the client gave up, and the round threw %s", failure)
		}
	})
}
