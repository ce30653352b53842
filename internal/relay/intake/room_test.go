package intake

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/valyala/fasthttp"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/visitor"
	"keelstone.example/treepollen/internal/shared/api"
)

// routed serves a request whose connection never ends, so it gives back nothing.
func routed(f *front, from int, path string, body []byte) *exchange {
	var request fasthttp.RequestCtx
	request.Init2(&conn{Conn: pipe{from: client(from)}}, nil, false)
	request.Request.Header.SetMethod(http.MethodPost)
	request.Request.SetRequestURI(path)
	declared := len(body)
	if from > 0 { // Only client 0 finishes its requests.
		declared++
	}
	request.Request.SetBodyStream(bytes.NewReader(body), declared)
	x := newExchange(client(from), io.NopCloser(nil), f.memory)
	f.route(&request, x)
	return x
}

// A starved relay has closed many connections, and not yet run the goroutines that free their memory.
func TestUploadsHeldOpenLeaveRoomForAHandIn(t *testing.T) {
	for _, c := range []struct {
		path             string
		addresses, heads int
	}{
		{"/v1/directory", 12, 30},
		{"/v1/directory", 2000, api.MaxHeads},
		{api.CollectPath, 2000, api.MaxHeads},
		{api.PollinatePath, 12, 30},
	} {
		backend, upload := newFakeBackend(), make([]byte, 100<<10)
		f := newFront(t.Context(), Config{Backend: backend})
		startWorker(t, f.desk.checks, 1)
		// Each address in turn takes what it can, so that the later ones push the earlier ones out.
		for from := 1; from <= c.addresses; from++ {
			for routed(f, from, c.path, upload).status != http.StatusServiceUnavailable {
			}
			routed(f, from, c.path, upload[:maxPooled/2])
		}
		for range 3 {
			if x := routed(f, 0, api.PollinatePath, bytes.Repeat(note(1), c.heads)); x.status != http.StatusOK {
				t.Errorf("among %+v a hand-in got %d %s", c, x.status, x.answer)
			} else {
				x.release()
			}
		}
	}
}

func TestWaitingTicketsAndLongHeadsLeaveRoomForAHandIn(t *testing.T) {
	long := noteLog.Sign(1, strings.Repeat("x", 60<<10)).Note
	for name, c := range map[string]struct {
		addresses int
		send      func(*desk, *exchange)
		body      []byte
	}{
		"tickets":    {2000, func(d *desk, x *exchange) { d.collect(x, wishes{}) }, []byte("none")},
		"long heads": {60, func(d *desk, x *exchange) { d.pollinate(ended, x, wishes{}) }, bytes.Repeat(long, turnHeads)},
	} {
		bubble.Test(t, func(t *testing.T) {
			d := newDesk(newFakeBackend(), usual, newMetrics(nil))
			for from := range c.addresses {
				go c.send(d, exchangeOf(client(1+from), c.body))
				synctest.Wait()
			}
			fill(d.checks, 5000, 100, false, turnBytes)
			if !d.checks.add(job{at: place{Sender: visitor.Of(client(0))}, bytes: turnBytes, run: func() {}}) {
				t.Errorf("%s took the room of a hand-in", name)
			}
			startWorker(t, d.checks, 1)
			startWorker(t, d.collects, 1)
			time.Sleep(time.Minute)
		})
	}
}

func TestALargeBodyIsParsedInItsSendersTurn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d, x := newDesk(newFakeBackend(), usual, newMetrics(nil)), exchangeOf(client(1), bytes.Repeat(note(1), api.MaxHeads))
		go d.pollinate(t.Context(), x, wishes{})
		if synctest.Wait(); len(x.items) > 0 {
			t.Error("the body was parsed before its turn")
		}
		startWorker(t, d.checks, 1)
		if synctest.Wait(); x.status != http.StatusOK {
			t.Errorf("it got %d", x.status)
		}
	})
}

func TestAHandInThatFindsNoMemoryIsStillMixed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		backend := newFakeBackend()
		f := newFront(t.Context(), Config{Backend: backend})
		startWorker(t, f.desk.checks, 1)
		startReader(t, f.desk)
		for from := range 40 {
			routed(f, 1+from, api.PollinatePath, make([]byte, 270<<10))
		}
		x := routed(f, 0, api.PollinatePath, bytes.Repeat(note(1), api.MaxHeads))
		time.Sleep(time.Minute)
		calls, _ := backend.takeCalls()
		if mixed := strings.Count(strings.Join(calls, "\n"), " 1"); x.status != http.StatusServiceUnavailable || mixed != api.MaxHeads {
			t.Errorf("the hand-in got %d, and %d of its heads reached the mix", x.status, mixed)
		}
	})
}
