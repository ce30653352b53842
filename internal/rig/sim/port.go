package sim

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/sync/semaphore"

	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/shared/api"
)

// These are as in package load, whose clients come through a front proxy.
const (
	proxyConnections = 512
	proxyQueueing    = 100 * time.Millisecond
)

// The first header that fasthttp writes starts a goroutine that never ends. It must not be a simulation's.
var _ = new(fasthttp.ResponseHeader).Header()

// A Port is a relay's intake, on connections without a kernel. So it has no porch, and cannot tell that a client has left.
type Port struct {
	cpu     *CPU
	arrived chan *conn
	closed  chan struct{}
	close   func()
	// pools has one for each route, so that tickets do not take the turns of hand-ins.
	pools map[string]pool
}

// A pool bounds the proxy's requests to a relay.
type pool struct {
	// A slow core must take no longer over its unread requests than a real one would, so it has fewer.
	open, unread *semaphore.Weighted
}

// Listen serves a running relay's clients until the test ends.
func (n *Network) Listen(name string, cpu *CPU) *Port {
	p := &Port{cpu: cpu, arrived: make(chan *conn, 4*proxyConnections), closed: make(chan struct{}), pools: map[string]pool{}}
	for _, route := range []string{api.PollinatePath, api.CollectPath} {
		p.pools[route] = pool{semaphore.NewWeighted(proxyConnections), semaphore.NewWeighted(int64(proxyConnections / cpu.Slowdown()))}
	}
	p.close = sync.OnceFunc(func() { close(p.closed) })
	node := n.Node(name)
	var serving sync.WaitGroup
	n.t.Cleanup(serving.Wait)
	serving.Go(func() {
		config := intake.Config{Backend: node.Relay, Other: node.handler, Cores: 1, Metrics: node.Env.Metrics}
		if err := intake.Serve(n.t.Context(), p, config); err != nil {
			n.t.Error(err)
		}
	})
	return p
}

// Accept implements net.Listener.
func (p *Port) Accept() (net.Conn, error) {
	select {
	case c := <-p.arrived:
		return c, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (p *Port) Close() error {
	p.close()
	return nil
}

// Addr implements net.Listener.
func (*Port) Addr() net.Addr { return &net.TCPAddr{} }

// Post sends a request through the proxy. The status is zero if no answer comes in time.
func (p *Port) Post(client netip.Addr, target string, body []byte, patience time.Duration) (status int, answer []byte) {
	c := p.dial(client, target, body)
	pool := p.pools[c.route]
	queueing, cancel := context.WithTimeout(context.Background(), proxyQueueing)
	defer cancel()
	if pool.open.Acquire(queueing, 1) != nil {
		return 0, nil
	}
	if pool.unread.Acquire(queueing, 1) != nil {
		pool.open.Release(1)
		return 0, nil
	}
	c.onRead, c.onClose = sync.OnceFunc(func() { pool.unread.Release(1) }), func() { pool.open.Release(1) }
	return p.await(c, patience)
}

// PostDirectly is Post for a client that does not queue at the proxy.
func (p *Port) PostDirectly(client netip.Addr, target string, body []byte, patience time.Duration) (status int, answer []byte) {
	return p.await(p.dial(client, target, body), patience)
}

func (p *Port) dial(client netip.Addr, target string, body []byte) *conn {
	route, _, _ := strings.Cut(target, "?")
	request := fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: relay\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s", target, len(body), body)
	return &conn{cpu: p.cpu, client: client, route: route, request: bytes.NewReader(request), done: make(chan struct{}), onRead: func() {}, onClose: func() {}}
}

func (p *Port) await(c *conn, patience time.Duration) (status int, answer []byte) {
	p.arrived <- c
	select {
	case <-c.done:
	case <-time.After(patience):
		return 0, nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	response, err := http.ReadResponse(bufio.NewReaderSize(&c.answer, 256), nil)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	if answer, err = io.ReadAll(response.Body); err != nil {
		return 0, nil
	}
	return response.StatusCode, answer
}

// A conn is the relay's end of a connection that carries one request.
type conn struct {
	cpu             *CPU
	client          netip.Addr
	route           string
	request         *bytes.Reader
	onRead, onClose func()
	closing         sync.Once
	done            chan struct{}

	mu     sync.Mutex
	answer bytes.Buffer
}

func (c *conn) Read(p []byte) (int, error) {
	if size := c.request.Len(); size == int(c.request.Size()) {
		c.cpu.do(Item{HTTPRequest, c.route}, size)
		c.onRead()
	}
	return c.request.Read(p)
}

func (c *conn) Write(p []byte) (int, error) {
	c.cpu.do(Item{HTTPAnswer, c.route}, len(p))
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.answer.Write(p)
}

func (c *conn) Close() error {
	c.closing.Do(func() {
		c.onRead()
		c.onClose()
		close(c.done)
	})
	return nil
}

func (c *conn) RemoteAddr() net.Addr           { return net.TCPAddrFromAddrPort(netip.AddrPortFrom(c.client, 1)) }
func (*conn) LocalAddr() net.Addr              { return &net.TCPAddr{} }
func (*conn) SetDeadline(time.Time) error      { return nil }
func (*conn) SetReadDeadline(time.Time) error  { return nil }
func (*conn) SetWriteDeadline(time.Time) error { return nil }
