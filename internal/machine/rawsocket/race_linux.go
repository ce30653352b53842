//go:build race

package rawsocket

import "syscall"

// The race detector learns that a write comes before its read only from package syscall.

func (fd FD) beforeSend()   { _, _ = syscall.Write(-1, nil) }
func (fd FD) afterReceive() { _, _ = syscall.Read(int(fd), nil) }
