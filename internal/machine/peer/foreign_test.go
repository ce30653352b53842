package peer_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"log/slog"
	"math/big"
	"slices"
	"strings"
	"sync"
	"testing"

	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
)

// formerRelease configures either end as a node of treepollen/2 does.
func formerRelease(name string, key ed25519.PrivateKey) *tls.Config {
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	der := must.Get(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	return &tls.Config{
		MinVersion: tls.VersionTLS13, NextProtos: []string{"treepollen/2", "treepollen/1"}, ServerName: name,
		Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}},
		ClientAuth:   tls.RequireAnyClientCert, InsecureSkipVerify: true, //nolint:gosec // The other end is under test.
	}
}

func TestAPeerOfTheFormerProtocolIsNamedInBothDirections(t *testing.T) {
	n := newTrio(t)
	var log bytes.Buffer
	a := must.Get(peer.NewTLS(peer.TLSConfig{
		Self: "a", Key: hosttest.Key("a"), Directory: n.live, Bans: &peer.Bans{}, Log: slog.New(slog.NewTextHandler(&log, nil)),
	}))
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { _ = a.Serve(t.Context(), n.listeners["a"], &peer.Mux{}) })
	running.Go(func() {
		if conn, err := n.listeners["b"].Accept(); err == nil {
			_, _ = io.Copy(io.Discard, tls.Server(conn, formerRelease("b", hosttest.Key("b"))))
			conn.Close()
		}
	})
	callAs := func(key ed25519.PrivateKey) {
		conn := must.Get(tls.Dial("tcp", n.listeners["a"].Addr().String(), formerRelease("c", key)))
		defer conn.Close()
		_, _ = io.Copy(io.Discard, conn)
	}

	if callAs(hosttest.Key("stranger")); len(peer.Foreign(a)) > 0 {
		t.Error("a stranger got a peer named")
	}
	callAs(hosttest.Key("c"))
	callAs(hosttest.Key("c"))
	if _, err := echo.Call(t.Context(), a, "b", "hello"); !errors.Is(err, peer.ErrOtherProtocol) {
		t.Errorf("calling it: %v", err)
	}
	if got := peer.Foreign(a); !slices.Equal(got, []string{"b", "c"}) || strings.Count(log.String(), "another protocol") != 2 {
		t.Errorf("named %v, and logged:\n%s", got, &log)
	}
	if _, err := echo.Call(t.Context(), n.caller("c"), "a", "upgraded"); !errors.Is(err, peer.ErrRefused) || !slices.Equal(peer.Foreign(a), []string{"b"}) {
		t.Errorf("after an upgrade: %v, named %v", err, peer.Foreign(a))
	}
}

func TestARemovedNodeCanTellThatItIsTurnedAway(t *testing.T) {
	n := newTrio(t)
	n.serve("b", hosttest.Key("b"))
	if _, err := echo.Call(t.Context(), n.caller("removed"), "b", "hello"); !errors.Is(err, peer.ErrTurnedAway) {
		t.Error(err)
	}
	n.listeners["c"].Close()
	if _, err := echo.Call(t.Context(), n.caller("a"), "c", "hello"); err == nil || errors.Is(err, peer.ErrTurnedAway) {
		t.Errorf("a closed port: %v", err)
	}
}
