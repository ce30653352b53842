//go:build !linux

package peer

import (
	"net"
	"syscall"
)

func deferAccept(string, string, syscall.RawConn) error { return nil }

func rawSocket(conn net.Conn) net.Conn { return conn }
