package intake

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/api"
	"keelstone.example/treepollen/internal/bubble"
	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/must"
	"keelstone.example/treepollen/internal/visitor"
)

func client(n int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, byte(n >> 16), byte(n >> 8), byte(n)})
}

// startDesk returns a desk whose gate has one worker, for use without sockets.
func startDesk(t testing.TB, backend Backend) *desk {
	d := newDesk(backend, newMetrics(nil))
	var worker sync.WaitGroup
	ctx := t.Context()
	worker.Go(func() { d.gate.work(ctx, func() {}) })
	t.Cleanup(worker.Wait)
	return d
}

func (d *desk) statusOf(from netip.Addr, body []byte) int {
	x := &exchange{client: from, from: visitor.Of(from), suspect: true, body: body}
	d.pollinate(context.Background(), x, false)
	return x.status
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

func TestStuckCustodyShedsNewHeadsOnly(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		backend := newFakeBackend()
		backend.outcome = func(ctx context.Context, _ head.Head) Outcome {
			clock.Sleep(ctx, time.Second)
			return Outcome{Status: api.Retry}
		}
		settled, fresh := note(1), note(2)
		backend.settle(settled)
		d := startDesk(t, backend)
		d.statusOf(client(0), settled)

		var clients sync.WaitGroup
		var answered atomic.Int64
		for n := range 3 * sealingPlaces {
			clients.Go(func() {
				if got := d.statusOf(client(n), fresh); got != 503 {
					t.Errorf("a new head got %d", got)
				}
				answered.Add(1)
			})
		}
		synctest.Wait()
		if waiting := 3*sealingPlaces - answered.Load(); waiting == 0 || waiting > sealingPlaces {
			t.Errorf("%d hand-ins wait", waiting)
		}
		if got := d.statusOf(client(0), settled); got != 200 {
			t.Errorf("a settled head got %d", got)
		}
		clients.Wait()
		if d.sealing.free != sealingPlaces || len(d.sealing.held) > 0 || len(d.gate.lanes) > 0 {
			t.Error("something of a client outlasts its request")
		}
	})
}

func runAt(g *gate, from source, steps int, step func(int)) {
	if g.reserve(from, steps) {
		g.run(from, steps, step)
	}
}

func TestGateTakesSourcesInTurn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g := newGate()
		var order []int
		var jobs sync.WaitGroup
		for _, n := range []int{1, 1, 1, 2} {
			jobs.Go(func() {
				runAt(g, visitor.Of(client(n)), 2*turnSteps, func(i int) {
					if i%turnSteps == 0 {
						order = append(order, n)
					}
				})
			})
			synctest.Wait()
		}
		go g.work(t.Context(), func() {})
		jobs.Wait()
		if want := []int{1, 2, 1, 2, 1, 1, 1, 1}; !slices.Equal(order, want) {
			t.Errorf("order %v, want %v", order, want)
		}
	})
}

func TestGateBoundsItsQueueBySteps(t *testing.T) {
	for size, want := range map[int]int{1: gatePlaces / turnSteps, 4: gatePlaces, api.MaxHeads: gatePlaces} {
		bubble.Test(t, func(t *testing.T) {
			g, steps := newGate(), 0
			var jobs sync.WaitGroup
			for n := range 2 * gatePlaces / size {
				jobs.Go(func() { runAt(g, visitor.Of(client(n)), size, func(int) { steps++ }) })
			}
			synctest.Wait()
			go g.work(t.Context(), func() {})
			if jobs.Wait(); steps > want || steps < want-size {
				t.Errorf("in jobs of %d, %d steps were taken; want %d", size, steps, want)
			}
		})
	}
}

func TestGateGivesUpOnSlowJobs(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g, start := newGate(), time.Now()
		go g.work(t.Context(), func() {})
		runAt(g, source{}, 100, func(int) { time.Sleep(gatePatience / 10) })
		if took := time.Since(start); took < gatePatience || took > 2*gatePatience {
			t.Errorf("the job ran for %v", took)
		}
	})
}

func TestQuotaLeavesRoomForNewcomers(t *testing.T) {
	q := newQuota(1000)
	for n := range 5 {
		for q.take(visitor.Of(client(n)), 1) {
		}
	}
	if first := q.held[visitor.Of(client(0))]; first != 500 || !q.take(visitor.Of(client(9)), 1) {
		t.Errorf("five greedy sources hold %v", q.held)
	}
}

func TestSlowConnectionsCrowdOutOnlyEachOther(t *testing.T) {
	const limit = 64
	evicted := 0
	ln := newListener(must.Get(net.Listen("tcp", "127.0.0.1:0")), limit, nil, func() { evicted++ })
	defer ln.closeAll()
	defer ln.Close()
	connect := func(from byte) net.Conn {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, from)}}
		conn, err := dialer.Dial("tcp", ln.Addr().String())
		if err != nil {
			t.Skipf("this machine has only one loopback address: %v", err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		must.Get(ln.accept())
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

func TestSlowBodiesCannotTakeAllMemory(t *testing.T) {
	memory, body := newQuota(messageMemory), padded(api.MaxBody)
	read := func(from int) bool { return newExchange(client(from), memory).readBody(bytes.NewReader(body)) }
	held := 0
	for read(1) {
		held += len(body)
	}
	if held > messageMemory/2 || !read(2) {
		t.Errorf("one source holds %d bytes and shuts out another", held)
	}
}

func TestHeadThatFindsNoPlaceAtTheCustodiansIsStillPassedOn(t *testing.T) {
	backend := newFakeBackend()
	backend.outcome = func(ctx context.Context, _ head.Head) Outcome {
		<-ctx.Done()
		return Outcome{Status: api.Retry}
	}
	d := startDesk(t, backend)
	d.sealing.free = 0
	if got := d.statusOf(client(1), note(1)); got != 503 {
		t.Errorf("the head got %d", got)
	}
	backend.wantCalls(t, "Settled", "Admit 1+0")
}

func TestTheBackendIsToldHowManyHeadsWaitForTheirChecks(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		backend := newFakeBackend()
		d, waiting := startDesk(t, backend), make(chan struct{})
		// The job's first turn lets the hand-in in, and its second lasts until the end.
		go d.gate.run(visitor.Of(client(1)), 100, func(i int) {
			if i == 0 || i == turnSteps {
				<-waiting
			}
		})
		synctest.Wait()
		go d.statusOf(client(2), note(1))
		synctest.Wait()
		waiting <- struct{}{}
		if synctest.Wait(); backend.backlog.Load() != 100 {
			t.Errorf("behind a job of 100 the backlog is %d", backend.backlog.Load())
		}
		close(waiting)
		synctest.Wait()
		if d.statusOf(client(2), note(2)); backend.backlog.Load() != 0 {
			t.Errorf("with nothing waiting the backlog is %d", backend.backlog.Load())
		}
	})
}
