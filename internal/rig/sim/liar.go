package sim

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/hop"
	"keelstone.example/treepollen/internal/shared/ledger"
	"keelstone.example/treepollen/internal/shared/receipt"
)

// Liar is a relay that tells each node what a test chooses, and swallows every head that it
// should carry.
type Liar struct {
	// HoldsAll makes it say that it has synced whatever it is asked about.
	HoldsAll atomic.Bool

	env          host.Env
	life         context.Context //nolint:containedctx // Its calls end with its life.
	pass, submit *hop.Sender
	calls        sync.WaitGroup
}

// TwoFaced replaces a relay by a Liar.
func (n *Network) TwoFaced(name string) *Liar {
	life, end := context.WithCancel(context.Background())
	l := &Liar{life: life}
	n.Start(name, func(env host.Env) func(context.Context) {
		l.env, l.pass, l.submit = env, hop.NewSender(env, hop.Pass), hop.NewSender(env, hop.Submit)
		hop.NewInbox(env, hop.Deal, hop.Options{})
		hop.NewInbox(env, hop.Pass, hop.Options{})
		own, boasting := env, new(peer.Mux)
		own.Mux = new(peer.Mux)
		feed.New(own, feed.Options{Sink: func(feed.Delivery) error { return nil }})
		feed.Holds.Handle(boasting, func(_ context.Context, _ string, keys []feed.Key) ([]bool, error) {
			return slices.Repeat([]bool{true}, len(keys)), nil
		})
		endpoint := n.Net.Join(name, peer.Funcs{Accept: env.Mux.AcceptStream, Serve: func(ctx context.Context, from, method string, request []byte) ([]byte, error) {
			mux := own.Mux
			if method == string(feed.Holds) && l.HoldsAll.Load() {
				mux = boasting
			} else if method == string(hop.Deal) || method == string(hop.Pass) {
				mux = env.Mux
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
	items := make([]hop.Item, len(heads))
	for i, h := range heads {
		items[i] = hop.Item{Head: h, Done: func(receipt.Receipt, bool) {}}
	}
	for _, name := range nodes {
		sender := l.pass
		if node, _ := l.env.Directory.Get().Node(name); node.Role == directory.Auditor {
			sender = l.submit
		}
		l.calls.Go(func() { _ = sender.Send(l.life, name, nil, items) }) // A node may be down.
	}
}

// ShowEvidence gives nodes a piece of evidence. It does not wait.
func (l *Liar) ShowEvidence(nodes []string, e evidence.Evidence) {
	gift := feed.Gift{Evidence: []feed.Entry{ledger.Piece{Evidence: e, Time: time.Now().Unix()}.Entry()}}
	for _, name := range nodes {
		l.calls.Go(func() { _, _ = feed.Give.Call(l.life, l.env.Net, name, gift) }) // A node may be down.
	}
}
