package peer

import (
	"errors"
	"net"
	"syscall"

	"keelstone.example/treepollen/internal/machine/rawsocket"
)

// socket reads and writes without telling the scheduler. Package net would wake the runtime's monitor thread
// for each frame, and that would give the core to another thread whenever the peer had run first.
type socket struct {
	net.Conn
	raw     syscall.RawConn
	in, out transfer
	// unmonitored counts the bytes that raw calls have read in a row.
	unmonitored int
}

// transfer is one direction's call under way. TLS makes only one at a time.
type transfer struct {
	bytes []byte
	done  int
	err   error
	try   func(fd uintptr) (isOver bool)
}

func rawSocket(conn net.Conn) net.Conn {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return conn
	}
	s := &socket{Conn: conn, raw: raw}
	s.in.try, s.out.try = s.in.receive, s.out.send
	return s
}

// Read lets package net wake the monitor after many bytes, since only that can preempt the work that they bring.
func (s *socket) Read(p []byte) (int, error) {
	const manyBytes = 4 << 10
	if s.unmonitored >= manyBytes {
		s.unmonitored = 0
		return s.Conn.Read(p)
	}
	n, err := s.in.run(s.raw.Read, p)
	s.unmonitored += n
	return n, err
}

func (s *socket) Write(p []byte) (int, error) { return s.out.run(s.raw.Write, p) }

func (t *transfer) run(whenReady func(func(uintptr) bool) error, p []byte) (int, error) {
	t.bytes, t.done, t.err = p, 0, nil
	if err := whenReady(t.try); err != nil {
		t.err = err
	}
	t.bytes = nil
	return t.done, t.err
}

func (t *transfer) receive(fd uintptr) bool {
	t.done, t.err = rawsocket.FD(fd).Read(t.bytes)
	return t.isOver()
}

func (t *transfer) send(fd uintptr) bool {
	for t.err = nil; t.err == nil && t.done < len(t.bytes); {
		var n int
		n, t.err = rawsocket.FD(fd).Send(t.bytes[t.done:], false)
		t.done += n
	}
	return t.isOver()
}

func (t *transfer) isOver() bool { return !errors.Is(t.err, rawsocket.ErrWouldBlock) }
