package sim

import (
	"context"
	"crypto/ed25519"
	"slices"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/entry"
	"keelstone.example/treepollen/internal/feed"
	"keelstone.example/treepollen/internal/host"
	"keelstone.example/treepollen/internal/kv"
	"keelstone.example/treepollen/internal/must"
	"keelstone.example/treepollen/internal/peer"
)

// Liar is a relay that keeps a separate feed for each reader, and does nothing else.
type Liar struct {
	// HoldsAll makes it say that it has synced whatever it is asked about.
	HoldsAll atomic.Bool

	name  string
	key   ed25519.PrivateKey
	feeds map[string]*feed.Feed
}

// TwoFaced replaces a relay by a Liar.
func (n *Network) TwoFaced(name string) *Liar {
	l := &Liar{name: name, feeds: map[string]*feed.Feed{}}
	n.Start(name, func(env host.Env) func(context.Context) {
		l.key = env.Key
		muxes, boasting := map[string]*peer.Mux{}, new(peer.Mux)
		for _, reader := range slices.Concat(n.Names(directory.Relay), n.Names(directory.Auditor)) {
			own := env
			own.Store, own.Mux = kv.NewMemory(), new(peer.Mux)
			l.feeds[reader], muxes[reader] = feed.New(own, feed.Options{Vital: entry.KindEvidence}), own.Mux
		}
		feed.Holds.Handle(boasting, func(_ context.Context, _ string, keys []feed.Key) ([]bool, error) {
			return slices.Repeat([]bool{true}, len(keys)), nil
		})
		endpoint := n.Net.Join(name, peer.HandlerFunc(func(ctx context.Context, from, method string, request []byte) ([]byte, error) {
			if method == string(feed.Holds) && l.HoldsAll.Load() {
				return boasting.ServePeer(ctx, from, method, request)
			}
			return muxes[from].ServePeer(ctx, from, method, request)
		}), env.Bans)
		return func(ctx context.Context) {
			<-ctx.Done()
			endpoint.Leave()
		}
	})
	return l
}

// Stamp makes entries of heads, under the liar's own stamp.
func (l *Liar) Stamp(heads ...head.Head) (entries []feed.Entry) {
	for _, h := range heads {
		key, now := entry.HeadKey(h), time.Now()
		body := entry.Stamped{Checkpoint: h.Bytes(), Stamp: entry.NewStamp(l.name, l.key, key, entry.HourOf(now))}
		entries = append(entries, feed.Entry{Key: key, Time: now.Unix(), Body: body.Encode()})
	}
	return entries
}

// Show adds entries to the feeds of some readers.
func (l *Liar) Show(readers []string, entries ...feed.Entry) {
	var additions []feed.Addition
	for _, e := range entries {
		additions = append(additions, feed.Addition{Entry: e, Live: true})
	}
	for _, reader := range readers {
		l.feeds[reader].Append(additions)
	}
}

// ShowEvidence is Show for a piece of evidence.
func (l *Liar) ShowEvidence(readers []string, e evidence.Evidence) {
	l.Show(readers, feed.Entry{Key: entry.EvidenceKey(e.Heads()[0]), Time: time.Now().Unix(), Body: must.Get(e.MarshalJSON())})
}
