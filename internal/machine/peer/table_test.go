package peer_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/machine/peer/peertest"
)

// watcher calls a peer with a limit of 3 s, again and again.
type watcher struct {
	*peertest.Endpoint
	ctx context.Context
	// gone is set if the peer ever was.
	gone bool
}

func (w *watcher) keepCalling(lasting time.Duration) peer.State {
	for end := time.Now().Add(lasting); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(w.ctx, 3*time.Second)
		done := w.Peers.Ask("b")
		_, err := echo.Call(ctx, w, "b", "")
		done(err)
		cancel()
		w.gone = w.gone || w.Peers.State("b") == peer.Gone
	}
	return w.Peers.State("b")
}

func watch(t *testing.T, delay time.Duration, story func(w *watcher, net *peertest.Network, b *peertest.Endpoint)) {
	synctest.Test(t, func(t *testing.T) {
		net, mux := new(peertest.Network), new(peer.Mux)
		echo.Handle(mux, func(ctx context.Context, _, _ string) (string, error) { clock.Sleep(ctx, delay); return "", nil })
		w, b := &watcher{Endpoint: net.Join("a", mux, &peer.Bans{}), ctx: t.Context()}, net.Join("b", mux, &peer.Bans{})
		defer b.Leave()
		go w.Peers.Run(t.Context())
		story(w, net, b)
	})
}

func TestAPeerThatAnswersLateIsSlowForMinutes(t *testing.T) {
	watch(t, 4*time.Second, func(w *watcher, _ *peertest.Network, _ *peertest.Endpoint) {
		if state := w.keepCalling(2 * time.Minute); state != peer.Slow || w.gone {
			t.Errorf("its state is %d, and it has been gone: %t", state, w.gone)
		}
		if w.keepCalling(2*time.Minute) != peer.Gone {
			t.Error("it is not gone, though no call has worked in four minutes")
		}
	})
}

func TestASilentPeerIsGoneUntilItAnswers(t *testing.T) {
	watch(t, 0, func(w *watcher, net *peertest.Network, _ *peertest.Endpoint) {
		net.Partition(func(_, _ string) bool { return true })
		if state := w.keepCalling(time.Second); state != peer.Slow {
			t.Errorf("after one call its state is %d", state)
		}
		if state := w.keepCalling(time.Second); state != peer.Gone || w.Peers.Silence("b") < 6*time.Second {
			t.Errorf("after two calls its state is %d, and its silence %v", state, w.Peers.Silence("b"))
		}
		net.Partition(nil)
		if state := w.keepCalling(time.Second); state != peer.Well || w.Peers.Silence("b") != 0 {
			t.Errorf("after the healing its state is %d", state)
		}
	})
}

func TestAPeerThatRestartsIsNotGone(t *testing.T) {
	watch(t, 0, func(w *watcher, _ *peertest.Network, b *peertest.Endpoint) {
		held := w.Peers.Ask("b")
		time.Sleep(peer.GoneAfter)
		b.Leave()
		held(errors.New("the connection was reset"))
		if w.keepCalling(peer.GoneAfter - time.Second); w.gone {
			t.Error("it was gone at once")
		}
		if w.keepCalling(2*time.Second) != peer.Gone {
			t.Error("it stays away, and is not gone")
		}
	})
}

func TestANodesOwnPauseCountsAgainstNoPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var peers peer.Table
		running, pause := context.WithCancel(t.Context())
		go peers.Run(running)
		time.Sleep(time.Minute)
		done := peers.Ask("b")
		pause()
		time.Sleep(time.Hour)
		done(context.DeadlineExceeded)
		go peers.Run(t.Context())
		if time.Sleep(3 * time.Second); peers.State("b") != peer.Slow {
			t.Errorf("its state is %d", peers.State("b"))
		}
		if time.Sleep(3 * time.Second); peers.State("b") != peer.Gone {
			t.Error("it is not gone, though this node has run for long enough")
		}
	})
}

func TestAnyReplyOverTLSEndsASilence(t *testing.T) {
	n := newTrio(t)
	n.serve("b", hosttest.Key("b"))
	a := n.caller("a")
	go a.Peers.Run(t.Context())
	a.Peers.Ask("b")(errors.New("the connection was reset"))
	for a.Peers.Silence("b") == 0 {
		time.Sleep(time.Millisecond)
	}
	must.Get(echo.Call(t.Context(), a, "b", "hello"))
	if a.Peers.Silence("b") != 0 || a.Peers.State("b") != peer.Slow {
		t.Errorf("its state is %d, and its silence %v", a.Peers.State("b"), a.Peers.Silence("b"))
	}
}
