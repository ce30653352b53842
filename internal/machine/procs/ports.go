package procs

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"time"
)

// reservation outlasts the start of a network, and the restarts in a test.
const reservation = 10 * time.Minute

// FreePorts returns the first of count consecutive loopback ports that are
// free now, and that no other caller gets for a while, in any process. They lie
// below the range of outgoing connections, so a node that restarts does not find
// its port taken by one.
func FreePorts(count int) (int, error) {
	const lowest, highest = 10000, 32768
	for try := 0; try < 100 && count < highest-lowest; try++ {
		if first := lowest + rand.IntN(highest-lowest-count); reserve(first, count) {
			return first, nil
		}
	}
	return 0, fmt.Errorf("found no %d free ports in a row between %d and %d", count, lowest, highest)
}

// reserve locks each TCP port by holding the UDP port of the same number.
func reserve(first, count int) bool {
	var locks []net.PacketConn
	release := func() {
		for _, lock := range locks {
			lock.Close()
		}
	}
	for port := first; port < first+count; port++ {
		addr := "127.0.0.1:" + strconv.Itoa(port)
		lock, err := net.ListenPacket("udp", addr)
		if err == nil {
			locks = append(locks, lock)
		}
		if err != nil || !CanListen(addr) {
			release()
			return false
		}
	}
	time.AfterFunc(reservation, release)
	return true
}

// CanListen reports whether a TCP address is free now.
func CanListen(addr string) bool {
	listener, err := net.Listen("tcp", addr)
	return err == nil && listener.Close() == nil
}
