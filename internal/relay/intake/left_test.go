package intake

import (
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"keelstone.example/treepollen/internal/machine/must"
)

// A relay that serves such clients has no time left for those that are still there.
func TestAClientThatLeftTheKernelsQueueCostsNoParcel(t *testing.T) {
	ln := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	handIn := func(size int64) net.Conn {
		conn, body := must.Get(net.Dial("tcp", ln.Addr().String())), note(size)
		must.Get(fmt.Fprintf(conn, "POST /v1/pollinate HTTP/1.1\r\nHost: relay\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s", len(body), body))
		return conn
	}
	must.Do(handIn(1).Close())
	waiting := handIn(2)
	defer waiting.Close()

	backend, served := newFakeBackend(), make(chan error)
	ctx, stop := context.WithCancel(t.Context())
	go func() { served <- Serve(ctx, ln, Config{Metrics: prometheus.NewRegistry(), Backend: backend}) }()
	must.Get(io.ReadAll(waiting))
	stop()
	must.Do(<-served)

	calls, _ := backend.takeCalls()
	if !slices.Contains(calls, "Admit 2") {
		t.Errorf("the client that waited was not served: %q", calls)
	}
	if slices.Contains(calls, "Admit 1") {
		t.Error("a head was sealed for a client that had left before it was accepted")
	}
}
