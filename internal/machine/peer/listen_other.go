//go:build !linux

package peer

import "syscall"

func deferAccept(string, string, syscall.RawConn) error { return nil }
