package peer_test

import (
	"bytes"
	"context"
	"errors"
	"runtime"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/machine/peer/peertest"
)

// end is one end of a stream. It reads only as fast as messages is read.
type end struct {
	*peer.Stream
	messages chan []byte
}

func accepting(t *testing.T, ends chan<- end) peer.Accept {
	return func(s *peer.Stream) (peer.Receive, error) {
		e := end{s, make(chan []byte)}
		ends <- e
		return func(message []byte) error {
			select {
			case e.messages <- bytes.Clone(message):
			case <-t.Context().Done():
			}
			return nil
		}, nil
	}
}

func (e end) send(message []byte) {
	for !e.Ready() && e.err() == nil {
		time.Sleep(time.Millisecond)
	}
	e.Send(message)
}

func (e end) err() error { return context.Cause(e.Context()) }

func connect(t *testing.T, from peer.Network, to string, mux *peer.Mux) (near, far end) {
	nears, fars := make(chan end, 1), make(chan end, 1)
	mux.HandleStream("test", accepting(t, fars))
	must.Get(from.Open(t.Context(), to, "test", accepting(t, nears)))
	return <-nears, <-fars
}

func (n *trio) serveStreams(name string, bans *peer.Bans) *peer.Mux {
	var serving sync.WaitGroup
	mux := &peer.Mux{}
	serving.Go(func() {
		must.Do(n.network(name, hosttest.Key(name), bans).Serve(n.t.Context(), n.listeners[name], mux))
	})
	n.t.Cleanup(serving.Wait)
	return mux
}

func simulated(t *testing.T, bans *peer.Bans) (n *peertest.Network, a *peertest.Endpoint, atB *peer.Mux) {
	n, atB = &peertest.Network{Delay: 20 * time.Millisecond}, &peer.Mux{}
	a = n.Join("a", &peer.Mux{}, &peer.Bans{})
	t.Cleanup(a.Leave)
	t.Cleanup(n.Join("b", atB, bans).Leave)
	return n, a, atB
}

func onBothNetworks(t *testing.T, test func(t *testing.T, a peer.Network, atB *peer.Mux, bansOfB *peer.Bans)) {
	t.Run("TLS", func(t *testing.T) {
		n, bans := newTrio(t), &peer.Bans{}
		test(t, n.caller("a"), n.serveStreams("b", bans), bans)
	})
	t.Run("peertest", func(t *testing.T) {
		bubble.Test(t, func(t *testing.T) {
			bans := &peer.Bans{}
			_, a, atB := simulated(t, bans)
			test(t, a, atB, bans)
		})
	})
}

func TestMessagesArriveInOrderBothWays(t *testing.T) {
	onBothNetworks(t, func(t *testing.T, a peer.Network, atB *peer.Mux, _ *peer.Bans) {
		near, far := connect(t, a, "b", atB)
		if near.Peer() != "b" || far.Peer() != "a" {
			t.Errorf("the peers are %s and %s", near.Peer(), far.Peer())
		}
		var all sync.WaitGroup
		for _, e := range []end{near, far} {
			all.Go(func() {
				for i := range 100 {
					e.send(make([]byte, 500*i))
				}
			})
			all.Go(func() {
				for i := range 100 {
					if got := len(<-e.messages); got != 500*i {
						t.Errorf("message %d has %d bytes", i, got)
					}
				}
			})
		}
		all.Wait()
	})
}

func TestAFilterChangesAndHoldsUpMessages(t *testing.T) {
	onBothNetworks(t, func(t *testing.T, a peer.Network, atB *peer.Mux, _ *peer.Bans) {
		near, far := connect(t, a, "b", atB)
		suffix := make(chan byte)
		near.Filter(func(message []byte) []byte { return append(message, <-suffix) })
		if near.Send([]byte("a")); near.Ready() {
			t.Error("the stream is ready while its message is held up")
		}
		suffix <- 'b'
		if got := string(<-far.messages); got != "ab" {
			t.Errorf("%q arrived", got)
		}
	})
}

