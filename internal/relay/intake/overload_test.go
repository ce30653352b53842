package intake

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/valyala/fasthttp"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/visitor"
	"keelstone.example/treepollen/internal/shared/api"
)

var usual = limitsOf(0)

func client(n int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, byte(n >> 16), byte(n >> 8), byte(n)})
}

func TestFlooderGets429AndOthersGetThrough(t *testing.T) {
	const flooder, other = "192.0.2.1", "192.0.2.2"
	r := startRelay(t)
	r.settle(note(1))
	r.handInAs(other, note(1)).want(t, 200, api.Durable)
	junk := bytes.Repeat([]byte("junk\n\n"), api.MaxHeads)
	for sent := 0; r.handInAs(flooder, junk).code != 429; sent += api.MaxHeads {
		if sent > 20*floodBurst {
			t.Fatal("the flood was never refused")
		}
	}
	r.handInAs(flooder, bytes.Repeat(forged(1), api.MaxHeads)).want(t, 429)
	r.handInAs(flooder, note(1)).want(t, 200, api.Durable)
	r.handInAs(other, note(2)).want(t, 200, api.Durable)
	r.http.CloseIdleConnections() // the next is the flooder's neighbour, behind the same address
	r.handInAs(flooder, note(3)).want(t, 200, api.Durable)
}

func TestFloodsAreOfBadHeadsAndPass(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := startDesk(t, newFakeBackend())
		good, bad := bytes.Repeat(note(1), api.MaxHeads), bytes.Repeat(forged(1), api.MaxHeads)
		for range floodBurst/api.MaxHeads + 1 {
			if got := d.statusOf(client(1), good); got != 200 {
				t.Fatalf("good heads got %d", got)
			}
			d.statusOf(client(2), bad)
		}
		if got := d.statusOf(client(2), note(1)); got != 429 {
			t.Errorf("the flooder got %d", got)
		}
		time.Sleep(time.Second)
		if got := d.statusOf(client(2), note(1)); got != 200 {
			t.Errorf("a second later the flooder got %d", got)
		}
	})
}

func TestManyFloodersDoNotTaintOthers(t *testing.T) {
	m := newFloodMeter()
	for n := range 100 {
		m.charge(visitor.Of(client(n)), 10*floodBurst)
	}
	tainted := 0
	for n := range 10_000 {
		if m.flooding(visitor.Of(client(100+n)), true) {
			tainted++
		}
	}
	if tainted > 40 { // 6 are expected
		t.Errorf("%d of 10,000 honest sources count as flooders", tainted)
	}
}

func TestSlowConnectionsCrowdOutOnlyEachOther(t *testing.T) {
	const limit = 64
	evicted := 0
	ln := newListener(must.Get(net.Listen("tcp", "127.0.0.1:0")), limit, nil, func() { evicted++ })
	defer ln.closeAll()
	defer ln.Close()
	var accepted []net.Conn
	connect := func(from byte) net.Conn {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, from)}}
		conn, err := dialer.Dial("tcp", ln.Addr().String())
		if err != nil {
			t.Skipf("this machine has only one loopback address: %v", err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		accepted = append(slices.DeleteFunc(accepted, func(c net.Conn) bool {
			if connOf(c).index >= 0 {
				return false
			}
			noteState(c, fasthttp.StateClosed) // as the server would
			return true
		}), must.Get(ln.Accept()))
		return conn
	}
	early := connect(2)
	for range 5 * limit {
		connect(3)
	}
	for _, honest := range []net.Conn{early, connect(4)} {
		_ = honest.SetReadDeadline(time.Now().Add(10 * time.Millisecond))
		if _, err := io.ReadAll(honest); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("an honest connection was closed: %v", err)
		}
	}
	if len(ln.open) != limit || evicted != 4*limit+2 {
		t.Errorf("%d connections are open and %d were closed", len(ln.open), evicted)
	}
}

func unguarded(run func()) { run() }

// startDesk returns a desk whose queues have a worker each, for use without sockets.
func startDesk(t testing.TB, backend Backend) *desk {
	d := newDesk(backend, usual, newMetrics(nil))
	startWorker(t, d.checks, 1)
	startReader(t, d)
	return d
}

func startReader(t testing.TB, d *desk) {
	var reader sync.WaitGroup
	ctx := t.Context()
	reader.Go(func() { d.readLate(ctx, unguarded) })
	t.Cleanup(reader.Wait)
}

func startWorker(t testing.TB, q *queue, parts int) {
	var worker sync.WaitGroup
	ctx := t.Context()
	worker.Go(func() { q.work(ctx, parts, unguarded) })
	t.Cleanup(worker.Wait)
}

func exchangeOf(from netip.Addr, body []byte) *exchange {
	x := newExchange(from, io.NopCloser(nil), newMemory(usual.handIns))
	x.body = body
	return x
}

func (d *desk) statusOf(from netip.Addr, body []byte) int {
	x := exchangeOf(from, body)
	x.suspect = true
	d.pollinate(context.Background(), x, wishes{})
	return x.status
}

