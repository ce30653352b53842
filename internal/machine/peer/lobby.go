package peer

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"

	"keelstone.example/treepollen/internal/machine/visitor"
)

const (
	// maxStrangers callers may be in their handshake at once, and take one in descriptorShare of the open files.
	maxStrangers    = 512
	descriptorShare = 16
	// maxHandshakeBytes is many times what a node sends. TLS alone would buffer over 256 KiB.
	maxHandshakeBytes = 16 << 10
)

// lobby bounds the connections whose callers have yet to prove who they are. When it is full,
// the oldest of the address with the most gives way, so a flood pushes out only its own.
type lobby struct {
	room int

	mu      sync.Mutex
	waiting []*stranger // The oldest first.
	counts  map[visitor.ID]int
}

// stranger is a connection that may send only so much until it is let in.
type stranger struct {
	net.Conn
	from visitor.ID
	// read and admitted belong to the connection's reader.
	read     int
	admitted bool
}

func (s *stranger) Read(p []byte) (int, error) {
	if !s.admitted && s.read > maxHandshakeBytes {
		return 0, errors.New("the handshake is too long")
	}
	n, err := s.Conn.Read(p)
	s.read += n
	return n, err
}

func newLobby() *lobby {
	l := &lobby{room: maxStrangers, counts: map[visitor.ID]int{}}
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) == nil && files.Cur < maxStrangers*descriptorShare {
		l.room = max(1, int(files.Cur/descriptorShare))
	}
	return l
}

func (l *lobby) enter(conn net.Conn) *stranger {
	address, _ := netip.ParseAddrPort(conn.RemoteAddr().String()) // Others than TCP count as one.
	s := &stranger{Conn: conn, from: visitor.Of(address.Addr())}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = append(l.waiting, s)
	if l.counts[s.from]++; len(l.waiting) > l.room {
		evicted := slices.MaxFunc(l.waiting, func(a, b *stranger) int { return l.counts[a.from] - l.counts[b.from] })
		l.remove(evicted)
		_ = evicted.Close()
	}
	return s
}

// leave ends a handshake, for better or worse.
func (l *lobby) leave(s *stranger) {
	s.admitted = true
	l.mu.Lock()
	defer l.mu.Unlock()
	l.remove(s)
}

func (l *lobby) remove(s *stranger) {
	if at := slices.Index(l.waiting, s); at >= 0 {
		l.waiting = slices.Delete(l.waiting, at, at+1)
		if l.counts[s.from]--; l.counts[s.from] == 0 {
			delete(l.counts, s.from)
		}
	}
}
