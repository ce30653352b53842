package peer

import (
	"syscall"
	"time"
)

// deferAccept lets a node sleep until a caller's first bytes are there.
func deferAccept(_, _ string, conn syscall.RawConn) error {
	return conn.Control(func(fd uintptr) {
		_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_DEFER_ACCEPT, int(handshakeLimit/time.Second))
	})
}
