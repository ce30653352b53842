// Package gate partitions a network without privileges.
//
// A gate stands before one node's peer port and knows each caller by the server name in its TLS
// hello. Like a cut cable it refuses nothing and closes nothing: a blocked caller's bytes, and the
// answers to it, just stop moving until the cut heals. On a slow link they take turns.
package gate

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"maps"
	"net"
	"slices"
	"sync"
	"time"
)

// A Gate passes connections on to a node. The zero value blocks nobody.
type Gate struct {
	mu      sync.Mutex
	blocked []string
	changed chan struct{}
	kbits   map[string]int
	busy    map[lane]time.Time // until when a slow link has other bytes to carry
}

// A lane is one direction of all connections of a caller.
type lane struct {
	caller  string
	inbound bool
}

// Slow replaces the callers whose links are slow, and the kilobits that each carries in a second.
func (g *Gate) Slow(kbits map[string]int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !maps.Equal(g.kbits, kbits) {
		g.kbits, g.busy = kbits, map[lane]time.Time{}
	}
}

// carry returns how long some more bytes take to cross a lane.
func (g *Gate) carry(l lane, size int) time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	kbits := g.kbits[l.caller]
	if kbits == 0 {
		return 0
	}
	takes := max(0, time.Until(g.busy[l])) + time.Duration(8*size)*time.Millisecond/time.Duration(kbits)
	g.busy[l] = time.Now().Add(takes)
	return takes
}

// Block replaces the list of callers that are cut off.
func (g *Gate) Block(callers []string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.blocked = callers
	if g.changed != nil {
		close(g.changed)
		g.changed = nil
	}
}

// await returns once the caller is not blocked.
func (g *Gate) await(ctx context.Context, caller string) error {
	for {
		g.mu.Lock()
		if !slices.Contains(g.blocked, caller) {
			g.mu.Unlock()
			return nil
		}
		if g.changed == nil {
			g.changed = make(chan struct{})
		}
		changed := g.changed
		g.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Serve passes the listener's connections on to the address behind, until ctx ends.
func (g *Gate) Serve(ctx context.Context, ln net.Listener, behind string) {
	var conns sync.WaitGroup
	defer conns.Wait()
	context.AfterFunc(ctx, func() { _ = ln.Close() })
	for {
		conn, err := ln.Accept()
		if err != nil {
			return
		}
		conns.Go(func() { g.pass(ctx, conn, behind) })
	}
}

func (g *Gate) pass(ctx context.Context, outer net.Conn, behind string) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { _ = outer.Close() })
	caller, hello := readHello(ctx, outer)
	if g.await(ctx, caller) != nil {
		return
	}
	inner, err := new(net.Dialer).DialContext(ctx, "tcp", behind)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = inner.Close() })
	go func() {
		defer hangUp()
		g.pump(ctx, lane{caller, true}, inner, io.MultiReader(hello, outer))
	}()
	g.pump(ctx, lane{caller, false}, outer, inner)
}

// pump holds back the end of the stream too: news of a closed connection cannot cross a cut.
func (g *Gate) pump(ctx context.Context, l lane, to io.Writer, from io.Reader) {
	buf := make([]byte, 8<<10)
	for {
		n, readErr := from.Read(buf)
		time.Sleep(g.carry(l, n))
		if g.await(ctx, l.caller) != nil {
			return
		}
		if _, err := to.Write(buf[:n]); err != nil || readErr != nil {
			return
		}
	}
}

// readHello returns the server name in a TLS hello, and the bytes that it consumed to find it.
func readHello(ctx context.Context, conn net.Conn) (name string, consumed *bytes.Buffer) {
	tap := &tap{Conn: conn}
	config := &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		name = hello.ServerName
		return nil, errors.New("only looking")
	}}
	_ = tls.Server(tap, config).HandshakeContext(ctx)
	return name, &tap.seen
}

// tap remembers what is read from a connection, and lets nothing be written to it.
type tap struct {
	net.Conn
	seen bytes.Buffer
}

func (t *tap) Read(p []byte) (int, error) { return io.TeeReader(t.Conn, &t.seen).Read(p) }
func (t *tap) Write([]byte) (int, error)  { return 0, io.ErrClosedPipe }
