package peer

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"math/big"
	mathrand "math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	handshakeLimit = 4 * time.Second
	silenceLimit   = 10 * time.Second
	idleLimit      = 2 * time.Minute
	briefIdleLimit = 500 * time.Millisecond
	briefIdleDials = 4
	oldKeyGrace    = 30 * time.Second
)

// TLSConfig says who a node is and whom it may talk to.
type TLSConfig struct {
	Self string
	Key  ed25519.PrivateKey
	// OldKey, if set, is the key that Key has replaced.
	OldKey    ed25519.PrivateKey
	Directory *directory.Live
	Bans      *Bans
	// DialFrom, if set, is the source address of outgoing connections.
	DialFrom netip.Addr
	Log      *slog.Logger
}

// TLS is the real Network: TLS 1.3 with both ends pinned to the directory's keys.
type TLS struct {
	// Peers is told of all that comes over the connections that this node has opened.
	Peers Table

	config                      TLSConfig
	certificate, oldCertificate tls.Certificate
	senders                     crew

	mu      sync.Mutex
	routes  map[lane]*route
	callers map[lane]*caller
	// foreign says when each peer last spoke another protocol.
	foreign  map[string]time.Time
	expiries map[string]time.Time
}

// NewTLS makes a node's Network. It connects to a peer at the first call.
func NewTLS(config TLSConfig) (*TLS, error) {
	t := &TLS{config: config, senders: crew{inTurn: true}, routes: map[lane]*route{}, callers: map[lane]*caller{}, foreign: map[string]time.Time{}, expiries: map[string]time.Time{}}
	var err error
	if t.certificate, err = certify(config.Key); err == nil && config.OldKey != nil {
		t.oldCertificate, err = certify(config.OldKey)
	}
	if err != nil {
		return nil, fmt.Errorf("making the node's certificate: %w", err)
	}
	return t, nil
}

func certify(key ed25519.PrivateKey) (tls.Certificate, error) {
	// Only the key matters: no peer looks at names or dates.
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, err
}

// Each end of a handshake says which key it expects of the other, since either may have missed an edition.
// A caller does so by a further ALPN name, and a server by the name of a certificate authority.

// expecting names a key in a form that fits both.
func expecting(key ed25519.PublicKey) string {
	name, _ := asn1.Marshal(pkix.Name{CommonName: hex.EncodeToString(key)}.ToRDNSequence()) // It never fails.
	return string(name)
}

// certificateToShow has the old key while that is listed, unless the peer expects the new one.
func (t *TLS) certificateToShow(expected []string) tls.Certificate {
	if slices.Contains(expected, expecting(ed25519.PublicKey(t.config.Key[ed25519.SeedSize:]))) {
		return t.certificate
	}
	if self, _ := t.config.Directory.Get().Node(t.config.Self); t.config.OldKey != nil && self.HasKey(t.config.OldKey.Public()) {
		return t.oldCertificate
	}
	return t.certificate
}

// welcome returns the directory's entry for a peer that may be talked to now.
func (t *TLS) welcome(name string) (directory.Node, error) {
	node, ok := t.config.Directory.Get().Node(name)
	if !ok {
		return node, fmt.Errorf("%q is not in the directory", name)
	}
	if t.config.Bans.Banned(name) {
		return node, ErrBanned
	}
	return node, nil
}

// stillWelcome fails once a connected peer is banned, removed or has lost a key that it may have shown.
func (t *TLS) stillWelcome(connected directory.Node) error {
	node, err := t.welcome(connected.Name)
	if err == nil && (!node.HasKey(connected.Key) || connected.OldKey != nil && !node.HasKey(connected.OldKey) && t.hasExpired(connected.OldKey)) {
		return errors.New("the peer's key has changed")
	}
	return err
}

// hasExpired gives the open connections of each old key a random last while. One
// edition may drop every old key, and all connections would otherwise end at once.
func (t *TLS) hasExpired(oldKey ed25519.PublicKey) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.expiries[string(oldKey)].IsZero() {
		t.expiries[string(oldKey)] = time.Now().Add(mathrand.N(oldKeyGrace))
	}
	return !time.Now().Before(t.expiries[string(oldKey)])
}

func (t *TLS) callerConfig(node directory.Node, via lane) *tls.Config {
	config := t.pinnedTo(node)
	if via.quick {
		config.NextProtos = append(config.NextProtos, quickName)
	}
	config.NextProtos = append(config.NextProtos, expecting(node.Key))
	config.GetClientCertificate = func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
		certificate := t.certificateToShow([]string{string(slices.Concat(request.AcceptableCAs...))})
		return &certificate, nil
	}
	return config
}

func (t *TLS) serverConfig(node directory.Node, offered []string) *tls.Config {
	config := t.pinnedTo(node)
	config.Certificates = []tls.Certificate{t.certificateToShow(offered)}
	if slices.Contains(offered, protocol) { // Another release would show no certificate, and so not prove itself foreign.
		name := []byte(expecting(node.Key))
		config.ClientCAs = x509.NewCertPool()
		config.ClientCAs.AddCert(&x509.Certificate{Raw: name, RawSubject: name})
	}
	return config
}

// pinnedTo configures either end of a connection with node. The server name is
// the caller's, so that a server can turn a stranger away before any signature.
func (t *TLS) pinnedTo(node directory.Node) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		// The cheapest in Go, and not the hybrid: handshakes are much of an idle node's work, and no head is secret for long.
		CurvePreferences:       []tls.CurveID{tls.CurveP256},
		NextProtos:             []string{protocol, commonName},
		ServerName:             t.config.Self,
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		// Each record is a system call, and half a frame is of no use.
		DynamicRecordSizingDisabled: true,
		InsecureSkipVerify:          true, //nolint:gosec // VerifyConnection pins the key.
		VerifyConnection: func(state tls.ConnectionState) error {
			if !node.HasKey(state.PeerCertificates[0].PublicKey) {
				return fmt.Errorf("the peer does not have the key of %s", node.Name)
			}
			return nil
		},
	}
}
