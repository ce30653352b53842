package client_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/cookiejar"
	"slices"
	"strings"
	"testing"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
)

func answering(status int, body string) *relay {
	return &relay{broken: func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Location", "http://log/")
		w.WriteHeader(status)
		must.Get(io.WriteString(w, body))
	}}
}

func TestAnItemThatARelayCountsAsTwoHarmsNoOther(t *testing.T) {
	r := &relay{}
	r.broken = func(w http.ResponseWriter, req *http.Request) {
		var answer api.Answer
		for _, piece := range r.got {
			if strings.Count(piece, "log.example\n") > 1 {
				answer.Heads = append(answer.Heads, api.Result{Status: api.Refused})
			}
			answer.Heads = append(answer.Heads, api.Result{Status: api.Durable})
		}
		r.got = nil
		serving(answer)(w, req)
	}
	got, err := network{"relay": r}.relays("relay").Submit(t.Context(), [][]byte{public.Bytes(), slices.Concat(public.Text(), victim.Bytes()), public.Bytes()})
	if err != nil || got[0].Status != client.Durable || got[1].Status != client.Refused || got[2].Status != client.Durable {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestSubmitGoesPastRelaysThatFail(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		net := network{
			"busy":      saying(api.Retry),
			"stalled":   {broken: func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }},
			"html":      answering(200, "<html>"),
			"limited":   answering(429, `{"error": "slow down\u001b"}`),
			"miscount":  answering(200, `{"heads": [{"status": "durable"}, {"status": "durable"}]}`),
			"odd":       answering(200, `{"heads": [{"status": "fine"}]}`),
			"redirects": answering(307, ""),
			"log":       honestRelay(),
			"good":      honestRelay(),
		}
		failing := []string{"dead", "busy", "stalled", "html", "limited", "miscount", "odd", "redirects"}
		heads := [][]byte{public.Bytes()}

		results, err := net.relays(failing...).Submit(t.Context(), heads)
		if results[0].Status != client.Retry || err == nil || strings.Count(err.Error(), "http://") != len(failing) ||
			!strings.Contains(err.Error(), `"slow down\x1b"`) {
			t.Errorf("got %+v, %v", results, err)
		}
		results, err = net.relays(append(failing, "good")...).Submit(t.Context(), heads)
		if err != nil || results[0] != (client.Result{Status: client.Durable, Relay: "http://good/"}) {
			t.Errorf("got %+v, %v", results, err)
		}
		if len(net["log"].got) > 0 {
			t.Error("a redirect was followed")
		}
	})
}

func TestSubmitPassesOnOnlyWhatWasNotTaken(t *testing.T) {
	statuses := []string{api.Durable, api.Refused, api.Retry}
	net := network{"first": {say: func(h head.Head) api.Result { return api.Result{Status: statuses[h.Size()%3]} }}, "second": saying(api.Durable)}
	var heads [][]byte
	for size := range int64(len(history)) {
		// More heads than one hand-in may hold, and then more bytes.
		heads = append(heads, signer.Sign(history.Tree(size)), signer.Sign(history.Tree(size), strings.Repeat("x", 1+26*int(size))))
		heads = append(heads, heads[len(heads)-1])
	}
	results := must.Get(net.relays("first", "second").Submit(t.Context(), heads))
	for i, result := range results {
		if want := []string{api.Durable, api.Refused, api.Durable}[i/3%3]; result.Status != want {
			t.Fatalf("head %d: got %+v, want %s", i, result, want)
		}
	}
	if first, second := len(net["first"].got), len(net["second"].got); first != len(heads) || second != len(heads)/3 {
		t.Errorf("the relays got %d and %d of %d heads", first, second, len(heads))
	}
}

func TestSubmitSendsHeadersButNoCookies(t *testing.T) {
	var header http.Header
	relays := network{"relay": {broken: func(w http.ResponseWriter, r *http.Request) {
		header = r.Header
		w.Header().Set("Set-Cookie", "tag=1")
		must.Get(io.WriteString(w, `{"heads": [{"status": "durable"}]}`))
	}}}.relays("relay")
	relays.HTTP.Jar, relays.Header = must.Get(cookiejar.New(nil)), http.Header{"X-Site": {"a"}}
	for range 2 {
		must.Get(relays.Submit(t.Context(), [][]byte{public.Bytes()}))
	}
	if header.Get("Cookie") != "" || header.Get("X-Site") != "a" {
		t.Errorf("got %v", header)
	}
}

func TestSubmitWithoutRelaysFails(t *testing.T) {
	if results, err := (client.Relays{}).Submit(t.Context(), [][]byte{public.Bytes()}); err == nil || results[0].Status != client.Retry {
		t.Errorf("got %+v, %v", results, err)
	}
}

func TestSubmitLetsNoItemSpoilItsNeighbours(t *testing.T) {
	good := public.Bytes()
	text, signature := public.Text(), good[len(public.Text())+1:]
	net := network{"relay": saying(api.Durable)}
	for name, bad := range map[string][][]byte{
		"two heads, then none": {slices.Concat(good, good), nil},
		"too large":            {slices.Concat(good, bytes.Repeat(signature, api.MaxBody/len(signature)))},
		"a lone signature":     {signature},
		"signature first":      {slices.Concat(signature, text)},
	} {
		results, err := net.relays("relay").Submit(t.Context(), slices.Concat([][]byte{good[:len(good)-1]}, bad, [][]byte{good}))
		for i, result := range results {
			want := client.Result{Status: client.Refused, Reason: head.Malformed, Detail: result.Detail}
			if i == 0 || i > len(bad) {
				want = client.Result{Status: client.Durable, Relay: "http://relay/"}
			}
			if result != want || err != nil {
				t.Errorf("%s, item %d: got %+v, %v", name, i, result, err)
			}
		}
	}
}
