package daemon

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestAFailureStopsTheStagesInOrder(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var stopped []string
		lingering := func(name string, linger time.Duration) task {
			return func(ctx context.Context) error {
				<-ctx.Done()
				time.Sleep(linger)
				stopped = append(stopped, name)
				return ctx.Err()
			}
		}
		broken := errors.New("broken")
		err := runStages(t.Context(),
			stage{lingering("clients", time.Minute)},
			stage{lingering("peers", 0), func(context.Context) error { return broken }},
		)
		if !errors.Is(err, broken) || !slices.Equal(stopped, []string{"clients", "peers"}) {
			t.Errorf("got %v after stopping %v", err, stopped)
		}
	})
}

func TestAPanicIsLoggedWithoutTheClient(t *testing.T) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	var logged bytes.Buffer
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan error)
	go func() {
		handler := http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic("a bug") })
		done <- serveHTTP(ctx, listener, nil, newGuard(nil), handler, slog.New(slog.NewTextHandler(&logged, nil)))
	}()
	conn := must.Get(net.Dial("tcp", listener.Addr().String()))
	defer conn.Close()
	must.Get(io.WriteString(conn, "GET / HTTP/1.0\r\n\r\n"))
	must.Get(io.ReadAll(conn))
	cancel()
	if err := <-done; err != nil || !strings.Contains(logged.String(), "a bug") || strings.Contains(logged.String(), "127.0.0.1") {
		t.Errorf("got %v and the log %s", err, &logged)
	}
}
