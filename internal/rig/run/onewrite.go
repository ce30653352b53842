package run

import (
	"net"
	"net/http"
	"sync"
	"time"
)

const sendLimit = time.Minute

// A oneWriteListener's connections send each answer whole. Package http writes a
// tile in pieces, and each costs the rig a packet and the auditor a wake-up.
type oneWriteListener struct{ net.Listener }

type oneWriteConn struct {
	net.Conn
	mu     sync.Mutex
	answer []byte
}

func (l oneWriteListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &oneWriteConn{Conn: conn}, nil
}

// sendWhenIdle is the server's ConnState.
func sendWhenIdle(conn net.Conn, state http.ConnState) {
	if state == http.StateIdle {
		conn.(*oneWriteConn).send()
	}
}

func (c *oneWriteConn) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.answer = append(c.answer, p...)
	return len(p), nil
}

func (c *oneWriteConn) send() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.answer) == 0 {
		return
	}
	_ = c.SetWriteDeadline(time.Now().Add(sendLimit))
	if _, err := c.Conn.Write(c.answer); err != nil {
		_ = c.Conn.Close()
	}
	c.answer = c.answer[:0]
}

func (c *oneWriteConn) Close() error {
	c.send()
	return c.Conn.Close()
}
