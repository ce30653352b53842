package gate

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

func TestBlockedCallerWaitsForTheHealing(t *testing.T) {
	node := httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer node.Close()
	ln, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var g Gate
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go g.Serve(ctx, ln, node.Listener.Addr().String())

	callers := map[string]*http.Client{}
	for _, name := range []string{"friend", "known", "new"} {
		config := &tls.Config{ServerName: name, InsecureSkipVerify: true} //nolint:gosec // a test server
		callers[name] = &http.Client{Transport: &http.Transport{TLSClientConfig: config}}
	}
	answers := make(chan string)
	call := func(name string) {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+ln.Addr().String(), nil)
		response, err := callers[name].Do(request)
		if err != nil {
			answers <- err.Error()
			return
		}
		_, _ = io.Copy(io.Discard, response.Body)
		response.Body.Close()
		answers <- name
	}
	go call("known")
	<-answers

	g.Block([]string{"known", "new"})
	for name := range callers {
		go call(name)
	}
	if got := <-answers; got != "friend" {
		t.Fatalf("the first answer went to %q, want the friend", got)
	}
	select {
	case got := <-answers:
		t.Fatalf("%q got through the cut", got)
	case <-time.After(200 * time.Millisecond):
	}
	g.Block(nil)
	if got := <-answers + <-answers; got != "knownnew" && got != "newknown" {
		t.Errorf("after the healing: %q", got)
	}
}

func TestASlowLinkIsSharedByItsCallersConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var g Gate
		g.Slow(map[string]int{"far": 8})
		for _, step := range []struct {
			lane
			want time.Duration
		}{{lane{"far", true}, time.Second}, {lane{"far", true}, 2 * time.Second}, {lane{"far", false}, time.Second}, {lane{"near", true}, 0}} {
			if got := g.carry(step.lane, 1000); got != step.want {
				t.Errorf("1,000 bytes take %v on %v, want %v", got, step.lane, step.want)
			}
		}
	})
}
