// Package road is an auditor's part of the road that heads take up from relays.
//
// As the entry it takes heads from relays, exposes at once those that its own mirror refutes,
// and refers each to the first of its homes that is up. As that home it judges the head, asking
// the log if it must, puts it on three disks, and signs the receipt.
package road

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/auditor/judge"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/home"
	"keelstone.example/treepollen/internal/shared/hop"
	"keelstone.example/treepollen/internal/shared/ledger"
	"keelstone.example/treepollen/internal/shared/receipt"
)

// inboxBytes is some seconds of the heads that one core can judge.
const inboxBytes = 32 << 20

// done is given a head's receipt, if it got one.
type done = func(r receipt.Receipt, ok bool)

// Road is both parts.
type Road struct {
	entry *entrance
	desk  *desk
}

// New answers relays and other auditors.
func New(env host.Env, j *judge.Judge) *Road {
	inbox := func(method hop.Method, role directory.Role) *hop.Inbox {
		return hop.NewInbox(env, method, hop.Options{
			Allow: func(from string) bool {
				node, _ := env.Directory.Get().Node(from)
				return node.Role == role
			},
			Conflicts: func(log head.LogID, tree head.Tree) bool { return j.Check(log, tree) == ledger.Conflicting },
			Bytes:     inboxBytes,
		})
	}
	d := &desk{env: env, judge: j, window: newWindow(inbox(hop.Refer, directory.Auditor), deskWindow), judged: newGathering[finding]()}
	d.deposits = home.NewDepositor(j.Homes, home.Public{CaughtUp: j.CaughtUp, Holds: func(key feed.Key) (public, open bool) {
		record, public := j.Feed.Get(key)
		return public, public && ledger.VerdictOf(record) != ledger.Consistent
	}})
	d.receipts = promauto.With(env.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "treepollen_receipts_total", Help: "Receipts that this auditor has signed.",
	})
	return &Road{desk: d, entry: &entrance{
		env: env, judge: j, desk: d, window: newWindow(inbox(hop.Submit, directory.Relay), entryWindow), sender: hop.NewSender(env, hop.Refer),
		referred: newGathering[*referral](), underWay: map[head.ID]*referral{}, counts: map[head.LogID]int{},
		loads: loads{open: map[string]int{}},
	}}
}

// Run works until ctx ends.
func (r *Road) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { r.entry.take(ctx, &running) })
	running.Go(func() {
		r.entry.referred.run(ctx, referPause, func(all []*referral) { r.entry.refer(ctx, all, &running) })
	})
	running.Go(func() { r.desk.take(ctx, &running) })
	r.desk.judged.run(ctx, signPause, func(all []finding) { running.Go(func() { r.desk.sign(ctx, all) }) })
}

// FromClients returns how many heads of a log relays have brought, and when the last of any log came.
func (r *Road) FromClients(log head.LogID) (count int, last time.Time) {
	r.entry.mu.Lock()
	defer r.entry.mu.Unlock()
	return r.entry.counts[log], r.entry.last
}
