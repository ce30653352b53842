package intake

import (
	"bytes"
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/valyala/fasthttp"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
)

// waitingClients is a listener whose clients have each an address. They send nothing, but for the one at a given place.
type waitingClients struct {
	pipes
	place  int
	socket net.Conn
}

func (l *waitingClients) Accept() (net.Conn, error) {
	if l.accepted == l.place {
		l.accepted++
		return l.socket, nil
	}
	return l.pipes.Accept()
}

// A queuedSocket has waited in the kernel's queue for longer than a relay lets it.
type queuedSocket struct {
	lateSocket
	closed bool
}

func (*queuedSocket) state() socketState { return socketState{silent: 2 * maxWait} }
func (s *queuedSocket) Close() error     { s.closed = true; return nil }

// forkAtAFullPort brings a fork to a listener that has no room. It returns how many bytes are unread, and whether the connection is closed.
func forkAtAFullPort(p *porch) (unread int, closed bool) {
	const limit = 64
	request := bytes.NewReader(requestOf(api.PollinatePath, "", noteLog.Fork("victim", 100).Sign(200).Note))
	near, _ := net.Pipe()
	victim := &queuedSocket{lateSocket: lateSocket{recording{Conn: near, sent: request}}}
	ln := newListener(&waitingClients{pipes{from: client}, limit, victim}, limit, nil, func() {})
	ln.porch = p
	for range limit + 1 {
		must.Get(ln.Accept())
	}
	return request.Len(), victim.closed
}

func TestARelayFarPastItsCapacityReadsAForkBeforeItHangsUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		backend := newFakeBackend()
		backend.full.Store(true)
		f := newFront(t.Context(), Config{Backend: backend})
		startReader(t, f.desk)
		if unread, closed := forkAtAFullPort(f.porch); !closed || unread > 0 {
			t.Errorf("the connection that brought a fork has %d bytes unread, and is closed: %v", unread, closed)
		}
		backend.wantCalls(t, "Mix 200")
	})
}

// Serve gives a TLS listener no porch.
func TestARelayWithTLSReadsAForkBeforeItHangsUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var symptom error
		if unread, closed := forkAtAFullPort(nil); closed && unread > 0 {
			symptom = errors.New("the connection that brought a fork is closed unread")
		}
		knownbug.Expect(t, "K181", symptom)
	})
}

func TestIdleConnectionsFromManyAddressesCloseNoSlowClientsUpload(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const limit = 64
		ln := newListener(&pipes{from: client}, limit, nil, func() {})
		var inHand []net.Conn
		accept := func() {
			inHand = append(slices.DeleteFunc(inHand, func(c net.Conn) bool {
				if connOf(c).index >= 0 {
					return false
				}
				noteState(c, fasthttp.StateClosed) // as the server would
				return true
			}), must.Get(ln.Accept()))
		}
		accept()
		slow := inHand[0]
		noteState(slow, fasthttp.StateActive)
		for began := time.Now(); time.Since(began) < 3*staleAfter; time.Sleep(staleAfter / limit / 2) {
			accept()
		}
		var symptom error
		if connOf(slow).index < 0 {
			symptom = errors.New("an upload that takes three seconds is closed for connections that send nothing")
		}
		knownbug.Expect(t, "K211", symptom)
	})
}
