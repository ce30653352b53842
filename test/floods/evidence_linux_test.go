package floods

import (
	"context"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/prometheus/procfs"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/command/localnet"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/test/harness"
)

// auditorCap is what the manual allows an auditor.
const auditorCap = 512 << 20

func TestFloodsOfTheLargestEvidenceFillNeitherRole(t *testing.T) {
	if os.Getenv("TREEPOLLEN_LONG") != "1" {
		t.Skip("set TREEPOLLEN_LONG=1, without the race detector, to flood real nodes")
	}
	signer := headtest.NewSigner("log.example")
	long := signer.Sign(head.Tree{N: 7}, strings.Repeat(`"`, head.MaxLongSize-250))
	_, e := evidence.Judge(must.Get(headtest.Logs(signer).WithOutsized().Open(long)), signer.Head(head.Tree{N: 7, Hash: head.Hash{1}}), evidence.Link{})
	body := string(must.Get(e.MarshalJSON()))
	t.Setenv("GOMAXPROCS", "1")
	network := harness.Start(t, localnet.Config{Relays: 3, Auditors: 1, Logs: []head.LogConfig{signer.Config()}})
	relay, auditor := network.Relays[0], network.Auditors[0]
	must.Do(client.Relays{}.Report(t.Context(), auditor.URL, e))
	serves := func(node *localnet.Node) func() bool {
		return func() bool {
			_, page := harness.Do(http.DefaultClient, must.Get(http.NewRequest(http.MethodGet, node.URL+"/v1/forks", nil)))
			return len(page) > len(body)
		}
	}
	harness.Await(t, "the relay has the evidence", serves(relay))

	const forks = "GET /v1/forks HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n"
	for _, c := range []struct {
		flood
		node *localnet.Node
		most uint64
	}{
		{flood{"readers", 12, 200, forks, true}, relay, memoryCap},
		{flood{"readers that never read", 12, 200, forks, false}, relay, memoryCap},
		{flood{"readers that never read", 12, 200, forks, false}, auditor, auditorCap},
		{flood{"reports", 12, 200, post("/v1/evidence", len(body), body), true}, auditor, auditorCap},
		{flood{"directories held open", 12, 1500, post("/v1/directory", 1<<20, body[:1<<20-1]), false}, auditor, auditorCap},
	} {
		ctx, stop := context.WithTimeout(t.Context(), floodTime)
		c.run(ctx, strings.TrimPrefix(c.node.URL, "http://"))
		stop()
		peak := must.Get(must.Get(procfs.NewProc(c.node.Pid())).NewStatus()).VmHWM
		if t.Logf("%s at %s: peak %d MiB", c.name, c.node.Name, peak>>20); peak > c.most {
			t.Fatalf("%s took %s past its memory", c.name, c.node.Name)
		}
		harness.Await(t, c.node.Name+" serves the evidence again", serves(c.node))
	}
}
