// Package editions brings nodes together that hold different directories under one serial, as
// after a keeper has signed from a backup. The feed compares only serials, and cannot see that.
// A node that started from the short form of an edition gets the whole in the same way.
package editions

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/feed"
)

const (
	pause    = 30 * time.Second
	patience = 15 * time.Second
)

const (
	// Compare reports whether the node has another edition with the caller's serial.
	Compare peer.Method[Edition, bool] = "editions.compare"
	// Trade gives the node the caller's directory, and returns the node's own if it still differs.
	Trade peer.Method[[]byte, []byte] = "editions.trade"
)

// Edition names a directory.
type Edition struct {
	Serial uint64
	Digest [sha256.Size]byte
}

// Settler compares its node's edition with those of a few peers.
type Settler struct {
	env host.Env

	mu     sync.Mutex
	of     *directory.Directory
	own    Edition
	traded map[string]time.Time // A directory is costly to read, so a peer may bring one for each pause.
}

// New answers the peers' comparisons.
func New(env host.Env) *Settler {
	s := &Settler{env: env, traded: map[string]time.Time{}}
	Compare.Handle(env.Mux, func(_ context.Context, _ string, theirs Edition) (bool, error) {
		own := s.edition()
		return own.Serial == theirs.Serial && own != theirs, nil
	})
	Trade.Handle(env.Mux, func(_ context.Context, from string, theirs []byte) ([]byte, error) {
		if !s.admits(from) {
			return nil, errors.New("too many trades")
		}
		if take(env, from, theirs) {
			return nil, nil
		}
		return env.Directory.Get().Bytes(), nil
	})
	return s
}

// Run works until ctx ends.
func (s *Settler) Run(ctx context.Context) {
	for clock.Sleep(ctx, pause) {
		var calls sync.WaitGroup
		for _, name := range s.peers() {
			calls.Go(func() { s.meet(ctx, name) })
		}
		calls.Wait()
	}
}

// peers has the next relay of the ring too, since two editions may have no auditor in common, or one may leave this node out.
func (s *Settler) peers() []string {
	d := s.env.Directory.Get()
	names := slices.Clip(feed.SteadyPeers(d, s.env.Self))
	if relays := d.After(s.env.Self, directory.Relay); len(relays) > 0 {
		names = append(names, relays[0].Name)
	}
	return names
}

// meet passes over a peer that fails.
func (s *Settler) meet(ctx context.Context, name string) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if differs, err := Compare.Call(ctx, s.env.Net, name, s.edition()); err != nil || !differs {
		return
	}
	trade(ctx, s.env, name)
}

func trade(ctx context.Context, env host.Env, name string) {
	if theirs, err := Trade.Call(ctx, env.Net, name, env.Directory.Get().Bytes()); err == nil && len(theirs) > 0 {
		take(env, name, theirs)
	}
}

func take(env host.Env, from string, signed []byte) bool {
	before := env.Directory.Get()
	err := env.Directory.Settle(signed)
	if err == nil && !bytes.Equal(before.Short(), env.Directory.Get().Short()) {
		env.Log.Warn("the keeper has signed two editions under one serial; took the later", "peer", from)
	} else if err != nil && !errors.Is(err, directory.ErrNotNewer) && !errors.Is(err, directory.ErrShort) {
		env.Log.Warn("cannot take a peer's edition with this node's serial", "peer", from, "err", err)
	}
	return err == nil
}

func (s *Settler) edition() Edition {
	s.mu.Lock()
	defer s.mu.Unlock()
	if d := s.env.Directory.Get(); d != s.of {
		s.of, s.own = d, Edition{Serial: d.Serial(), Digest: sha256.Sum256(d.Content())}
		clear(s.traded)
	}
	return s.own
}

func (s *Settler) admits(name string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.traded[name]) < pause/2 {
		return false
	}
	s.traded[name] = time.Now()
	return true
}
