package daemon

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/procs"
	"keelstone.example/treepollen/internal/rig/simlog"
)

// networkOf has three relays and then an auditor, none of them started.
func networkOf(t *testing.T, logs ...head.LogConfig) (nodes []testNode) {
	for _, member := range must.Get(nodedir.InitNetwork(nodedir.Network{
		Dir: t.TempDir(), Logs: logs, TrustedProxies: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")},
		Nodes: must.Get(nodedir.Loopback(3, 1, must.Get(procs.FreePorts(4*nodedir.PortsPerNode)))),
	})) {
		nodes = append(nodes, testNode{member, t})
	}
	return nodes
}

func served(t *testing.T, log *simlog.Log, handler http.Handler) head.LogConfig {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return head.LogConfig{Origin: log.Origin(), Key: log.Key(), URL: server.URL, API: log.API()}
}

func TestLogsAreGivenAContact(t *testing.T) {
	t.Parallel()
	log := simlog.New(simlog.Config{Origin: "log.example", Size: 5})
	var agents sync.Map
	nodes := networkOf(t, served(t, log, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		agents.Store(r.UserAgent(), true)
		log.ServeHTTP(w, r)
	})))
	// An auditor on an empty disk polls only once it has asked the relays what it has cosigned.
	for _, relay := range nodes[:3] {
		relay.start()
	}
	auditor := nodes[3]
	for _, contact := range []string{auditor.URL, "ops@acme.example"} {
		stop := auditor.start()
		eventually(t, "a request with "+contact, func() bool {
			_, seen := agents.Load("treepollen (+" + contact + ")")
			return seen
		})
		stop()
		auditor.edit(`contact = ""`, `contact = "ops@acme.example"`)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("still waiting for %s", what)
		}
	}
}

func TestForksOfEveryKindOfLogAndHeadAreProven(t *testing.T) {
	t.Parallel()
	var configs []head.LogConfig
	var heads [][]byte
	for _, api := range []simlog.API{simlog.Rekor, simlog.Sigsum} {
		log := simlog.New(simlog.Config{Origin: string(api) + ".example - 7", API: api, Size: 1500})
		configs, heads = append(configs, served(t, log, log)), append(heads, log.Fork("victim", 1000).Sign(1024).Note)
	}
	// Each of these logs signs two odd heads of one size.
	for name, tail := range map[string]string{
		"largest":   strings.Repeat("<", head.MaxSize-200) + "\n",
		"two-faced": "\n— a AAAAAAAA\nb\n1\n" + head.Hash{}.String() + "\n\n",
	} {
		signer := headtest.NewSigner(name)
		configs = append(configs, signer.Config())
		for _, root := range []head.Hash{{1}, {2}} {
			heads = append(heads, head.InSeries(signer.SignText(name+"\n007\n"+root.String()+"\n"+tail)))
		}
	}
	nodes := networkOf(t, configs...)
	for _, node := range nodes {
		node.start()
	}
	handIn := func(client int, body []byte) bool {
		request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodPost, nodes[0].URL+"/v1/pollinate", bytes.NewReader(body)))
		request.Header.Set("X-Forwarded-For", fmt.Sprintf("198.51.%d.1", client%250))
		response, err := http.DefaultClient.Do(request)
		must.Do(err)
		defer response.Body.Close()
		return response.StatusCode == http.StatusOK
	}
	eventually(t, "the acknowledgement", func() bool { return handIn(0, bytes.Join(heads, nil)) })
	client := 0
	for _, log := range configs {
		for _, node := range []testNode{nodes[3], nodes[1]} {
			eventually(t, "the fork of "+log.Origin+" at "+node.Name, func() bool {
				client++ // others make up the crowd
				handIn(client, heads[0])
				_, forks := get(node.URL+"/v1/forks?origin="+url.QueryEscape(log.Origin), nil)
				return strings.Contains(forks, `"roots"`)
			})
		}
	}
}
