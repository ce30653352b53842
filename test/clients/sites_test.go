package clients

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

// refusingSites serves a directory, and notes at which of its URLs a client hands in. All of them fail.
type refusingSites struct {
	keeper, url string

	mu    sync.Mutex
	tried []string
}

// newRefusingSites has a relay for each path. Its zone is the path's first letter.
func newRefusingSites(t *testing.T, paths []string) *refusingSites {
	mux, key := http.NewServeMux(), nodedir.NewKey()
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	s := &refusingSites{keeper: directory.FormatKey(nodedir.Public(key)), url: server.URL}
	spec := directory.Spec{Logs: []head.LogConfig{signer.Config()}}
	for i, path := range paths {
		name := fmt.Sprint("relay-", i)
		spec.Nodes = append(spec.Nodes, directory.Node{
			Name: name, Role: directory.Relay, Key: nodedir.Public(nodedir.NewKey()), Addr: name + ":1", URL: server.URL + "/" + path, Zone: path[:1],
		})
	}
	signed := must.Get(directory.Sign(spec, key)).Bytes()
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		site, isHandIn := strings.CutSuffix(r.URL.Path, api.PollinatePath)
		if !isHandIn {
			w.Write(signed)
			return
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.tried = append(s.tried, site[1:])
		w.WriteHeader(http.StatusBadGateway)
	})
	return s
}

// rounds gives the URLs of some rounds of one client, in Go and then of one in JavaScript.
func (s *refusingSites) rounds(t *testing.T, js engine, count int) (inGo, inJavaScript [][]string) {
	take := func() (tried []string) {
		s.mu.Lock()
		defer s.mu.Unlock()
		tried, s.tried = s.tried, nil
		return tried
	}
	h := signer.Head(history.Tree(7))
	c := must.Get(client.Open(client.Config{Keeper: s.keeper, Directory: s.url}))
	must.Do(c.Refresh(t.Context()))
	must.Do(c.Add(h))
	for range count {
		_, _ = c.Pollinate(t.Context())
		inGo = append(inGo, take())
		options := map[string]any{"keeper": s.keeper, "directory": s.url}
		call[any](t, js, "round", map[string]any{"options": options, "add": []string{string(h.Bytes())}, "storage": "sites", "undone": true})
		inJavaScript = append(inJavaScript, take())
	}
	return inGo, inJavaScript
}

func TestAClientsNextRelayHasAnotherURL(t *testing.T) {
	inEachEngine(t, func(t *testing.T, js engine) {
		inGo, inJavaScript := newRefusingSites(t, append(slices.Repeat([]string{"a", "a/"}, 6), "b")).rounds(t, js, 6)
		for _, rounds := range [][][]string{inGo, inJavaScript} {
			for i, tried := range rounds {
				if len(tried) != 2 || tried[0] == tried[1] || i > 0 && tried[0] == rounds[i-1][0] {
					t.Fatalf("the rounds went to %v", rounds)
				}
			}
		}
	})
}

func TestEveryRoundGetsOutOfTheLargestZone(t *testing.T) {
	inEachEngine(t, func(t *testing.T, js engine) {
		paths := []string{"b"}
		for i := range 40 {
			paths = append(paths, fmt.Sprint("a", i))
		}
		inGo, inJavaScript := newRefusingSites(t, paths).rounds(t, js, 20)
		for _, rounds := range [][][]string{inGo, inJavaScript} {
			early := 0
			for _, tried := range rounds {
				if !slices.Contains(tried, "b") {
					t.Fatalf("a round went only to %v", tried)
				} else if slices.Index(tried, "b") < 2 {
					early++
				}
			}
			if early > 14 { // It is 2.5 on average.
				t.Errorf("the relay that names a rare zone was first or second in %d rounds of 20", early)
			}
		}
	})
}