func TestAStreamEndsAtBothEnds(t *testing.T) {
	onBothNetworks(t, func(t *testing.T, a peer.Network, atB *peer.Mux, bans *peer.Bans) {
		unknown := must.Get(a.Open(t.Context(), "b", "unknown", accepting(t, make(chan end, 1))))
		if <-unknown.Context().Done(); !errors.Is(context.Cause(unknown.Context()), peer.ErrUnknownMethod) {
			t.Error(context.Cause(unknown.Context()))
		}
		for i, finish := range []func(near, far end){
			func(near, _ end) { near.Close(nil) },
			func(_, far end) { far.Close(errors.New("enough")) },
			func(near, _ end) { near.Send(make([]byte, peer.MaxMessage+1)) },
			func(end, end) { connect(t, a, "b", atB) },
			func(near, _ end) { bans.Forged("a"); near.Send(nil) },
		} {
			near, far := connect(t, a, "b", atB)
			finish(near, far)
			<-near.Context().Done()
			if <-far.Context().Done(); errors.Is(errors.Join(near.err(), far.err()), peer.ErrSilent) {
				t.Errorf("case %d: only silence ended it", i)
			}
		}
	})
}

func TestAPeerThatDoesNotReadHoldsUpNoOther(t *testing.T) {
	n := newTrio(t)
	a := n.caller("a")
	toB, _ := connect(t, a, "b", n.serveStreams("b", &peer.Bans{}))
	toC, atC := connect(t, a, "c", n.serveStreams("c", &peer.Bans{}))
	taken := 0
	for range 200 {
		if time.Sleep(time.Millisecond); toB.Ready() {
			toB.Send(make([]byte, 1<<20))
			taken++
		}
		toC.send(nil)
		<-atC.messages
	}
	if taken > 50 {
		t.Errorf("%d MiB were taken for a peer that reads nothing", taken)
	}
}

func TestAStreamKeepsToItsPeersShareBothWays(t *testing.T) {
	n := newTrio(t)
	near, far := connect(t, n.caller("a"), "b", n.serveStreams("b", &peer.Bans{}))
	for from, to := range map[end]end{near: far, far: near} {
		began := time.Now()
		for range 16 {
			from.send(make([]byte, 1<<20))
			<-to.messages
		}
		if took := time.Since(began); took < 400*time.Millisecond {
			t.Errorf("%s took 16 MiB in %v", from.Peer(), took)
		}
	}
}

func TestSilenceIsNoticed(t *testing.T) {
	for what, c := range map[string]struct {
		then   func(end)
		within time.Duration
	}{
		"after a message":    {func(e end) { e.Send(nil) }, 11 * time.Second},
		"when one is owed":   {func(e end) { e.Expect(true) }, 11 * time.Second},
		"in the end if idle": {func(end) {}, 71 * time.Second},
	} {
		bubble.Test(t, func(t *testing.T) {
			n, a, atB := simulated(t, &peer.Bans{})
			near, far := connect(t, a, "b", atB)
			time.Sleep(time.Hour)
			if err := errors.Join(near.err(), far.err()); err != nil {
				t.Fatalf("an idle stream ended: %v", err)
			}
			n.Partition(func(string, string) bool { return true })
			c.then(near)
			c.then(far)
			if time.Sleep(c.within); !errors.Is(near.err(), peer.ErrSilent) || !errors.Is(far.err(), peer.ErrSilent) {
				t.Errorf("%s: %v and %v", what, near.err(), far.err())
			}
		})
	}
}

func TestSlownessIsNotSilence(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, a, atB := simulated(t, &peer.Bans{})
		near, far := connect(t, a, "b", atB)
		near.Expect(true)
		if time.Sleep(time.Minute); near.err() != nil {
			t.Fatalf("a peer that is slow to answer: %v", near.err())
		}
		n.Partition(func(string, string) bool { return true })
		time.Sleep(3 * time.Second)
		n.Partition(nil)
		if time.Sleep(time.Minute); near.err() != nil {
			t.Fatalf("a short partition: %v", near.err())
		}
		far.Send(nil) // Nobody takes it, so the near end reads no more.
		if time.Sleep(time.Minute); near.err() != nil {
			t.Errorf("this node's own slowness: %v", near.err())
		}
	})
}

func TestAnIdleStreamHasNoGoroutine(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, _, atB := simulated(t, &peer.Bans{})
		before := runtime.NumGoroutine()
		for name := range rune(200) {
			from := n.Join("node "+string(name), &peer.Mux{}, &peer.Bans{})
			t.Cleanup(from.Leave)
			connect(t, from, "b", atB)
		}
		if time.Sleep(30 * time.Second); runtime.NumGoroutine() > before+20 {
			t.Errorf("%d goroutines, after %d", runtime.NumGoroutine(), before)
		}
	})
}
