package cli

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestPollinateLooksPastARelayWithAnOldDirectory(t *testing.T) {
	former := headtest.NewSigner("log.example").Config()
	rekeyed, root := simlog.New(simlog.Config{Origin: former.Origin, KeyOf: "another"}), head.Hash{1, 2, 3}
	note := rekeyed.SignRoot(9, root, clock.Now()).Note
	serve := func(handler http.HandlerFunc) string {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		return server.URL
	}
	var shown atomic.Bool
	former.URL = serve(func(w http.ResponseWriter, r *http.Request) {
		if shown.Swap(true) {
			http.NotFound(w, r)
		} else {
			w.Write(note)
		}
	})
	keeper, spec := nodedir.NewKey(), directory.Spec{Logs: []head.LogConfig{former}}
	for _, name := range []string{"a", "b", "c"} {
		spec.Nodes = append(spec.Nodes, directory.Node{Name: name, Role: directory.Relay, Key: nodedir.Public(nodedir.NewKey()), Addr: name + ":1"})
	}
	serveNextEdition := func() string {
		spec.Serial++
		signed := must.Get(directory.Sign(spec, keeper)).Bytes()
		return serve(func(w http.ResponseWriter, _ *http.Request) { w.Write(signed) })
	}
	stale := serveNextEdition()
	spec.Logs[0].Key = rekeyed.Key()
	current := serveNextEdition()

	for name, more := range map[string][]string{"given": {"--no-fetch", "-"}, "fetched": nil} {
		state := filepath.Join(t.TempDir(), "state")
		args := []string{"pollinate", "--state", state, "--keeper", directory.FormatKey(nodedir.Public(keeper)), "--relay", stale, "--relay", current}
		var out strings.Builder
		Main(append(args, more...), strings.NewReader(string(note)), &out, &out)
		if !strings.Contains(string(must.Get(os.ReadFile(state))), root.String()) || strings.Contains(out.String(), head.UnknownKey) {
			t.Errorf("the %s head is not held:\n%s", name, &out)
		}
	}
}

func TestPollinateFailsIfNoNodeGivesTheDirectory(t *testing.T) {
	keeper, spec := nodedir.NewKey(), directory.Spec{Serial: 1, Logs: []head.LogConfig{headtest.NewSigner("log.example").Config()}}
	for _, name := range []string{"a", "b", "c"} {
		spec.Nodes = append(spec.Nodes, directory.Node{Name: name, Role: directory.Relay, Key: nodedir.Public(nodedir.NewKey()), Addr: name + ":1"})
	}
	expectRun(t, "", 1, "went on with directory 1", "pollinate", "--state", filepath.Join(t.TempDir(), "state"), "--relay", serveOnly(t, "/v1/forks", `{"forks": []}`),
		"--keeper", directory.FormatKey(nodedir.Public(keeper)), "--directory", scratchFile(t, must.Get(directory.Sign(spec, keeper)).Bytes()))
}
