// Package home keeps the heads that have a receipt, each at the three auditors and 3+f relays that hold its shard.
//
// The auditor that judged a head pushes its copies (keep.go). Whatever a holder misses, it pulls from the others
// (links.go), by the rules of package replica. A holder that stays away gets a stand-in, which is one more holder.
// A relay keeps the heads without a proof for good. It gets the proven ones in segments (segment.go), and keeps those
// while it has room (room.go). Its door never reads them.
// Auditors fold proven heads, and then keep their hashes instead (hashes.go).
package home

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/placement"
	"keelstone.example/treepollen/internal/shared/receipt"
	"keelstone.example/treepollen/internal/shared/replica"
)

const callLimit = 3 * time.Second

// Auditor is what an auditor adds to its Holder.
type Auditor struct {
	// Kept is told of each head that another node has brought, and of the tree that its proof leads to, if it has one.
	Kept func(h head.Head, to *head.Tree)
	// GivenBack is also told of those that a relay has brought without a proof.
	GivenBack func(head.Head)
	// Unresolved counts a log's heads that have no verdict.
	Unresolved func(head.LogID) int
	// CopyHashes takes another node's hashes. Those of old heads are many, and are needed only if
	// heads were folded without this disk: until then each copy has its proof.
	CopyHashes func(ctx context.Context, from string, ofOldHeads bool) error
	// GiveHashes gives a spare relay the hashes of heads that have no copies, and OwesHashes reports whether there are any.
	GiveHashes func(ctx context.Context, relay string) error
	OwesHashes func() bool
	// Founder reports whether this auditor found the network new.
	Founder func() bool
	// Copied reports whether the heads that relays have settled are among the copies.
	Copied func() bool
	// Upgraded is set for a store from before homes. It is not empty, but may be an old backup.
	Upgraded bool
}

func noAuditor() Auditor {
	return Auditor{
		Kept: func(head.Head, *head.Tree) {}, GivenBack: func(head.Head) {}, Unresolved: func(head.LogID) int { return 0 },
		CopyHashes: func(context.Context, string, bool) error { return nil },
		OwesHashes: func() bool { return false }, Founder: func() bool { return false }, Copied: func() bool { return true },
	}
}

// Holder is one node's part of the store.
type Holder struct {
	// Auditor's fields may be set before Run.
	Auditor Auditor

	env        host.Env
	lastLayout atomic.Pointer[layout]
	// life names this run, since the disk may be another than in the last.
	life uint64
	// firstDuty is the only one for which the network can be new.
	firstDuty uint64
	// lastRan is when an earlier run was last in touch with the other homes.
	lastRan time.Time
	// Proven heads that came before unsegmented go to relays one by one.
	unsegmented int64

	mu      sync.Mutex
	replica *replica.Replica
	under   *layout // the replica's
	since   time.Time
	disk    disk
	room    room
	sifted  sifted
	// refused names the peers with records that this relay is counted on for, and had no room for.
	refused map[string]int
	// prepared is closed once the replica has read the disk.
	prepared chan struct{}
	// mending is full while a pulled page has its turn. Until this run has been ready, each shard has its own in filling.
	mending   chan struct{}
	filling   [placement.Shards]chan struct{}
	hasServed atomic.Bool

	peers     peers
	promises  promises
	outbox    outbox
	handover  handover
	reviewing sync.Mutex
	state     atomic.Pointer[state]
	pulled    atomic.Int64
	// left is about how many it has yet to get.
	left atomic.Int64

	stamps           receipt.Verifier
	unstamped, turns *peer.Shares
}

// NewHolder answers other nodes.
func NewHolder(env host.Env) *Holder {
	k := &Holder{
		Auditor: noAuditor(), env: env, life: rand.Uint64() | 1, disk: disk{store: env.Store}, prepared: make(chan struct{}),
		unstamped: peer.NewShares(unstampedRate, unstampedBurst), turns: peer.NewShares(answerShare, answerBurst),
		peers: peers{table: env.Peers, known: map[string]*acquaintance{}, stirred: clock.NewSignal()}, refused: map[string]int{}, mending: make(chan struct{}, 1),
	}
	for shard := range k.filling {
		k.filling[shard] = make(chan struct{}, 1)
	}
	k.under, k.since = k.layout(), time.Now()
	k.firstDuty = k.under.duty
	k.promises.given = map[string]promise{}
	if k.under.isAuditor(env.Self) {
		k.promises.renew(k.under.far()) // The last run may have.
	}
	k.state.Store(&state{})
	k.handover.moved, k.outbox.filled = clock.NewSignal(), clock.NewSignal()
	k.lastRan = time.Unix(readNote[mark](env.Store, markKey).Time, 0)
	k.noteUnsegmented()
	k.adoptMark()
	k.replica = replica.New(replica.Config{Self: env.Self, Rules: rules{&k.room}, Disk: &k.disk, Life: k.life, Remembered: k.remembered(), Stem: stemSize}, k.under.edition)
	k.moveSafe()
	k.measureRoom()
	k.loadSifted()
	keep.Handle(env.ForAuditors(), k.serveKeep)
	greet.Handle(env.Mux, k.serveGreet)
	pull.Handle(env.Mux, k.servePull)
	find.Handle(env.ForAuditors(), k.serveFind)
	askHashes.Handle(env.Mux, k.serveHashes)
	return k
}

