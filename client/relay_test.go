package client_test

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
)

var (
	signer  = headtest.NewSigner("log.example")
	other   = headtest.NewSigner("other.example")
	logs    = headtest.Logs(signer, other)
	history = headtest.NewHistory(300)
	fork    = history.Fork(3, 20, "fork")
	public  = signer.Head(history.Tree(20))

	auditorA, keyA = headtest.NewCosigner("a")
	auditorB, keyB = headtest.NewCosigner("b")
)

func cosigned(h head.Head, by ...*head.Cosigner) string {
	note := string(h.Bytes())
	for _, auditor := range by {
		note += string(auditor.Cosign(h, time.Unix(1e9, 0)))
	}
	return note
}

// relay is a scripted relay that records what it is handed.
type relay struct {
	say    func(head.Head) api.Result
	pollen []string
	broken http.HandlerFunc // replaces the answer
	got    []string

	fullPollen []string

	forked []string
	ticket string
	routes map[string]http.HandlerFunc // by path, beside hand-ins
	asked  []string                    // the URLs of those
}

func saying(status string) *relay {
	return &relay{say: func(head.Head) api.Result { return api.Result{Status: status} }}
}

func honestRelay() *relay {
	return &relay{pollen: []string{cosigned(public, auditorA, auditorB)}, say: func(h head.Head) api.Result {
		said := api.Result{Status: api.Durable}
		if h.Size() <= public.Size() && h.Tree() == history.Tree(h.Size()) {
			said.Proof = history.Proof(h.Size(), public.Size())
		}
		return said
	}}
}

func (r *relay) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	if req.URL.Path != api.PollinatePath {
		r.asked = append(r.asked, req.URL.RequestURI())
		if route := r.routes[req.URL.Path]; route != nil {
			route(w, req)
		} else if req.URL.Path == "/v1/forks" && r.forked == nil {
			serving(api.Forks{})(w, req)
		} else {
			http.NotFound(w, req)
		}
		return
	}
	body := must.Get(io.ReadAll(req.Body))
	var answer api.Answer
	for raw := range head.Split(body) {
		r.got = append(r.got, string(raw))
		if r.broken == nil {
			answer.Heads = append(answer.Heads, r.say(must.Get(logs.Open(raw))))
		}
	}
	switch req.URL.RawQuery {
	case "pollen=1&brief=1":
		answer.Pollen, answer.Forked, answer.Ticket = r.pollen, r.forked, r.ticket
	case "pollen=1&brief=1&cosigners=all":
		answer.Pollen, answer.Forked, answer.Ticket = slices.Concat(r.fullPollen, r.pollen), r.forked, r.ticket
	}
	switch {
	case r.broken != nil:
		r.broken(w, req)
	case len(answer.Heads) > api.MaxHeads || len(body) > api.MaxBody:
		w.WriteHeader(http.StatusRequestEntityTooLarge)
	default:
		must.Get(w.Write(must.Get(json.Marshal(answer))))
	}
}

func serving(answer any) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { must.Do(json.NewEncoder(w).Encode(answer)) }
}

// network reaches relays by host name, without sockets.
type network map[string]*relay

func (n network) RoundTrip(req *http.Request) (*http.Response, error) {
	r, ok := n[req.URL.Host]
	if !ok {
		return nil, io.ErrClosedPipe
	}
	w := httptest.NewRecorder()
	r.ServeHTTP(w, req)
	if err := req.Context().Err(); err != nil {
		return nil, err
	}
	return w.Result(), nil
}

func (n network) relays(hosts ...string) client.Relays {
	relays := client.Relays{HTTP: &http.Client{Transport: n}}
	for _, host := range hosts {
		relays.URLs = append(relays.URLs, "http://"+host+"/")
	}
	return relays
}

func config(relays client.Relays, stateFile string) client.Config {
	return client.Config{Logs: logs, Relays: relays, StateFile: stateFile, Auditors: must.Get(head.NewQuorum([]string{keyA, keyB}, 2))}
}

func open(t *testing.T, config client.Config, heads ...head.Head) *client.Client {
	t.Helper()
	c := must.Get(client.Open(config))
	t.Cleanup(func() { c.Close() })
	for _, h := range heads {
		if err := c.Add(h); err != nil && !errors.Is(err, client.ErrConflict) {
			t.Fatal(err)
		}
	}
	return c
}
