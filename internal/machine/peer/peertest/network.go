// Package peertest is an in-memory network of peers with delays, pauses and
// partitions. It is meant to run under testing/synctest.
package peertest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
)

// timeout is how long a lost message keeps its caller waiting, as with peer.TLS.
const timeout = 10 * time.Second

var errDown = errors.New("peertest: the node is down")

// Network joins endpoints by name. The zero value is ready.
type Network struct {
	// Delay is how long a message takes each way. Set it before any call.
	Delay time.Duration
	// Tap, if set before any call, sees every request that is delivered.
	Tap func(from, to, method string, request []byte)
	// Work, if set before any call, is the time that a node takes to send or receive a frame.
	Work func(node, method string, bytes int)

	mu        sync.RWMutex
	endpoints map[string]*Endpoint
	cut       func(from, to string) bool
}

// Endpoint is one life of one node. It is that node's peer.Network.
type Endpoint struct {
	// Peers is told of all that comes back to this endpoint.
	Peers peer.Table

	network *Network
	name    string
	handler peer.Handler
	bans    *peer.Bans
	life    context.Context
	end     context.CancelFunc
	streams sync.Map // The latest for each peer and name.

	mu      sync.Mutex
	resumed chan struct{} // Set while paused.
}

// Join attaches a node, in place of any earlier one of that name.
func (n *Network) Join(name string, handler peer.Handler, bans *peer.Bans) *Endpoint {
	e := &Endpoint{network: n, name: name, handler: handler, bans: bans}
	e.life, e.end = context.WithCancel(context.Background())
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.endpoints == nil {
		n.endpoints = map[string]*Endpoint{}
	}
	n.endpoints[name] = e
	return e
}

// Partition silently loses the calls for which cut is true. Nil heals.
func (n *Network) Partition(cut func(from, to string) bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cut = cut
}

func (n *Network) reach(from, to string) (target *Endpoint, lost bool) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.endpoints[to], n.cut != nil && n.cut(from, to)
}

// Leave detaches the endpoint for good: nothing more gets in or out.
func (e *Endpoint) Leave() { e.end() }

// Pause holds every message to and from the endpoint until Resume.
func (e *Endpoint) Pause() {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.resumed == nil {
		e.resumed = make(chan struct{})
	}
}

// Resume ends a Pause.
func (e *Endpoint) Resume() {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.resumed != nil {
		close(e.resumed)
		e.resumed = nil
	}
}

// awake waits out a pause, and reports whether the endpoint is still attached.
func (e *Endpoint) awake() bool {
	e.mu.Lock()
	resumed := e.resumed
	e.mu.Unlock()
	if resumed != nil {
		select {
		case <-resumed:
		case <-e.life.Done():
		}
	}
	return e.life.Err() == nil
}

type outcome struct {
	reply []byte
	err   error
	// life is that of the endpoint that replied.
	life context.Context
}

// Call implements peer.Network.
func (e *Endpoint) Call(ctx context.Context, to, method string, request []byte) ([]byte, error) {
	if e.bans.Banned(to) {
		return nil, peer.ErrBanned
	}
	if len(request) > peer.MaxMessage || len(request) > peer.MaxQuickRequest && peer.IsQuick(method) {
		return nil, errors.New("peertest: the request is too large")
	}
	reply, err := e.call(ctx, to, method, request)
	if err != nil {
		return nil, fmt.Errorf("%s on %s: %w", method, to, err)
	}
	return reply, nil
}

func (e *Endpoint) call(ctx context.Context, to, method string, request []byte) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	done := make(chan outcome, 1)
	go func(request []byte) {
		growStack(0)
		if result, arrives := e.deliver(to, method, request); arrives {
			done <- result
		}
	}(bytes.Clone(request))
	silence := time.NewTimer(timeout)
	defer silence.Stop()
	select {
	case result := <-done:
		if result.life != nil {
			peer.Carried(ctx, result.life)
		}
		return result.reply, result.err
	case <-silence.C:
		return nil, fmt.Errorf("peertest: no answer: %w", os.ErrDeadlineExceeded)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// growStack grows a new goroutine's stack in one step, while that is cheap to copy.
//
//go:noinline
func growStack(i int) byte {
	var room [10 << 10]byte
	return room[i]
}

func (e *Endpoint) deliver(to, method string, request []byte) (result outcome, arrives bool) {
	n := e.network
	e.work(method, request)
	if !e.awake() || !e.travel() {
		return outcome{err: errDown}, true
	}
	target, lost := n.reach(e.name, to)
	if lost {
		return result, false
	}
	if target == nil || !target.awake() || target.bans.Banned(e.name) {
		return outcome{err: errDown}, true
	}
	if n.Tap != nil {
		n.Tap(e.name, to, method, request)
	}
	result.life = target.life
	target.work(method, request)
	result.reply, result.err = peer.Exchange(target.life, target.handler, e.name, method, request)
	target.work(method, result.reply)
	if !target.awake() || !e.travel() || !e.awake() {
		return outcome{err: errDown}, true
	}
	_, lost = n.reach(e.name, to)
	e.work(method, result.reply)
	if !lost {
		e.Peers.Heard(to)
	}
	return result, !lost
}

func (e *Endpoint) work(method string, message []byte) {
	if e.network.Work != nil {
		e.network.Work(e.name, method, len(message))
	}
}

func (e *Endpoint) travel() bool { return e.network.Delay == 0 || clock.Sleep(e.life, e.network.Delay) }
