package clients

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestAClientFetchesOnlyTheChangesToALargeDirectory(t *testing.T) {
	keeper, spec := nodedir.NewKey(), directory.Spec{Serial: 1, Logs: []head.LogConfig{signer.Config()}}
	for i := range 100 {
		name := fmt.Sprint("relay-", i)
		spec.Nodes = append(spec.Nodes, directory.Node{Name: name, Role: directory.Relay, Key: nodedir.Public(nodedir.NewKey()), Addr: name + ":1"})
	}
	live := directory.NewLive(must.Get(directory.Sign(spec, keeper)), nil)
	var fetched atomic.Int64
	var damage atomic.Pointer[string]
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/forks" {
			fmt.Fprint(w, asJSON(api.Forks{News: api.News{Edition: live.Get().Edition()}}))
			return
		}
		answer := live.ShortFor(r.URL.Query())
		if directory.IsDelta(answer) {
			answer = slices.Concat(answer, []byte(*damage.Load()))
		}
		fetched.Add(int64(len(answer)))
		w.Write(answer)
	}))
	defer server.Close()
	j := job{Keeper: directory.FormatKey(nodedir.Public(keeper)), Directory: server.URL, Relays: []string{server.URL}, State: filepath.Join(t.TempDir(), "state")}
	inEachProgram(t, j, "proven")
	for _, wrong := range []string{"", "", "+serial = 99\n", "=5 999999\n", strings.Repeat("=1 500\n", 100_000), ""} {
		damage.Store(&wrong)
		for range 2 {
			spec = live.Get().Spec()
			spec.Serial++
			spec.Nodes[50].Addr = fmt.Sprint("moved:", spec.Serial)
			must.Do(live.Offer(must.Get(directory.Sign(spec, keeper)).Bytes()))
		}
		fetched.Store(0)
		inEachProgram(t, j, "proven")
		if each := int(fetched.Swap(0)) / len(programs()); (each < 600) != (wrong == "") || each == 0 {
			t.Errorf("with %.20q added, a client fetches %d of %d bytes", wrong, each, len(live.Get().Short()))
		}
		if inEachProgram(t, j, "proven"); fetched.Load() > 0 {
			t.Errorf("with %.20q added, some client lacks the edition", wrong)
		}
	}
}
