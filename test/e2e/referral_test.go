package e2e

import (
	"log/slog"
	"slices"
	"testing"

	"keelstone.example/treepollen/internal/budget"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/entry"
	"keelstone.example/treepollen/internal/feed"
	"keelstone.example/treepollen/internal/localnet"
	"keelstone.example/treepollen/internal/mix"
	"keelstone.example/treepollen/internal/must"
	"keelstone.example/treepollen/internal/nodedir"
	"keelstone.example/treepollen/internal/peer"
	"keelstone.example/treepollen/internal/simlog"
)

// dialAs calls peers with a node's key. Each peer keeps one connection for a name.
func (w *world) dialAs(node *localnet.Node) peer.Network {
	return must.Get(peer.NewTLS(peer.TLSConfig{
		Self: node.Name, Key: must.Get(nodedir.Load(node.Dir)).Key, Directory: directory.NewLive(w.Directory, nil, nil),
		Bans: new(peer.Bans), Log: slog.New(slog.DiscardHandler),
	}))
}

// spendShares passes a whole old lane to each other relay, in a stopped relay's name.
// Copies in one part each count against the sender's share.
func (w *world) spendShares(sender *localnet.Node, replay func() simlog.Head) {
	const copies = 256
	network := w.dialAs(sender)
	_, lane := budget.Quota(w.Directory, directory.Node{Role: directory.Relay}, w.open(w.log.Head()).Log(), budget.LaneOld, 0)
	for range lane / copies {
		for _, publisher := range w.ring(sender) {
			part := mix.Part{Heads: slices.Repeat([][]byte{replay().Note}, copies)}
			w.await(publisher.Name+" takes the replays", func() bool {
				_, err := mix.Pass.Call(w.t.Context(), network, publisher.Name, part)
				return err == nil
			})
		}
	}
}

// stampedByAnAuditor reports whether some auditor's copy of h has an auditor's stamp.
func (w *world) stampedByAnAuditor(h simlog.Head) bool {
	network := w.dialAs(w.Relays[0])
	return slices.ContainsFunc(w.Auditors, func(auditor *localnet.Node) bool {
		var page feed.Page
		w.await(auditor.Name+" answers", func() bool {
			var err error
			page, err = feed.Fetch.Call(w.t.Context(), network, auditor.Name, []feed.Key{entry.HeadKey(w.open(h))})
			return err == nil
		})
		return slices.ContainsFunc(page.Entries, func(e feed.Entry) bool {
			publisher, listed := w.Directory.Node(must.Get(entry.Decode(e.Body)).Stamp.Publisher)
			return listed && publisher.Role == directory.Auditor
		})
	})
}

// No mirror has the forks' sizes, so only the log can show that they are forks.
func TestAnOldForkThatPublishersTurnDownIsReferred(t *testing.T) {
	w := newWorld(t, 4, 2)
	w.traffic(w.Relays...)
	origin, common := w.Relays[0], w.log.Size()/2
	size := common
	nextSize := func() int64 {
		size += 1001
		return size
	}
	// A relay can still come first: by the trickle for a few forks, and by a new clock hour for all.
	for attempt := range 4 {
		origin.Kill()
		w.spendShares(origin, func() simlog.Head { return w.log.Sign(nextSize()) })
		w.restart(origin)
		var forks []simlog.Head
		for range 6 {
			fork := w.log.Fork("victim", common).Sign(nextSize())
			w.acknowledged(w.newClient(), origin, fork)
			forks = append(forks, fork)
		}
		for _, fork := range forks {
			w.awaitProof(fork)
		}
		if slices.ContainsFunc(forks, w.stampedByAnAuditor) {
			return
		}
		t.Log("relays published the forks of attempt", attempt)
	}
	t.Error("no fork got out by referral")
}
