package clients

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

type visit struct {
	Options     map[string]any `json:"options"`
	Note        string         `json:"note"`
	WithoutKeys bool           `json:"withoutKeys"` // as the last release stored evidence
}

var scriptedAuditor = nodedir.NewKey()

// scriptedEdition serves a directory of three relays, which answer each hand-in with one result. It returns a client's options.
func scriptedEdition(t *testing.T, keeper ed25519.PrivateKey, serial uint64, log head.LogConfig, say func(relay string) api.Result) map[string]any {
	spec := directory.Spec{Serial: serial, Logs: []head.LogConfig{log}}
	spec.Nodes = []directory.Node{{Name: "auditor", Role: directory.Auditor, Key: nodedir.Public(scriptedAuditor), Addr: "auditor:1"}}
	var servers []*httptest.Server
	for _, name := range []string{"a", "b", "c"} {
		server := httptest.NewUnstartedServer(nil)
		servers = append(servers, server)
		spec.Nodes = append(spec.Nodes, directory.Node{
			Name: name, Role: directory.Relay, Key: nodedir.Public(nodedir.NewKey()), Addr: name + ":1", URL: "http://" + server.Listener.Addr().String(),
		})
	}
	signed := must.Get(directory.Sign(spec, keeper)).Bytes()
	for _, server := range servers {
		server.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if w.Header().Set("Access-Control-Allow-Origin", "*"); r.URL.Path == api.PollinatePath {
				w.Write(must.Get(json.Marshal(api.Answer{Heads: []api.Result{say(r.Host)}})))
			} else {
				w.Write(signed)
			}
		})
		server.Start()
		t.Cleanup(server.Close)
	}
	return map[string]any{"keeper": directory.FormatKey(nodedir.Public(keeper)), "directory": servers[0].URL}
}

func TestJavaScriptTellsOfItsEvidenceAtOnceAndForGood(t *testing.T) {
	keeper, fork, other := nodedir.NewKey(), history.Fork(3, 20, "fork"), headtest.NewSigner("other.example")
	hidden, later := string(signer.Sign(fork.Tree(10))), string(signer.Sign(fork.Tree(15)))
	_, e := evidence.Judge(signer.Head(fork.Tree(10)), signer.Head(history.Tree(10)), evidence.Link{})
	accuse := func(string) api.Result { return api.Result{Status: api.Durable, Evidence: must.Get(e.MarshalJSON())} }
	listed := scriptedEdition(t, keeper, 1, signer.Config(), accuse)
	removed := scriptedEdition(t, keeper, 2, other.Config(), accuse)
	rekeyed := scriptedEdition(t, keeper, 2, head.LogConfig{Origin: e.Origin(), Key: other.Config().Key}, accuse)
	for _, next := range []map[string]any{removed, rekeyed} {
		next["relays"] = []any{next["directory"]}
	}
	add := func(note string) visit { return visit{Options: listed, Note: note} }
	round := visit{Options: listed}
	inEachEngine(t, func(t *testing.T, js engine) {
		for name, c := range map[string]struct {
			steps []visit
			want  string
		}{
			"added again":         {[]visit{add(hidden), round, add(hidden), add(later)}, ",conflict,conflict,forked"},
			"the log is removed":  {[]visit{add(hidden), round, {Options: removed}, {Options: removed}}, ",conflict,conflict,conflict"},
			"its key is replaced": {[]visit{add(later), round, {Options: rekeyed}, {Options: rekeyed}}, ",forked,forked,forked"},
			"an earlier state":    {[]visit{add(hidden), round, {Options: removed, WithoutKeys: true}}, ",conflict,conflict"},
			"an earlier state that has lost the key": {
				[]visit{add(hidden), round, {Options: removed}, {Options: removed, WithoutKeys: true}},
				",conflict,conflict,the state has evidence against " + e.Origin() + " that no known key verifies now",
			},
		} {
			if got := strings.Join(call[[]string](t, js, "visits", c.steps), ","); got != c.want {
				t.Errorf("%s: got %q, want %q", name, got, c.want)
			}
		}
	})
}

func TestJavaScriptAddsABystandersOtherHeads(t *testing.T) {
	hidden, public := signer.Head(history.Fork(3, 20, "fork").Tree(10)), signer.Head(history.Tree(10))
	_, e := evidence.Judge(hidden, public, evidence.Link{})
	common := string(public.Bytes()) + string(head.NewCosigner("auditor", scriptedAuditor).Cosign(public, time.Unix(1e9, 0)))
	options := scriptedEdition(t, nodedir.NewKey(), 1, signer.Config(), func(string) api.Result {
		return api.Result{Status: api.Durable, Evidence: must.Get(e.MarshalJSON()), Common: common, Proof: history.Proof(5, 10)}
	})
	add := func(h head.Head) visit { return visit{Options: options, Note: string(h.Bytes())} }
	steps := []visit{add(signer.Head(history.Tree(5))), {Options: options}, add(signer.Head(history.Tree(15))), add(public), add(hidden)}
	inEachEngine(t, func(t *testing.T, js engine) {
		if got := strings.Join(call[[]string](t, js, "visits", steps), ","); got != ",forked,,,forked" {
			t.Errorf("got %q", got)
		}
	})
}

