package intake

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"syscall"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/visitor"
	"keelstone.example/treepollen/internal/shared/api"
)

func requestOf(path, header string, body []byte) []byte {
	return fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: relay\r\n%sContent-Length: %d\r\n\r\n%s", path, header, len(body), body)
}

func never() bool { return false }

func TestThePorchTurnsAwayOnlyWhatTheDeskWould(t *testing.T) {
	const path = "/v1/pollinate?pollen=1"
	backend, proxy := newFakeBackend(), client(2)
	backend.settle(note(1))
	f := newFront(t.Context(), Config{Backend: backend, TrustedProxies: visitor.Proxies{must.Get(proxy.Prefix(32))}})
	ordinary := requestOf(path, "", slices.Concat(note(1), note(2)))
	if f.porch.turnsAway(client(1), ordinary, never) {
		t.Error("a relay with room turned a hand-in away")
	}
	if !f.porch.turnsAway(client(1), ordinary, func() bool { return true }) || f.desk.late.isEmpty() {
		t.Error("a hand-in that waited too long was let in, or its head was not kept for later")
	}
	backend.full.Store(true)
	if !f.porch.turnsAway(client(1), ordinary, never) || !f.porch.turnsAway(proxy, requestOf(path, "Connection: close\r\n", note(2)), never) {
		t.Error("a full relay let a hand-in in")
	}
	if f.porch.turnsAway(proxy, ordinary, never) {
		t.Error("a proxy lost a connection that it keeps alive")
	}
	for name, request := range map[string][]byte{
		"a conflict":          requestOf(path, "", slices.Concat(note(2), noteLog.Fork("victim", 100).Sign(200).Note)),
		"a settled head":      requestOf(path, "", note(1)),
		"another route":       requestOf("/v1/evidence", "", note(2)),
		"part of a body":      ordinary[:len(ordinary)-1],
		"part of a header":    ordinary[:20],
		"nothing":             nil,
		"two requests in one": slices.Concat(ordinary, ordinary),
	} {
		if f.porch.turnsAway(client(1), request, never) {
			t.Errorf("%s was turned away", name)
		}
	}
	if backend.recalls.Store(true); f.porch.turnsAway(client(1), ordinary, never) {
		t.Error("a head in the almanac was turned away")
	}
}

func TestARelayThatIsOutOfWordsHangsUpButHearsAConflict(t *testing.T) {
	backend := newFakeBackend()
	backend.full.Store(true)
	ln := newListener(must.Get(net.Listen("tcp", "127.0.0.1:0")), usual.connections, nil, func() {})
	defer ln.closeAll()
	defer ln.Close()
	ln.porch = newFront(t.Context(), Config{Backend: backend}).porch
	for retries := 0; !ln.porch.isOpen() || retries < wordsAtOnce; retries++ {
		if ln.porch.isOpen() {
			t.Fatalf("the porch opened after %d retries", retries)
		}
		ln.porch.noteExcess()
	}
	send := func(body []byte) net.Conn {
		conn := must.Get(net.Dial("tcp", ln.Addr().String()))
		t.Cleanup(func() { _ = conn.Close() })
		must.Do(conn.SetDeadline(time.Now().Add(time.Minute)))
		must.Get(conn.Write(requestOf("/v1/pollinate", "", body)))
		return conn
	}
	fork := noteLog.Fork("victim", 100).Sign(200).Note
	ordinary := send(note(2))
	send(fork)
	admitted := must.Get(ln.porch.admit(ln.Listener))
	defer admitted.Close()
	if body := must.Get(io.ReadAll(must.Get(http.ReadRequest(bufio.NewReader(admitted))).Body)); !slices.Equal(body, fork) {
		t.Errorf("the server got %q", body)
	}
	if _, err := io.ReadAll(ordinary); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the other client got %v", err)
	}
}

// A lateSocket has waited in the kernel's queue for a second, with all that its client will send.
type lateSocket struct{ recording }

func (*lateSocket) state() socketState { return socketState{silent: time.Second} }
func (*lateSocket) hasQueued() bool    { return true }
func (*lateSocket) holdTheEnd()        {}

// lateClients is a listener whose clients are all late, and have all sent the same.
type lateClients struct {
	pipes
	request []byte
}

func (l *lateClients) Accept() (net.Conn, error) {
	return &lateSocket{recording{Conn: must.Get(l.pipes.Accept()), sent: bytes.NewReader(l.request)}}, nil
}

// To hang up on hand-ins relieves a relay of no other flood, and so would only keep its clients out.
func TestOnlyWhatThePorchCanTurnAwayOpensIt(t *testing.T) {
	handIn := requestOf(api.PollinatePath, "", note(2))
	for name, c := range map[string]struct {
		request     []byte
		full, opens bool
	}{
		"hand-ins":                       {request: handIn, opens: true},
		"unfinished headers":             {request: handIn[:20]},
		"unfinished bodies":              {request: handIn[:len(handIn)-1]},
		"tickets":                        {request: requestOf(api.CollectPath, "", []byte("none"))},
		"large hand-ins at a full relay": {request: requestOf(api.PollinatePath, "", padded(2*smallMessage)), full: true},
	} {
		bubble.Test(t, func(t *testing.T) {
			backend := newFakeBackend()
			backend.full.Store(c.full)
			f := newFront(t.Context(), Config{Backend: backend})
			startWorker(t, f.desk.checks, 1)
			startWorker(t, f.desk.collects, 1)
			ln, server := newListener(&lateClients{pipes{from: client}, c.request}, usual.connections, nil, nil), f.newServer()
			ln.porch, server.NoDefaultDate = f.porch, true
			for range 2 * wordsAtOnce {
				_ = server.ServeConn(must.Get(ln.Accept()))
			}
			if f.porch.isOpen() != c.opens {
				t.Errorf("after a flood of late %s, the porch is open: %v", name, !c.opens)
			}
		})
	}
}

