package peer_test

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

	"keelstone.example/treepollen/internal/machine/peer"
)

func TestOtherCallersAreRefusedBeforeTheirRequestIsDecoded(t *testing.T) {
	mux := &peer.Mux{}
	echo.Handle(mux.For(func(caller string) bool { return caller == "a" }), func(_ context.Context, _, text string) (string, error) { return text, nil })
	for _, c := range []struct {
		from    string
		request any
		want    error
	}{{"a", "text", nil}, {"a", 7, peer.ErrMalformed}, {"b", "text", peer.ErrNotForCaller}, {"b", 7, peer.ErrNotForCaller}} {
		if _, err := peer.Exchange(t.Context(), mux, c.from, string(echo), peer.Encode(c.request)); !errors.Is(err, c.want) {
			t.Errorf("%s sends %v: got %v, want %v", c.from, c.request, err, c.want)
		}
	}
}

// A node that went on would say ready with whatever the handler left half done.
func TestAHandlersPanicOrFailedEncodingEndsTheProcess(t *testing.T) {
	const variable = "PEER_TEST_FAULT"
	if fault := os.Getenv(variable); fault != "" {
		n, mux := newTrio(t), &peer.Mux{}
		peer.Method[string, any](echo).Handle(mux, func(context.Context, string, string) (any, error) {
			if fault == "call" {
				panic("a bug")
			}
			return make(chan int), nil
		})
		mux.HandleStream("test.stream", func(*peer.Stream) (peer.Receive, error) { return func([]byte) error { panic("a bug") }, nil })
		go func() { _ = n.caller("b").Serve(t.Context(), n.listeners["b"], mux) }()
		if fault != "stream" {
			_, _ = echo.Call(t.Context(), n.caller("a"), "b", "")
		} else if s, err := n.caller("a").Open(t.Context(), "b", "test.stream", func(*peer.Stream) (peer.Receive, error) { return func([]byte) error { return nil }, nil }); err == nil {
			s.Send([]byte("text"))
			<-s.Context().Done()
		}
		select {} // Only the panic, or the time limit, ends this process.
	}
	for fault, want := range map[string]string{"call": "panic: a bug", "stream": "panic: a bug", "encoding": "panic: cbor: unsupported type"} {
		node := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=1m")
		node.Env = append(os.Environ(), variable+"="+fault)
		if output, err := node.CombinedOutput(); err == nil || !strings.HasPrefix(string(output), want) {
			t.Errorf("%s: the process ended with %v, and said: %.300s", fault, err, output)
		}
	}
}
