package sim

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/rig/frames"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/flow/runner"
	"keelstone.example/treepollen/internal/shared/heartbeat"
	"keelstone.example/treepollen/internal/shared/ledger"
)

// Liar is a relay that tells each node what a test chooses, and swallows every head that it
// should carry.
type Liar struct {
	// HoldsAll makes it say that it has synced whatever its neighbours have.
	HoldsAll atomic.Bool

	env     host.Env
	life    context.Context //nolint:containedctx // Its calls end with its life.
	offerer *frames.Offerer
	calls   sync.WaitGroup
}

// TwoFaced replaces a relay by a Liar.
func (n *Network) TwoFaced(name string) *Liar {
	life, end := context.WithCancel(context.Background())
	l := &Liar{life: life}
	n.Start(name, func(env host.Env) func(context.Context) {
		l.env, l.offerer = env, frames.NewOfferer(life, env.Net)
		env.Mux.HandleStream(runner.StreamName, frames.Taking(frames.Endless, nil))
		own, boasting := env, new(peer.Mux)
		own.Mux = new(peer.Mux)
		feed.New(own, feed.Options{Sink: func(feed.Delivery) error { return nil }, Settles: func(feed.Key) bool { return false }})
		heartbeat.Beat.Handle(boasting, frames.Boast(env.Net))
		endpoint := n.Net.Join(name, peer.Funcs{Accept: env.Mux.AcceptStream, Serve: func(ctx context.Context, from, method string, request []byte) ([]byte, error) {
			mux := own.Mux
			if method == string(heartbeat.Beat) && l.HoldsAll.Load() {
				mux = boasting
			}
			return mux.ServePeer(ctx, from, method, request)
		}}, env.Bans)
		return func(ctx context.Context) {
			<-ctx.Done()
			end()
			endpoint.Leave()
			l.calls.Wait()
		}
	})
	return l
}

// Show sends heads to nodes as if they were on their way up. It does not wait.
func (l *Liar) Show(nodes []string, heads ...head.Head) {
	items := make([]frames.Item, len(heads))
	for i, h := range heads {
		items[i].Offer = frames.OfferOf(h.Bytes())
	}
	for _, name := range nodes {
		l.offerer.Offer(name, frames.AnyLane, items...)
	}
}

// ShowEvidence gives nodes a piece of evidence. It does not wait.
func (l *Liar) ShowEvidence(nodes []string, e evidence.Evidence) {
	gift := feed.Gift{Evidence: []feed.Entry{ledger.Piece{Evidence: e, Time: time.Now().Unix()}.Entry()}}
	for _, name := range nodes {
		l.calls.Go(func() { _, _ = feed.Give.Call(l.life, l.env.Net, name, gift) }) // A node may be down.
	}
}