func FuzzPorch(f *testing.F) {
	f.Add(requestOf("/v1/pollinate", "X-Forwarded-For: 192.0.2.1\r\n", note(2)))
	backend := newFakeBackend()
	backend.full.Store(true)
	p := newFront(f.Context(), Config{Backend: backend}).porch
	f.Fuzz(func(_ *testing.T, request []byte) {
		p.turnsAway(client(1), request[:min(len(request), smallMessage)], never)
	})
}

func TestAFullRoadKeepsNoHandInOfMostlyPublicHeadsOut(t *testing.T) {
	r := startRelay(t)
	r.settle(note(1), note(2))
	r.setPollen(note(5))
	r.full.Store(true)
	body := slices.Concat(note(1), note(2), note(3))
	if newFront(t.Context(), Config{Backend: r.fakeBackend}).porch.turnsAway(client(1), requestOf(api.PollinatePath, "", body), never) {
		t.Error("the porch turned it away")
	}
	got := r.post(api.PollinatePath+"?pollen=1", body).want(t, 503, api.Durable, api.Durable, api.Retry)
	if got.Heads[0].Proof == nil || len(got.Pollen) != 1 || got.header.Get("Retry-After") != "60" {
		t.Errorf("got %s with the header %v", got.body, got.header)
	}
}

func TestALateHandInGetsOnlyALookAtTheMirror(t *testing.T) {
	backend, always := newFakeBackend(), func() bool { return true }
	backend.settle(note(1))
	backend.recalls.Store(true)
	p := newFront(t.Context(), Config{Backend: backend}).porch
	for name, c := range map[string]struct {
		body []byte
		away bool
	}{
		"a settled head":        {note(1), true},
		"a head in the almanac": {note(2), true},
		"a conflict":            {slices.Concat(note(1), noteLog.Fork("victim", 100).Sign(200).Note), false},
	} {
		if away := p.turnsAway(client(1), requestOf(api.PollinatePath, "", c.body), always); away != c.away {
			t.Errorf("%s is turned away: %v", name, away)
		}
	}
}

func TestAQueueOfConnectionsWaitsUntilTheAcceptedOnesHaveHadTheCore(t *testing.T) {
	const queued = 10 * acceptedAtOnce
	ln, gaveWay := newListener(&lateClients{pipes{from: client}, nil}, usual.connections, nil, nil), 0
	ln.giveWay = func() { gaveWay++ }
	for range queued + 1 {
		must.Get(ln.Accept())
	}
	if gaveWay != queued/acceptedAtOnce {
		t.Errorf("the listener gave way %d times in %d connections", gaveWay, queued)
	}
}

// A fast relay's queue overflows long before anybody in it has waited half a second.
func TestAKernelsQueueThatFillsIsTurnedAwayButForAFew(t *testing.T) {
	t.Run("unknown heads", func(t *testing.T) { wantResetsInARow(t, newFakeBackend(), lateInARow) })
	t.Run("public heads", func(t *testing.T) {
		backend := newFakeBackend()
		backend.recalls.Store(true)
		wantResetsInARow(t, backend, publicInARow)
	})
}

func wantResetsInARow(t *testing.T, backend Backend, want uint32) {
	const bound, queued = 128, 120
	tcp := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	must.Do(must.Get(tcp.(*net.TCPListener).SyscallConn()).Control(func(fd uintptr) { must.Do(syscall.Listen(int(fd), bound)) }))
	ln := lean(tcp)
	defer ln.Close()
	for range queued {
		conn := must.Get(net.Dial("tcp", ln.Addr().String()))
		defer conn.Close()
		must.Get(conn.Write(requestOf(api.PollinatePath, "", note(2))))
	}
	time.Sleep(2 * crowdedWait)
	p, taken := newFront(t.Context(), Config{Backend: backend}).porch, &ln.(*leanListener).taken
	for longest := uint32(0); ; {
		before := taken.Load()
		served := must.Get(p.admit(ln))
		if served == nil {
			t.Fatalf("the queue is empty, and at most %d connections in a row were turned away", longest)
		}
		_ = served.Close()
		if longest = max(longest, taken.Load()-before-1); longest > want {
			t.Fatalf("%d connections in a row were turned away", longest)
		} else if longest == want {
			return
		}
	}
}

func TestAFullQueueThatDrainsQuicklyIsNotLate(t *testing.T) {
	if (socketState{crowded: true, silent: 40 * time.Millisecond}).isLate() {
		t.Error("a connection is late after 40 ms")
	}
}
