package floods

import (
	"context"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/prometheus/procfs"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/command/localnet"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/procs"
	"keelstone.example/treepollen/test/harness"
)

func TestIdleConnectionsLeaveANodeItsOpenFiles(t *testing.T) {
	network := harness.Start(t, localnet.Config{Relays: 3, Auditors: 1, Logs: []head.LogConfig{headtest.NewSigner("log.example").Config()}})
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: harness.Patience}
	for _, node := range []*localnet.Node{network.Relays[0], network.Auditors[0]} {
		node.Kill()
		node.Process = must.Get(procs.Start(procs.Command{
			Path: "/bin/sh", Args: []string{"-c", `ulimit -n 512 && exec "$0" serve -- "$1"`, must.Get(os.Executable()), node.Dir},
		}))
		ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
		t.Cleanup(cancel)
		must.Do(node.Ready(ctx))

		most, dialer := 0, net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 2, 1)}}
		for range 700 {
			conn := must.Get(dialer.DialContext(ctx, "tcp", strings.TrimPrefix(node.URL, "http://")))
			t.Cleanup(func() { _ = conn.Close() })
			_, _ = conn.Write([]byte("G"))
			most = max(most, must.Get(must.Get(procfs.NewProc(node.Pid())).FileDescriptorsLen()))
		}
		status, _ := harness.Do(client, must.Get(http.NewRequest(http.MethodGet, node.URL+"/readyz", nil)))
		if most = max(most, must.Get(must.Get(procfs.NewProc(node.Pid())).FileDescriptorsLen())); status != http.StatusOK || most > 450 {
			t.Errorf("%s had %d of 512 files open, and answers %d", node.Name, most, status)
		}
	}
}
