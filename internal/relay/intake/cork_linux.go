package intake

import "syscall"

// cork holds back the end of what is written until the stream is closed, so that one packet carries both.
func cork(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_CORK, 1) }
