package intake

import (
	"net/netip"
	"testing"
	"time"

	"github.com/valyala/fasthttp"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestAnsweredConnectionsMakeRoomForNewClients(t *testing.T) {
	const perSecond, length = 1650, 3 * time.Second
	bubble.Test(t, func(t *testing.T) {
		ln, began := newListener(&pipes{from: client}, usual.connections, nil, func() {}), time.Now()
		var behind time.Duration
		for due := began; due.Sub(began) < length; due = due.Add(time.Second / perSecond) {
			time.Sleep(time.Until(due))
			c := must.Get(ln.Accept())
			behind = time.Since(due)
			noteState(c, fasthttp.StateIdle)
			go func() { // The client has its answer, and leaves the connection open.
				_, _ = c.Read(make([]byte, 1))
				noteState(c, fasthttp.StateClosed)
			}()
		}
		ln.closeAll()
		ln.serving.Wait()
		if behind > staleAfter/2 {
			t.Errorf("after %v, a new client waits %v behind connections that are idle", length, behind)
		}
	})
}

func TestAnsweredConnectionsThatAreInUseKeepTheirPlace(t *testing.T) {
	for name, c := range map[string]struct {
		proxies []netip.Prefix
		then    fasthttp.ConnState
	}{
		"has begun another request": {nil, fasthttp.StateActive},
		"is a proxy's":              {[]netip.Prefix{must.Get(client(1).Prefix(32))}, fasthttp.StateIdle},
	} {
		bubble.Test(t, func(t *testing.T) {
			ln, began := newListener(&pipes{from: client}, 1, c.proxies, func() {}), time.Now()
			first := must.Get(ln.Accept())
			noteState(first, fasthttp.StateIdle)
			noteState(first, c.then)
			if must.Get(ln.Accept()); time.Since(began) < staleAfter {
				t.Errorf("a connection that %s was closed after %v", name, time.Since(began))
			}
		})
	}
}