func TestNoJavaScriptRoundStartsWhereTheLastDid(t *testing.T) {
	const rounds = 40
	inEachEngine(t, func(t *testing.T, js engine) {
		asked := make(chan string, 3*rounds)
		options := scriptedEdition(t, nodedir.NewKey(), 1, signer.Config(), func(relay string) api.Result {
			asked <- relay
			return api.Result{Status: api.Durable}
		})
		steps := slices.Repeat([]visit{{Options: options}}, 1+rounds)
		steps[0].Note = string(signer.Sign(history.Tree(5)))
		call[any](t, js, "visits", steps)
		var relays []string
		for len(asked) > 0 {
			relays = append(relays, <-asked)
		}
		if changes := len(slices.Compact(relays)); changes != rounds {
			t.Errorf("%d of %d rounds started at another relay", changes, rounds)
		}
	})
}

func TestJavaScriptHoldsSavedEvidenceAgainstAnUnprovenHead(t *testing.T) {
	keeper, hidden := nodedir.NewKey(), signer.Head(history.Fork(3, 20, "fork").Tree(10))
	_, e := evidence.Judge(hidden, signer.Head(history.Tree(10)), evidence.Link{})
	telling := scriptedEdition(t, keeper, 1, signer.Config(), func(string) api.Result {
		return api.Result{Status: api.Durable, Evidence: must.Get(e.MarshalJSON())}
	})
	silent := scriptedEdition(t, keeper, 2, signer.Config(), func(string) api.Result { return api.Result{Status: api.Durable} })
	silent["relays"] = []any{silent["directory"]}
	steps := []visit{{Options: telling, Note: string(signer.Sign(history.Tree(5)))}, {Options: telling}, {Options: silent, Note: string(hidden.Bytes())}, {Options: silent}}
	inEachEngine(t, func(t *testing.T, js engine) {
		if got := strings.Join(call[[]string](t, js, "visits", steps), ","); got != ",forked,forked,conflict" {
			t.Errorf("got %q", got)
		}
	})
}

func TestInJavaScriptOnlyTheFirstConflictEndsTheWaitForOtherHeads(t *testing.T) {
	hidden, accusation := forkAt(12)
	later, furtherAccusation := forkAt(15)
	var rounds, collects atomic.Int64
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/collect" {
			collects.Add(1)
		}
		if r.URL.Path != api.PollinatePath {
			http.NotFound(w, r)
			return
		}
		heads := []api.Result{{Status: api.Durable, Evidence: accusation}, {Status: api.Durable}}
		if rounds.Add(1) > 1 {
			heads = slices.Insert(heads, 1, api.Result{Status: api.Durable, Evidence: furtherAccusation})
		}
		w.Write(must.Get(json.Marshal(api.Answer{Heads: heads, Ticket: "ticket"})))
	}))
	defer relay.Close()
	options := scriptedEdition(t, nodedir.NewKey(), 1, signer.Config(), nil)
	options["relays"], options["timeout"] = []string{relay.URL}, 60_000
	got := runInNode(t, fmt.Sprintf(`import { Client } from "./treepollen.js";
		const [options, honest, ...forked] = %s, client = new Client(options);
		await client.add(honest);
		for (const note of forked) {
			await client.add(note).catch(() => {});
			console.log(await client.pollinate().catch(({ conflict, outcomes }) => conflict && outcomes.at(-1).cause));
		}`, must.Get(json.Marshal([]any{options, string(signer.Sign(history.Tree(7))), string(hidden.Bytes()), string(later.Bytes())}))))
	if got != "waiting\nticket-lost" || collects.Load() != 1 {
		t.Errorf("after %d requests for verdicts, the honest head's causes are %q", collects.Load(), got)
	}
}

func TestInJavaScriptARumourFailsARoundOnlyIfNoRelayGivesItsList(t *testing.T) {
	rumouring := func(list string) string {
		relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == api.PollinatePath {
				w.Write(must.Get(json.Marshal(api.Answer{Heads: []api.Result{{Status: api.Durable}}, Forked: []string{signer.Config().Origin}})))
			} else {
				fmt.Fprint(w, list)
			}
		}))
		t.Cleanup(relay.Close)
		return relay.URL
	}
	given := []any{scriptedEdition(t, nodedir.NewKey(), 1, signer.Config(), nil), string(signer.Sign(history.Tree(7))), rumouring("<p>The site"), rumouring(`{"forks": []}`)}
	if got := runInNode(t, fmt.Sprintf(`import { Client } from "./treepollen.js";
		const [options, note, mute, listing] = %s;
		for (const relays of [[mute], [mute, listing]]) {
			const client = new Client({ ...options, relays, timeout: 60_000 });
			await client.add(note);
			console.log(await client.pollinate().then(() => "fine", ({ message }) => message));
		}`, must.Get(json.Marshal(given)))); got != "no relay gave the news of forks\nfine" {
		t.Errorf("the rounds give %q", got)
	}
}

func TestAJavaScriptClientWhoseQueryIsDroppedHearsOfAFork(t *testing.T) {
	_, piece := forkAt(12)
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answers := map[string]any{api.PollinatePath: api.Answer{Heads: []api.Result{{Status: api.Durable}}}, "/v1/forks": api.Forks{Forks: []json.RawMessage{piece}}}
		w.Write(must.Get(json.Marshal(answers[r.URL.Path])))
	}))
	defer relay.Close()
	options := scriptedEdition(t, nodedir.NewKey(), 1, signer.Config(), nil)
	options["relays"], options["timeout"] = []string{relay.URL}, 60_000
	if got := runInNode(t, fmt.Sprintf(`import { Client } from "./treepollen.js";
		const [options, note] = %s, client = new Client(options);
		await client.add(note);
		console.log(await client.pollinate().catch(({ name }) => name));`, must.Get(json.Marshal([]any{options, string(signer.Sign(history.Tree(7)))})))); got != "ForkError" {
		t.Errorf("the round gives %q", got)
	}
}
