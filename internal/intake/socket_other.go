//go:build !linux || race

package intake

import (
	"errors"
	"io"
	"syscall"
)

// These calls serve other systems, and the race detector, which orders events by them.

// receive reads what a socket holds.
func receive(fd uintptr, p []byte) (int, error) {
	n, err := syscall.Read(int(fd), p)
	switch {
	case errors.Is(err, syscall.EAGAIN):
		return 0, errWouldWait
	case err != nil:
		return 0, err
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

// transmit writes as much as a socket takes at once. An error is left for the write of the rest to find.
func transmit(fd uintptr, p []byte) int {
	n, _ := syscall.Write(int(fd), p)
	return max(n, 0)
}