// fill has each of some clients take all the room that it can get, with jobs that last a millisecond.
func fill(q *queue, firstClient, clients int, urgent bool, bytes int) {
	for more := true; more; {
		more = false
		for n := range clients {
			at := place{Urgent: urgent, Sender: visitor.Of(client(firstClient + n))}
			more = q.add(job{at: at, bytes: bytes, run: func() { time.Sleep(time.Millisecond) }}) || more
		}
	}
}

func TestFloodersDelayANewcomerByOneTurnEach(t *testing.T) {
	for _, c := range []struct {
		flooders int
		urgent   bool
	}{{1, false}, {20, false}, {500, false}, {20, true}} {
		bubble.Test(t, func(t *testing.T) {
			d, start := newDesk(newFakeBackend(), usual, newMetrics(nil)), time.Now()
			fill(d.checks, 1, c.flooders, c.urgent, turnBytes)
			time.AfterFunc(0, func() { synctest.Wait(); startWorker(t, d.checks, 1) })
			got := d.statusOf(client(0), bytes.Repeat(note(1), 6))
			if took := time.Since(start); got != 200 || took > time.Duration(c.flooders)*time.Millisecond {
				t.Errorf("behind %+v a hand-in got %d after %v", c, got, took)
			}
		})
	}
}

func TestAConflictGoesFirstThroughAFullQueue(t *testing.T) {
	forkCT := ctLog.Fork("victim", 100)
	for name, hand := range map[string]func(*desk) int{
		"checkpoint": func(d *desk) int { return d.statusOf(client(0), noteLog.Fork("victim", 100).Sign(200).Note) },
		"STH": func(d *desk) int {
			x := exchangeOf(client(0), ctBody("sths", string(must.Get(json.Marshal(ctLog.STH(forkCT.Sign(200)))))))
			d.pollinateCT(context.Background(), x)
			return x.status
		},
	} {
		bubble.Test(t, func(t *testing.T) {
			backend := newFakeBackend()
			backend.setPollen(ctLog.Head().Note)
			d, start := newDesk(backend, usual, newMetrics(nil)), time.Now()
			fill(d.checks, 0, 4000, false, turnBytes)
			if got := d.statusOf(client(0), note(1)); got != 503 {
				t.Fatalf("an ordinary head got %d", got)
			}
			time.AfterFunc(0, func() { synctest.Wait(); startWorker(t, d.checks, 1) })
			if got, took := hand(d), time.Since(start); got != 200 || took > time.Millisecond {
				t.Errorf("a conflicting %s got %d after %v", name, got, took)
			}
			if backend.backlog.Load() < 1000 {
				t.Errorf("the backend was told of a backlog of %d", backend.backlog.Load())
			}
		})
	}
}

// A slowBackend makes the check of each head last a millisecond.
type slowBackend struct{ *fakeBackend }

func (b slowBackend) Logs() *head.Logs {
	time.Sleep(time.Millisecond)
	return b.fakeBackend.Logs()
}

// fillPool has some clients leave short junk. It returns how many heads then wait.
func fillPool(d *desk, clients int) (heads int) {
	for n := range 20_000 {
		d.readLater(exchangeOf(client(1+n%clients), nil), []*item{{raw: withJunk(nil, n)}})
	}
	for _, line := range d.late.lines {
		heads += len(line)
	}
	return heads
}

func TestAHeadThatGotRetryUnreadIsMixedInSeconds(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		backend := slowBackend{newFakeBackend()}
		d := newDesk(backend, usual, newMetrics(nil))
		fill(d.checks, 1, 4000, false, turnBytes)
		// The released relay's queue held 4,900 such checks of a hundred flooders.
		if checks := fillPool(d, 100); checks < 5000 || d.late.free > len(note(2)) {
			t.Fatalf("the pool has only %d checks, or room for %d bytes more", checks, d.late.free)
		}
		x := exchangeOf(client(0), slices.Concat(forged(3), note(2)))
		if d.pollinate(t.Context(), x, wishes{pollen: true}); x.status != 503 || string(x.answer) != `{"heads":[{"status":"retry"},{"status":"retry"}]}`+"\n" {
			t.Fatalf("the hand-in got %d %s", x.status, x.answer)
		}
		backend.wantCalls(t)
		startReader(t, d)
		time.Sleep(4 * time.Second)
		backend.wantCalls(t, "Mix 2")
	})
}

type amongBackend struct {
	*fakeBackend
	among chan int
}

func (b amongBackend) Admit(ctx context.Context, in HandIn) ([]api.Result, string) {
	b.among <- in.Among
	return b.fakeBackend.Admit(ctx, in)
}

func TestAHeadThatIsReadLateSaysHowManyCameWithIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		backend := amongBackend{newFakeBackend(), make(chan int, 3)}
		d := newDesk(backend, usual, newMetrics(nil))
		fill(d.checks, 1, 4000, false, turnBytes)
		d.pollinate(t.Context(), exchangeOf(client(0), slices.Concat(note(1), note(2), note(3))), wishes{})
		startReader(t, d)
		if got := <-backend.among; got != 3 {
			t.Errorf("it came among %d heads", got)
		}
	})
}

