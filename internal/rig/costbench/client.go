package main

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"time"

	"github.com/valyala/fasthttp"
)

// A client is one connection of a front proxy. It does without http.Client,
// whose goroutines cost more than the server that is being measured.
type client struct {
	addr string
	// visitors is how many addresses the hand-ins come from.
	visitors int
	from     netip.Addr // the connection's own address, if it matters
	roams    bool       // each connection comes from another address
	once     bool       // each request has a connection of its own
	tls      *tls.Config
	conn     net.Conn
	reader   *bufio.Reader
	request  []byte
	response fasthttp.Response
}

func newClient(addr string) *client {
	return &client{addr: addr, visitors: 1 << 24, reader: bufio.NewReaderSize(nil, 8<<10)}
}

func (c *client) connect() error {
	dialer := net.Dialer{Timeout: 10 * time.Second}
	if n := rand.Uint32(); c.roams {
		c.from = netip.AddrFrom4([4]byte{127, 1 + byte(n)%250, byte(n >> 8), 1 + byte(n>>16)%250})
	}
	if c.from.IsValid() {
		dialer.LocalAddr = &net.TCPAddr{IP: c.from.AsSlice()}
	}
	conn, err := dialer.Dial("tcp", c.addr)
	if err != nil {
		return err
	}
	// Without TIME_WAIT, a row of short connections cannot run out of ports.
	if err := conn.(*net.TCPConn).SetLinger(0); err != nil {
		return err
	}
	c.conn = conn
	if c.tls != nil {
		c.conn = tls.Client(conn, c.tls)
	}
	c.reader.Reset(c.conn)
	return nil
}

func (c *client) close() {
	if c.conn != nil {
		_ = c.conn.Close()
		c.conn = nil
	}
}

// post sends a hand-in for a random visitor. The answer is valid until the next call.
func (c *client) post(path string, body []byte) (status int, answer []byte, err error) {
	if c.conn == nil {
		if err := c.connect(); err != nil {
			return 0, nil, err
		}
	}
	visitor, closing := rand.N(c.visitors), ""
	if c.once {
		closing = "Connection: close\r\n"
	}
	c.request = fmt.Appendf(c.request[:0],
		"POST %s HTTP/1.1\r\nHost: relay\r\n%sX-Forwarded-For: 10.%d.%d.%d\r\nContent-Length: %d\r\n\r\n%s",
		path, closing, byte(visitor>>16), byte(visitor>>8), byte(visitor), len(body), body)
	if err := c.conn.SetDeadline(time.Now().Add(30 * time.Second)); err != nil {
		return 0, nil, err
	}
	if _, err := c.conn.Write(c.request); err != nil {
		return 0, nil, err
	}
	if err := c.response.Read(c.reader); err != nil {
		return 0, nil, err
	}
	if c.response.ConnectionClose() {
		c.close()
	}
	return c.response.StatusCode(), c.response.Body(), nil
}
