package intake

import (
	"crypto/tls"
	"errors"
	"net"
)

// maxCiphertext is room for a client's handshake and one record of the largest size.
const maxCiphertext = 24 << 10

var errNoPlaintext = errors.New("the client sends too much TLS that holds no request")

// A secureListener is a TLS listener that bounds what a client sends between two pieces of its
// requests. Package tls would gather a message of 256 KiB on every connection.
type secureListener struct {
	net.Listener
	config *tls.Config
}

type secureConn struct {
	*tls.Conn
	below *meteredConn
}

type meteredConn struct {
	net.Conn
	left int
}

func (l secureListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	below := &meteredConn{Conn: socket, left: maxCiphertext}
	if connOf(socket).state().ended {
		below.left = 0 // It cannot finish a handshake, so none is begun.
	}
	return &secureConn{tls.Server(below, l.config), below}, nil
}

func (c *secureConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.below.left = maxCiphertext
	}
	return n, err
}

func (c *meteredConn) Read(p []byte) (int, error) {
	if c.left == 0 {
		return 0, errNoPlaintext
	}
	n, err := c.Conn.Read(p[:min(len(p), c.left)])
	c.left -= n
	return n, err
}
