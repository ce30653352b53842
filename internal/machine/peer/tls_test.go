package peer_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	echo  peer.Method[string, string]   = "test.echo"
	block peer.Method[struct{}, string] = "test.block"
)

// trio is a directory of the relays a, b and c, with a listener for each.
type trio struct {
	t         *testing.T
	spec      directory.Spec
	live      *directory.Live
	listeners map[string]net.Listener
}

func newTrio(t *testing.T) *trio {
	t.Parallel()
	n := &trio{t: t, spec: directory.Spec{Serial: 1, Salt: "test"}, listeners: map[string]net.Listener{}}
	for _, name := range []string{"a", "b", "c"} {
		n.listeners[name] = must.Get(peer.Listen("tcp", "127.0.0.1:0"))
		t.Cleanup(func() { n.listeners[name].Close() })
		node := hosttest.Node(name, directory.Relay)
		node.Addr = n.listeners[name].Addr().String()
		n.spec.Nodes = append(n.spec.Nodes, node)
	}
	n.live = directory.NewLive(must.Get(directory.Sign(n.spec, hosttest.Key("keeper"))), nil)
	return n
}

func (n *trio) network(name string, key ed25519.PrivateKey, bans *peer.Bans) *peer.TLS {
	return must.Get(peer.NewTLS(peer.TLSConfig{Self: name, Key: key, Directory: n.live, Bans: bans, Log: slog.New(slog.DiscardHandler)}))
}

func (n *trio) caller(name string) *peer.TLS {
	return n.network(name, hosttest.Key(name), &peer.Bans{})
}

func (n *trio) serve(name string, key ed25519.PrivateKey) *peer.Bans {
	bans, mux := &peer.Bans{}, &peer.Mux{}
	echo.Handle(mux, func(_ context.Context, from, text string) (string, error) { return from + ":" + text, nil })
	block.Handle(mux, func(ctx context.Context, _ string, _ struct{}) (string, error) {
		<-ctx.Done()
		return "", ctx.Err()
	})
	var serving sync.WaitGroup
	serving.Go(func() {
		if err := n.network(name, key, bans).Serve(n.t.Context(), n.listeners[name], mux); err != nil {
			n.t.Error(err)
		}
	})
	n.t.Cleanup(serving.Wait)
	return bans
}

func TestCallsShareAConnectionAndDoNotWaitForEachOther(t *testing.T) {
	n := newTrio(t)
	n.serve("b", hosttest.Key("b"))
	a := n.caller("a")
	stuck, cancel := context.WithCancel(t.Context())
	var calls sync.WaitGroup
	result := make(chan error)
	go func() {
		_, err := block.Call(stuck, a, "b", struct{}{})
		result <- err
	}()
	for i := range 200 {
		calls.Go(func() {
			text := strings.Repeat("x", i*100)
			if got, err := echo.Call(t.Context(), a, "b", text); err != nil || got != "a:"+text {
				t.Errorf("call %d: got %d bytes, %v", i, len(got), err)
			}
		})
	}
	calls.Wait()
	if cancel(); !errors.Is(<-result, context.Canceled) {
		t.Error("the blocked call did not end with its context")
	}
	if _, err := echo.Call(t.Context(), a, "b", strings.Repeat("x", peer.MaxMessage)); err == nil {
		t.Error("a request past the limit was sent")
	}
}

// counting counts the connections that it accepts.
type counting struct {
	net.Listener
	accepted atomic.Int32
}

func (c *counting) Accept() (net.Conn, error) {
	conn, err := c.Listener.Accept()
	c.accepted.Add(1)
	return conn, err
}

// dawdling takes its time over each new connection.
type dawdling struct {
	counting
	delay time.Duration
}

func (d *dawdling) Accept() (net.Conn, error) {
	defer time.Sleep(d.delay)
	return d.counting.Accept()
}

func TestABriefConnectionThatWasSlowToMakeLastsLonger(t *testing.T) {
	n := newTrio(t)
	listener := &dawdling{counting{Listener: n.listeners["b"]}, time.Second}
	n.listeners["b"] = listener
	n.serve("b", hosttest.Key("b"))
	a := n.caller("a")
	must.Get(echo.Call(peer.Brief(t.Context()), a, "b", "hello"))
	time.Sleep(listener.delay)
	must.Get(echo.Call(peer.Brief(t.Context()), a, "b", "again"))
	if got := listener.accepted.Load(); got != 1 {
		t.Errorf("%d connections, want 1", got)
	}
}

func TestBothEndsArePinnedToTheDirectory(t *testing.T) {
	n := newTrio(t)
	n.serve("b", hosttest.Key("b"))
	n.serve("c", hosttest.Key("not c"))
	for what, call := range map[string]struct {
		from *peer.TLS
		to   string
	}{
		"a caller with another node's key": {n.network("a", hosttest.Key("c"), &peer.Bans{}), "b"},
		"a caller that is not listed":      {n.caller("stranger"), "b"},
		"a server with the wrong key":      {n.caller("a"), "c"},
	} {
		if _, err := echo.Call(t.Context(), call.from, call.to, "hello"); err == nil {
			t.Errorf("%s got through", what)
		}
	}
}

func TestOpenConnectionEndsWithItsWelcome(t *testing.T) {
	for what, end := range map[string]func(*trio, *peer.Bans){
		"forging": func(_ *trio, bans *peer.Bans) { bans.Forged("a") },
		"a new key": func(n *trio, _ *peer.Bans) {
			n.spec.Serial, n.spec.Nodes[0].Key = 2, hosttest.Node("new", "").Key
			must.Get(0, n.live.Offer(must.Get(directory.Sign(n.spec, hosttest.Key("keeper"))).Bytes()))
		},
	} {
		t.Run(what, func(t *testing.T) {
			n := newTrio(t)
			bans, a := n.serve("b", hosttest.Key("b")), n.caller("a")
			must.Get(echo.Call(t.Context(), a, "b", "hello"))
			end(n, bans)
			for range 2 {
				if _, err := echo.Call(t.Context(), a, "b", "hello"); err == nil {
					t.Fatal("the call got through")
				}
			}
			must.Get(echo.Call(t.Context(), n.caller("c"), "b", "hello"))
		})
	}
}

func TestCallerComesBackAfterTheServerDoes(t *testing.T) {
	n := newTrio(t)
	a, address := n.caller("a"), n.listeners["b"].Addr().String()
	n.listeners["b"].Close()
	if _, err := echo.Call(t.Context(), a, "b", "hello"); err == nil {
		t.Fatal("a closed port answered")
	}
	n.listeners["b"] = must.Get(net.Listen("tcp", address))
	n.serve("b", hosttest.Key("b"))
	for start := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		if _, err := echo.Call(t.Context(), a, "b", "hello"); err == nil {
			return
		} else if time.Since(start) > time.Minute {
			t.Fatal(err)
		}
	}
}
