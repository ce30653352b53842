package peer_test

import (
	"net"
	"sync/atomic"
	"testing"

	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/must"
)

// gauged knows the most connections that it had open at once, and the most bytes read from one.
type gauged struct {
	net.Listener
	open, mostOpen, mostRead atomic.Int64
}

type gaugedConn struct {
	net.Conn
	of     *gauged
	read   int64
	closed atomic.Bool
}

func (g *gauged) Accept() (net.Conn, error) {
	conn, err := g.Listener.Accept()
	if err != nil {
		return nil, err
	}
	g.mostOpen.Store(max(g.mostOpen.Load(), g.open.Add(1)))
	return &gaugedConn{Conn: conn, of: g}, nil
}

func (c *gaugedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.read += int64(n); c.read > c.of.mostRead.Load() {
		c.of.mostRead.Store(c.read)
	}
	return n, err
}

func (c *gaugedConn) Close() error {
	if !c.closed.Swap(true) {
		c.of.open.Add(-1)
	}
	return c.Conn.Close()
}

func TestUnfinishedHandshakesAreBoundedAndShutNoPeerOut(t *testing.T) {
	n := newTrio(t)
	port := &gauged{Listener: n.listeners["b"]}
	n.listeners["b"] = port
	n.serve("b", hosttest.Key("b"))
	flooder := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	begin := func(hello []byte) net.Conn {
		conn := must.Get(flooder.Dial("tcp", port.Addr().String()))
		t.Cleanup(func() { _ = conn.Close() })
		_, _ = conn.Write(hello) // The server may have hung up.
		return conn
	}
	// Three records of 16 KiB begin a hello of 65,000 bytes.
	var long []byte
	for range 3 {
		long = append(append(long, 22, 3, 1, 0x40, 0, 1, 0, 0xfd, 0xe8), make([]byte, 0x4000-4)...)
	}
	if _, _ = begin(long).Read(make([]byte, 1)); port.mostRead.Load() >= int64(len(long)) {
		t.Errorf("the server read %d bytes of a stranger", port.mostRead.Load())
	}
	for range 900 {
		begin([]byte{22})
	}
	if got, err := echo.Call(t.Context(), n.caller("a"), "b", "x"); err != nil || port.mostOpen.Load() > 520 {
		t.Errorf("a peer got %q, %v, and %d connections were open", got, err, port.mostOpen.Load())
	}
}
