package intake

import (
	"time"

	"golang.org/x/sys/unix"
)

// cork holds back the end of what is written until the stream is closed, so that one packet carries both.
func cork(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_CORK, 1) }

func stateOf(fd uintptr) socketState {
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return socketState{}
	}
	return socketState{
		ended: info.State != unix.BPF_TCP_ESTABLISHED, reset: info.State == unix.BPF_TCP_CLOSE,
		roundTrip: time.Duration(info.Rtt) * time.Microsecond,
	}
}
