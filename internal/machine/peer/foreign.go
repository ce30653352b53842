package peer

import (
	"crypto/tls"
	"errors"
	"slices"
	"time"
)

const (
	// protocol is the ALPN name, and the version of the framing and of the methods.
	protocol = "treepollen/5"
	// commonName is an ALPN name that every release accepts. It is offered only to finish the handshake.
	// That proves who lacks the protocol, so no stranger can make a node believe that of its peers.
	commonName = "treepollen/1"
	// foreignTime is how long a peer counts as foreign after a handshake showed that.
	foreignTime = time.Minute
)

// ErrOtherProtocol is the error of a call to a peer that runs an incompatible release.
var ErrOtherProtocol = errors.New("the peer speaks another protocol than " + protocol)

// Foreign names the peers that lately spoke another protocol, as callers or when called.
func Foreign(net Network) []string {
	if knows, ok := net.(interface{ Foreign() []string }); ok {
		return knows.Foreign()
	}
	return nil
}

// Foreign serves the function of that name.
func (t *TLS) Foreign() (names []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for name, met := range t.foreign {
		if time.Since(met) < foreignTime {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func (t *TLS) checkProtocol(name string, conn *tls.Conn) error {
	spoken := conn.ConnectionState().NegotiatedProtocol
	t.mu.Lock()
	defer t.mu.Unlock()
	if spoken == protocol {
		if _, known := t.foreign[name]; known {
			t.foreign[name] = time.Time{} // The entry stays, so that no peer can fill the log.
		}
		return nil
	}
	if _, known := t.foreign[name]; !known {
		t.config.Log.Warn("a peer speaks another protocol, so the older of the two must be upgraded", "peer", name, "ours", protocol)
	}
	t.foreign[name] = time.Now()
	return ErrOtherProtocol
}
