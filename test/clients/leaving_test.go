package clients

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

// editionWithLeaver serves a network of the auditors a, b and leaver, with a quorum of two,
// and of four relays, of which one leaves. Its pollen is h, cosigned by some of them.
func editionWithLeaver(t *testing.T, h head.Head, cosigners []string) (keeper, url string) {
	mux := http.NewServeMux()
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	spec := directory.Spec{Quorum: 2, Logs: []head.LogConfig{signer.Config()}}
	cosignatures := map[string]string{}
	for _, name := range []string{"a", "b", "leaver"} {
		key := nodedir.NewKey()
		cosignatures[name] = string(head.NewCosigner(name, key).Cosign(h, time.Now()))
		spec.Nodes = append(spec.Nodes,
			directory.Node{Name: name, Role: directory.Auditor, Key: nodedir.Public(key), Addr: name + ":1", Leaving: name == "leaver"},
			directory.Node{Name: "relay-" + name, Role: directory.Relay, Key: nodedir.Public(nodedir.NewKey()), Addr: name + ":2", URL: server.URL + "/" + name})
	}
	spec.Nodes = append(spec.Nodes, directory.Node{Name: "gone", Role: directory.Relay, Key: nodedir.Public(nodedir.NewKey()), Addr: "gone:2", Leaving: true})
	pollen := string(h.Bytes())
	for _, name := range cosigners {
		pollen += cosignatures[name]
	}
	key := nodedir.NewKey()
	signed := must.Get(directory.Sign(spec, key)).Bytes()
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set("Access-Control-Allow-Origin", "*"); strings.HasSuffix(r.URL.Path, api.PollinatePath) {
			w.Write(must.Get(json.Marshal(api.Answer{Heads: []api.Result{{Status: api.Durable, Proof: tlog.TreeProof{}}}, Pollen: []string{pollen}})))
		} else {
			w.Write(signed)
		}
	})
	return directory.FormatKey(nodedir.Public(key)), server.URL
}

func TestNeitherClientCountsALeavingAuditorTowardsItsQuorum(t *testing.T) {
	inEachEngine(t, func(t *testing.T, js engine) {
		h := signer.Head(history.Tree(7))
		for cosigners, want := range map[string]struct {
			inGo         client.Cause
			inJavaScript string
		}{"a b": {}, "a leaver": {client.NoQuorum, "no-quorum"}} {
			keeper, url := editionWithLeaver(t, h, strings.Fields(cosigners))

			c := must.Get(client.Open(client.Config{Keeper: keeper, Directory: url, StateFile: filepath.Join(t.TempDir(), "state")}))
			defer c.Close()
			must.Do(c.Refresh(t.Context()))
			must.Do(c.Add(h))
			if outcomes := must.Get(c.Pollinate(t.Context())); outcomes[0].Cause != want.inGo {
				t.Errorf("cosigned by %s: Go gives the cause %q", cosigners, outcomes[0].Cause)
			}

			options := map[string]any{"keeper": keeper, "directory": url}
			got := call[struct{ Causes []string }](t, js, "round", map[string]any{"options": options, "add": []string{string(h.Bytes())}, "storage": cosigners})
			if got.Causes[0] != want.inJavaScript {
				t.Errorf("cosigned by %s: JavaScript gives the cause %q", cosigners, got.Causes[0])
			}
		}
	})
}

func TestJavaScriptDrawsNoLeavingRelay(t *testing.T) {
	inEachEngine(t, func(t *testing.T, js engine) {
		keeper, url := editionWithLeaver(t, signer.Head(history.Tree(7)), nil)
		fields := strings.Split(call[[]string](t, js, "directories", [][2]string{{string(get(t, url)), keeper}})[0], "|")
		if relays := fields[len(fields)-1]; relays != "3" {
			t.Errorf("it draws from %q relays", relays)
		}
	})
}