func TestForkFromAFloodersAddressIsReadLater(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		backend := newFakeBackend()
		d, junk := startDesk(t, backend), bytes.Repeat([]byte("junk\n\n"), api.MaxHeads)
		for d.statusOf(client(1), junk) != 429 {
		}
		if got := d.statusOf(client(1), note(1)); got != 429 {
			t.Fatalf("the flooder's neighbour got %d", got)
		}
		synctest.Wait()
		backend.wantCalls(t, "Mix 1")
	})
}

func TestFlooderWithANewConnectionEachTimeGets429(t *testing.T) {
	d, bad := startDesk(t, newFakeBackend()), bytes.Repeat([]byte("junk\n\n"), api.MaxHeads)
	for range 3 * floodBurst / api.MaxHeads {
		x := exchangeOf(client(1), bad)
		if d.pollinate(t.Context(), x, wishes{}); x.status == 429 {
			return
		}
	}
	t.Error("the flood was never refused")
}

func TestTheLargestHandInFitsAnIdleQueue(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d, large := newDesk(newFakeBackend(), usual, newMetrics(nil)), note(1)
		for n := 0; len(withJunk(large, n)) <= api.MaxBody/api.MaxHeads; n++ {
			large = withJunk(large, n*1000)
		}
		time.AfterFunc(0, func() { synctest.Wait(); startWorker(t, d.checks, 1) })
		if got := d.statusOf(client(1), bytes.Repeat(large, api.MaxHeads)); got != 200 {
			t.Errorf("got %d", got)
		}
	})
}

type closer struct{ closed bool }

func (c *closer) Close() error {
	c.closed = true
	return nil
}

func TestSourcesThatHoldMemoryLoseItToLighterOnes(t *testing.T) {
	m := newMemory(usual.handIns)
	var holders []*holder
	take := func(from, bytes int) (*holder, bool) {
		h := &holder{from: visitor.Of(client(from)), conn: new(closer)}
		holders = append(holders, h)
		return h, m.take(h, bytes)
	}
	light, _ := take(0, maxPooled)
	for from := 1; from <= 40; from++ {
		for size := api.MaxBody; size > smallMessage; size /= 2 {
			for ok := true; ok; {
				_, ok = take(from, size)
			}
			if m.used > m.size || m.used+m.leaving > usual.handIns {
				t.Fatalf("%d bytes are held, and %d are leaving", m.used, m.leaving)
			}
		}
		holders = slices.DeleteFunc(holders, func(h *holder) bool {
			if h.conn.(*closer).closed {
				m.give(h)
			}
			return h.conn.(*closer).closed
		})
		if _, ok := take(100+from, maxPooled); !ok || light.closed {
			t.Fatalf("%d greedy sources shut out a light one", from)
		}
	}
	for _, h := range holders {
		m.give(h)
	}
	if m.used != 0 || m.leaving != 0 || len(m.held)+len(m.holders) > 0 {
		t.Errorf("%d and %d bytes of %d sources outlast their requests", m.used, m.leaving, len(m.held))
	}
}

// pipes is a listener with a client always waiting, each from the address that from gives it.
type pipes struct {
	net.Listener
	from     func(n int) netip.Addr
	accepted int
}

type pipe struct {
	net.Conn
	from netip.Addr
}

func (p pipe) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(netip.AddrPortFrom(p.from, 1)) }

func (p *pipes) Accept() (net.Conn, error) {
	p.accepted++
	near, _ := net.Pipe()
	return pipe{near, p.from(p.accepted)}, nil
}

func TestAStarvedRelayTakesNoMoreConnectionsThanItFinishes(t *testing.T) {
	maxConnections, maxLeaving := usual.connections, usual.connections/leavingShare
	for name, c := range map[string]struct {
		from   func(int) netip.Addr
		atOnce int
	}{
		"honest clients": {client, maxConnections},
		"one address":    {func(int) netip.Addr { return client(1) }, maxConnections + maxLeaving},
	} {
		bubble.Test(t, func(t *testing.T) {
			ln, inHand := newListener(&pipes{from: c.from}, maxConnections, nil, func() {}), make(chan net.Conn, 2*maxConnections)
			go func() {
				for range maxConnections + maxLeaving + 1 {
					inHand <- must.Get(ln.Accept())
				}
			}()
			if time.Sleep(staleAfter / 2); len(inHand) != c.atOnce {
				t.Errorf("%s: %d connections are in hand at once", name, len(inHand))
			}
			if time.Sleep(10 * time.Second); len(inHand) != maxConnections+maxLeaving {
				t.Errorf("%s: %d connections are in hand, though none has ended", name, len(inHand))
			}
			noteState(<-inHand, fasthttp.StateClosed)
			if time.Sleep(staleAfter); len(inHand) != maxConnections+maxLeaving {
				t.Errorf("%s: a connection that ended made no room", name)
			}
		})
	}
}