// Run replaces lost copies until ctx ends.
func (k *Holder) Run(ctx context.Context) {
	k.adoptUpgrade()
	var running sync.WaitGroup
	defer must.Wait(&running)
	running.Go(func() { k.tendHashes(ctx) })
	if k.room.isLimited() {
		running.Go(func() { k.tendRoom(ctx) })
	} else {
		running.Go(func() { k.emptyOutbox(ctx) })
		running.Go(func() { k.tendOverdue(ctx) })
	}
	k.tendLinks(ctx)
}

// locked is the only way to the replica, and brings it the edition in use.
func (k *Holder) locked(use func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if l := k.layout(); l.Directory != k.under.Directory {
		k.under, k.since = l, time.Now()
		k.replica.SetEdition(l.edition)
		k.replica.SetFloor(k.floor())
		k.loadSifted()
		clear(k.refused)
	}
	use()
}

// state is how far the store has got with its duty.
type state struct {
	duty uint64
	// unready counts the shards that wait. Others may be ready and still unsure, while too few holders answer.
	unready, unsure int
	problem         string
}

// review makes known what the replica says, once that is on the disk.
func (k *Holder) review() {
	k.reviewing.Lock()
	defer k.reviewing.Unlock()
	s, founder := state{}, k.Auditor.Founder()
	k.locked(func() {
		if s.duty = k.under.duty; founder && k.under.duty == k.firstDuty {
			k.replica.Found()
		}
		for shard := range k.disk.empty {
			k.disk.empty[shard].Store(k.replica.IsEmpty(byte(shard)))
		}
		var silent []string
		for _, shard := range k.under.own {
			if !k.replica.Complete(shard) {
				s.unsure++
			}
			if !k.replica.Ready(shard) {
				s.unready, silent = s.unready+1, append(silent, k.replica.Silent(shard)...)
			}
		}
		if time.Since(k.since) > lostAfter {
			s.problem = waitingFor(silent)
		}
		if len(k.refused) > 0 && len(k.under.Auditors()) >= Copies && !k.lacksAuditors(k.under) {
			clear(k.refused)
		}
		if len(k.refused) > 0 {
			s.problem = noRoom
		}
	})
	if s != *k.state.Load() {
		if s.unready == 0 {
			k.sync()
			k.pulled.Store(0)
			k.hasServed.Store(true)
		}
		k.state.Store(&s)
	}
}

const noRoom = "this relay has no room for heads that it keeps in place of missing auditors: it needs a larger disk_budget, or the network three auditors that answer"

func waitingFor(names []string) string {
	if names = slices.Compact(slices.Sorted(slices.Values(names))); len(names) == 0 {
		return ""
	}
	return "this disk is new to its copies, and cannot know that it has them until these nodes answer or leave the directory: " +
		strings.Join(names[:min(len(names), maxWalk)], ", ")
}

// Restored reports whether this node has the copies and hashes that others count on it for.
func (k *Holder) Restored() bool {
	l, s := k.layout(), k.state.Load()
	return s.duty == l.duty && s.unready == 0 && s.problem != noRoom && k.handover.restored.Load() == l.roster
}

// isSure reports whether this node lacks no copy.
func (k *Holder) isSure() bool {
	s := k.state.Load()
	return s.duty == k.layout().duty && s.unsure == 0
}

// Problem says why the restoring cannot end. It is empty while it goes on, and afterwards.
func (k *Holder) Problem() string {
	if problem := k.state.Load().problem; problem != "" {
		return problem
	}
	if k.isFullForAbsentAuditors() {
		return fullBesideFewAuditors
	}
	return k.handoverProblem()
}

// Refill says how far the copies have come, or is nil if all are here.
func (k *Holder) Refill() *api.Refill {
	l, s := k.layout(), k.state.Load()
	refill := &api.Refill{Shards: len(l.own), Heads: k.pulled.Load(), Left: k.left.Load()}
	if s.duty == l.duty {
		refill.Done = len(l.own) - s.unready
	}
	if refill.Done == refill.Shards {
		return nil
	}
	return refill
}
