package load

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http/httputil"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

const maxAnswer = 1 << 20

// A conn is an HTTP/1.1 client connection that does only what a hand-in needs: one write, usually
// one read, and no goroutines. net/http would cost the driver more than the relay it is measuring.
type conn struct {
	net.Conn
	reader *bufio.Reader
	socket net.Conn
}

// readers hold a usual answer whole.
var readers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, 32<<10) }}

func newConn(socket net.Conn, secure *tls.Config, bytes *atomic.Int64) *conn {
	c := &conn{Conn: counted{socket, bytes}, reader: readers.Get().(*bufio.Reader), socket: socket}
	if secure != nil {
		c.Conn = tls.Client(c.Conn, secure)
	}
	c.reader.Reset(c.Conn)
	return c
}

// dialAny makes a connection that ends with a reset, which leaves no port in TIME_WAIT.
// One driver stands for millions of machines, and has the ports of one.
func dialAny(address string, deadline time.Time) (net.Conn, error) {
	socket, err := (&net.Dialer{Deadline: deadline, KeepAlive: -1}).Dial("tcp", address)
	if tcp, ok := socket.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0)
	}
	return socket, err
}

func (c *conn) discard() {
	_ = c.socket.Close()
	readers.Put(c.reader)
}

type counted struct {
	net.Conn
	bytes *atomic.Int64
}

func (c counted) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.bytes.Add(int64(n))
	return n, err
}

func (c counted) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.bytes.Add(int64(n))
	return n, err
}

// A response is valid until its body's buffer is used again.
type response struct {
	status     int
	retryAfter bool
	closing    bool
	body       []byte
}

// ask sends a request and waits for the first byte of its answer. It returns c if that came or is
// only late, and closes it otherwise.
func (c *conn) ask(request []byte, deadline time.Time) (*conn, error) {
	_ = c.SetDeadline(deadline) // on a broken connection the write fails too
	_, err := c.Write(request)
	if err == nil {
		if _, err = c.reader.Peek(1); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			return c, err
		}
	}
	_ = c.Close()
	return nil, err
}

func readResponse(reader *bufio.Reader, r *response) error {
	*r = response{body: r.body[:0]}
	line, err := reader.ReadSlice('\n')
	if err != nil {
		return err
	}
	const statusAt = len("HTTP/1.1 ")
	if len(line) < statusAt+3 {
		return fmt.Errorf("bad status line %q", line)
	}
	if r.status, err = strconv.Atoi(string(line[statusAt : statusAt+3])); err != nil {
		return fmt.Errorf("bad status line %q", line)
	}
	length, err := readHeaders(reader, r)
	if err != nil {
		return err
	}
	if length < 0 {
		return readChunks(reader, r)
	}
	r.body = append(r.body, make([]byte, length)...)
	_, err = io.ReadFull(reader, r.body)
	return err
}

// readHeaders returns the length of the body, or -1 if it is chunked.
func readHeaders(reader *bufio.Reader, r *response) (length int, err error) {
	for {
		line, err := reader.ReadSlice('\n')
		if err != nil {
			return 0, err
		}
		name, value, found := bytes.Cut(line, []byte(":"))
		if !found {
			return length, nil
		}
		value = bytes.TrimSpace(value)
		switch {
		case bytes.EqualFold(name, []byte("Content-Length")):
			if length, err = strconv.Atoi(string(value)); err != nil || length < 0 || length > maxAnswer {
				return 0, fmt.Errorf("bad Content-Length %q", value)
			}
		case bytes.EqualFold(name, []byte("Transfer-Encoding")):
			length = -1
		case bytes.EqualFold(name, []byte("Retry-After")):
			r.retryAfter = true
		case bytes.EqualFold(name, []byte("Connection")):
			r.closing = bytes.EqualFold(value, []byte("close"))
		}
	}
}

func readChunks(reader *bufio.Reader, r *response) (err error) {
	r.closing = true // cheaper than reading trailers, and rare
	r.body, err = io.ReadAll(io.LimitReader(httputil.NewChunkedReader(reader), maxAnswer+1))
	if err == nil && len(r.body) > maxAnswer {
		return errors.New("the answer is too long")
	}
	return err
}
