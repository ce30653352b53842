package e2e

import (
	"io"
	"net"
	"strconv"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/command/localnet"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/test/harness"
)

type dammedWriter struct {
	to  io.Writer
	dam *sync.RWMutex
}

func (w dammedWriter) Write(p []byte) (int, error) {
	w.dam.RLock()
	defer w.dam.RUnlock()
	return w.to.Write(p)
}

// behindDam moves a node's peer port behind a proxy, which holds all bytes back while the result is locked.
func (w *world) behindDam(node *localnet.Node) sync.Locker {
	listed, _ := w.Directory.Node(node.Name)
	dam, inner := new(sync.RWMutex), freeAddress()
	must.Do(node.Stop())
	configure(node, "peer_listen", strconv.Quote(inner))
	outer := must.Get(new(net.ListenConfig).Listen(w.t.Context(), "tcp", listed.Addr))
	w.t.Cleanup(func() { outer.Close() })
	pump := func(from, to net.Conn) {
		defer to.Close()
		_, _ = io.Copy(dammedWriter{to, dam}, from)
	}
	go func() {
		for caller, err := outer.Accept(); err == nil; caller, err = outer.Accept() {
			callee, err := new(net.Dialer).DialContext(w.t.Context(), "tcp", inner)
			if err != nil {
				caller.Close()
				continue
			}
			go pump(caller, callee)
			go pump(callee, caller)
		}
	}()
	w.restart(node)
	return dam
}

func TestLateNewsOfCrowdsFreesNoHeadThatCameAfterThem(t *testing.T) {
	w := newWorld(t, 8, 2)
	relay, lone := w.Relays[0], w.log.Sign(w.log.Size()-1)
	dam := w.behindDam(relay)
	crowds := func() {
		for _, other := range w.Relays[1:] {
			for range 55 {
				w.handInAs(w.newClient(), other, w.log.Head())
			}
		}
	}
	crowds()
	time.Sleep(4 * timing.Tick)
	func() {
		dam.Lock()
		defer dam.Unlock()
		crowds()
		time.Sleep(20 * timing.Tick)
		w.acknowledged(w.newClient(), relay, lone)
		time.Sleep(timing.Tick)
	}()
	harness.Never(t, "the lone client's head reaches an auditor", quiet, func() bool {
		return w.verdict(w.Auditors[0], lone) != "" || w.verdict(w.Auditors[1], lone) != ""
	})
	w.traffic(w.Relays[1:]...)
	w.awaitVerdict(lone, api.Consistent)
}
