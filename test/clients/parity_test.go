package clients

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

func forkAt(size int64) (hidden head.Head, piece json.RawMessage) {
	hidden = signer.Head(history.Fork(3, 20, "fork").Tree(size))
	_, e := evidence.Judge(hidden, signer.Head(history.Tree(size)), evidence.Link{})
	return hidden, must.Get(e.MarshalJSON())
}

func TestJavaScriptClientsOnOneStorageLoseNoHead(t *testing.T) {
	options := scriptedEdition(t, nodedir.NewKey(), 1, signer.Config(), nil)
	var notes []string
	for size := range int64(4) {
		notes = append(notes, string(signer.Sign(history.Tree(size))))
	}
	inEachEngine(t, func(t *testing.T, js engine) {
		if got := call[int](t, js, "sharedStorage", map[string]any{"options": options, "notes": notes}); got != len(notes) {
			t.Errorf("%d of %d heads are stored", got, len(notes))
		}
	})
}

func TestJavaScriptKeepsItsFirstEvidenceAndPutsItsOwnFirst(t *testing.T) {
	keeper := nodedir.NewKey()
	accusingAt := func(size int64) map[string]any {
		_, piece := forkAt(size)
		options := scriptedEdition(t, keeper, 1, signer.Config(), func(string) api.Result {
			public := signer.Head(history.Tree(20))
			common := string(public.Bytes()) + string(head.NewCosigner("auditor", scriptedAuditor).Cosign(public, time.Unix(1e9, 0)))
			return api.Result{Status: api.Durable, Evidence: piece, Common: common, Proof: history.Proof(2, 20)}
		})
		options["relays"] = []any{options["directory"]}
		return options
	}
	honest := string(signer.Sign(history.Tree(2)))
	hidden, _ := forkAt(12)
	steps := []visit{{Options: accusingAt(10), Note: honest}, {Options: accusingAt(11), Note: honest}, {Options: accusingAt(12), Note: string(hidden.Bytes())}}
	inEachEngine(t, func(t *testing.T, js engine) {
		if got := call[[]string](t, js, "firstEvidence", steps); !slices.Equal(got, []string{"false 10", "false 10", "true 12"}) {
			t.Errorf("got %q", got)
		}
	})
}

// The relay knows only that the head is a side of a fork. The auditors' verdict comes by the ticket.
func TestATicketAcquitsAnAccusedHead(t *testing.T) {
	_, piece := forkAt(7)
	own, public := signer.Head(history.Tree(7)), signer.Head(history.Tree(20))
	common := string(public.Bytes()) + string(head.NewCosigner("auditor", scriptedAuditor).Cosign(public, time.Unix(1e9, 0)))
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		switch r.URL.Path {
		case api.PollinatePath:
			w.Write(must.Get(json.Marshal(api.Answer{Ticket: "ticket", Heads: []api.Result{{Status: api.Durable, Evidence: piece}}})))
		case api.CollectPath:
			w.Write(must.Get(json.Marshal(api.Collection{Heads: []api.Collected{{State: api.Consistent, Common: common, Proof: history.Proof(7, 20)}}})))
		default:
			w.WriteHeader(http.StatusNoContent)
		}
	}))
	defer relay.Close()
	options := scriptedEdition(t, nodedir.NewKey(), 1, signer.Config(), nil)
	options["relays"], options["wait"] = []string{relay.URL}, 1000
	t.Run("go", func(t *testing.T) {
		c := must.Get(client.Open(client.Config{
			Keeper: options["keeper"].(string), Directory: options["directory"].(string), Relays: client.Relays{URLs: []string{relay.URL}}, Wait: time.Second,
		}))
		must.Do(c.Add(must.Get(c.OpenHeld(t.Context(), own.Bytes()))))
		for _, want := range []error{client.ErrConflict, client.ErrForked} {
			if _, err := c.Pollinate(t.Context()); !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		}
	})
	inEachEngine(t, func(t *testing.T, js engine) {
		steps := []visit{{Options: options, Note: string(own.Bytes())}, {Options: options}, {Options: options}}
		if got := strings.Join(call[[]string](t, js, "visits", steps), ","); got != ",conflict,forked" {
			t.Errorf("got %q", got)
		}
	})
}

func TestAKeepersKeyFromAFileFollowsAHandOver(t *testing.T) {
	keeper, next, spec := nodedir.NewKey(), nodedir.NewKey(), directory.Spec{Serial: 1, Logs: []head.LogConfig{signer.Config()}}
	for _, name := range []string{"a", "b", "c"} {
		spec.Nodes = append(spec.Nodes, directory.Node{Name: name, Role: directory.Relay, Key: nodedir.Public(nodedir.NewKey()), Addr: name + ":1"})
	}
	handedOver := must.Get(directory.Sign(must.Get(must.Get(directory.Sign(spec, keeper)).HandOver(keeper, nodedir.Public(next))), next)).Bytes()
	key := directory.FormatKey(nodedir.Public(keeper)) + "\n"
	if err := must.Get(client.Open(client.Config{Keeper: key})).UseDirectory(handedOver); err != nil {
		t.Error(err)
	}
	inEachEngine(t, func(t *testing.T, js engine) {
		if got := call[[]string](t, js, "directories", [][]string{{string(handedOver), key}}); !strings.HasPrefix(got[0], "2|") {
			t.Errorf("got %q", got)
		}
	})
}

func TestBothClientsTakeAPEMKeyWithTextBesideIt(t *testing.T) {
	material := must.Get(base64.StdEncoding.DecodeString(strings.SplitN(signer.Config().Key, "+", 3)[2]))
	block := pem.Block{Type: "PUBLIC KEY", Bytes: must.Get(x509.MarshalPKIXPublicKey(ed25519.PublicKey(material[1:])))}
	plain, note := string(pem.EncodeToMemory(&block)), string(signer.Sign(history.Tree(5)))
	block.Headers = map[string]string{"Comment": "the log's key - 2026"}
	inEachEngine(t, func(t *testing.T, js engine) {
		for _, key := range []string{plain + "ED25519 Public-Key:\npub:\n    0a:1b\n", "Our key:\r\n" + strings.ReplaceAll(plain, "\n", "\r\n"), string(pem.EncodeToMemory(&block))} {
			configs := []head.LogConfig{{Origin: signer.Config().Origin, Key: key}}
			must.Get(must.Get(head.NewLogs(configs)).Open([]byte(note)))
			if got := call[[]string](t, js, "heads", map[string]any{"logs": configs, "cases": []string{note}}); got[0] != note {
				t.Errorf("under %q the head is refused", key)
			}
		}
	})
}
