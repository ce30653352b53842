package main

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/api"
	"keelstone.example/treepollen/internal/intake"
)

// The servers that costbench runs as copies of itself.
const (
	bareChild  = "bare"
	aloneChild = "alone"
)

var loopback = []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}

// runChild serves on addr, with the certificate in certDir if there is one.
func runChild(ctx context.Context, kind, addr, certDir string, epoch time.Time) error {
	ln, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	var config *tls.Config
	if certDir != "" {
		certificate, err := tls.LoadX509KeyPair(filepath.Join(certDir, certFile), filepath.Join(certDir, keyFile))
		if err != nil {
			return err
		}
		config = &tls.Config{Certificates: []tls.Certificate{certificate}}
	}
	if kind == bareChild {
		return serveBare(ctx, ln, config)
	}
	backend, err := newMemoryBackend(newWorld(epoch))
	if err != nil {
		return err
	}
	return intake.Serve(ctx, ln, intake.Config{Backend: backend, TrustedProxies: loopback, TLS: config})
}

// serveBare is the yardstick: net/http reads the body and answers a constant.
func serveBare(ctx context.Context, ln net.Listener, config *tls.Config) error {
	if config != nil {
		ln = tls.NewListener(ln, config)
	}
	answer := []byte(bareAnswer)
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		_, _ = w.Write(answer)
	})}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	if err := server.Serve(ln); ctx.Err() == nil {
		return err
	}
	return nil
}

const bareAnswer = "ok\n"

// A memoryBackend settles every head at once, so that intake is all that costs.
type memoryBackend struct {
	world   *world
	logs    *head.Logs
	pollen  intake.Pollen
	settled sync.Map
}

func newMemoryBackend(w *world) (*memoryBackend, error) {
	logs, err := head.NewLogs(w.configs("http://127.0.0.1"))
	if err != nil {
		return nil, err
	}
	b := &memoryBackend{world: w, logs: logs}
	for _, log := range w.all() {
		h, err := logs.Open(log.Sign(finalSize).Note)
		if err != nil {
			return nil, err
		}
		b.pollen.Grains = append(b.pollen.Grains, intake.Grain{Head: h, Note: h.Bytes()})
	}
	return b, nil
}

func (b *memoryBackend) Ready() bool            { return true }
func (b *memoryBackend) Logs() *head.Logs       { return b.logs }
func (b *memoryBackend) Backlog(int)            {}
func (b *memoryBackend) Visit(netip.Addr, int)  {}
func (b *memoryBackend) Pollen() *intake.Pollen { return &b.pollen }

func (b *memoryBackend) Settled(h head.Head) bool {
	_, ok := b.settled.Load(h.ID())
	return ok
}

func (b *memoryBackend) Admit(_ context.Context, _ netip.Addr, fresh []head.Head, _ int) []intake.Outcome {
	outcomes := make([]intake.Outcome, len(fresh))
	for i, h := range fresh {
		if h.Size() < finalSize { // the others are handed in only once
			b.settled.Store(h.ID(), true)
		}
		outcomes[i].Status = api.Durable
	}
	return outcomes
}

func (b *memoryBackend) Prove(id head.LogID, from, to head.Tree) (head.Proof, bool) {
	for i, log := range b.logs.All() {
		if log.ID() == id {
			return b.world.all()[i].Proof(from.N, to.N), true
		}
	}
	return nil, false
}
