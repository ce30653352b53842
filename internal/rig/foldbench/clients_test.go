package foldbench

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/internal/api"
)

// clients hand heads to intake over in-memory connections. It is their listener.
type clients struct {
	accept  chan net.Conn
	closing sync.Once
	dialled atomic.Uint32

	durable, refused, retry atomic.Int64
}

func (c *clients) Accept() (net.Conn, error) {
	if conn, ok := <-c.accept; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (c *clients) Close() error {
	c.closing.Do(func() { close(c.accept) })
	return nil
}

func (c *clients) Addr() net.Addr { return &net.TCPAddr{} }

type addressed struct {
	net.Conn
	from net.Addr
}

func (a addressed) RemoteAddr() net.Addr { return a.from }

// A pipe has no deadlines here. Their timers would keep every closed pipe in memory, since
// the clock stands still during a flood.
func (addressed) SetDeadline(time.Time) error      { return nil }
func (addressed) SetReadDeadline(time.Time) error  { return nil }
func (addressed) SetWriteDeadline(time.Time) error { return nil }

// requestOf makes a hand-in.
func requestOf(notes [][]byte) []byte {
	body := bytes.Join(notes, []byte("\n"))
	return append(fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: relay\r\nContent-Length: %d\r\n\r\n", api.PollinatePath, len(body)), body...)
}

// handIn has a new client send a request some times, and counts the answers.
func (c *clients) handIn(request []byte, times int) {
	near, far := net.Pipe()
	defer near.Close()
	n := c.dialled.Add(1)
	c.accept <- addressed{far, &net.TCPAddr{IP: net.IPv4(10, byte(n>>16), byte(n>>8), byte(n))}}
	reader := bufio.NewReader(near)
	var answer bytes.Buffer
	for range times {
		if _, err := near.Write(request); err != nil {
			panic(err)
		}
		response, err := http.ReadResponse(reader, nil)
		if err != nil {
			panic(err)
		}
		answer.Reset()
		_, _ = io.Copy(&answer, response.Body) // A short answer shows in the counts.
		_ = response.Body.Close()
		c.durable.Add(int64(bytes.Count(answer.Bytes(), []byte(`durable"`))))
		if response.StatusCode != http.StatusOK {
			c.refused.Add(int64(bytes.Count(answer.Bytes(), []byte(api.HeadRate))))
			c.retry.Add(int64(bytes.Count(answer.Bytes(), []byte(`retry"`))))
		}
	}
}
