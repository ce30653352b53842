// Package mirror keeps one branch of each log, with the hashes that prove it,
// so that a node can judge heads without asking the log about them.
//
// A branch is a signed tip and a pruned Merkle tree under its root. Hash tiles
// from the log fill the tree densely, and a consistency proof opens one path in
// it. Both are the same thing here, a set of authenticated subtree hashes, and
// RootAt and Prove compute their answers from whatever is there. Trimming is the
// same thing in reverse: a relay closes the paths that no public head needs.
//
// Auditors poll the logs. A relay never contacts one: it follows an auditor's
// mirror, and verifies what it gets against the log's signature.
//
// A log may lie to a node, so a branch is not the truth. It is one history that
// the log has signed, and it grows only by heads that provably extend it.
package mirror

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/source"
)

// Mirror is one log's branch on this node. It is safe for concurrent use.
type Mirror struct {
	set    *Set
	shelf  shelf
	logger *slog.Logger

	// polled carries heads from the poller to the callbacks.
	polled chan head.Head
	// A relay has only the first of these chores.
	grew, polling, unfilled, unmet, unlinked *chore
	hurried                                  clock.Signal
	// tried is closed once the first poll has ended.
	tried chan struct{}
	// resumed is closed once an auditor has looked for its pledge.
	resumed chan struct{}
	// pledged is that head, which the branch must go through.
	pledged atomic.Pointer[head.Head]
	// unsigned stands in for it if no listed key has signed the pledged tree.
	unsigned atomic.Pointer[head.Tree]
	// formerPledge is the head of that tree, if a removed key verifies it.
	formerPledge atomic.Pointer[head.Head]
	// isIdle is set while polls show no growth.
	isIdle atomic.Bool
	// hasLegacy spares a read of the store.
	hasLegacy atomic.Bool
	// offPledge is set if the branch has passed them by.
	offPledge atomic.Bool
	// unbound is set while the pledge may be on a branch that this auditor has left.
	unbound atomic.Bool
	// awaitsLink is set while the log may yet link an edge that was set aside.
	awaitsLink atomic.Bool
	// scout follows the polls that they hold back.
	scout atomic.Pointer[poller]
	// strangers carries followers' tips that an auditor could not place.
	strangers chan head.Tree
	// intake counts the hashes that the log's growth makes this node store.
	intake *rate.Limiter

	view atomic.Pointer[view]

	// mu is for those who change the mirror. Questions go to the view.
	mu       sync.Mutex
	branch   *branch
	timeline timeline
	stored   stored
	shown    head.Head
	tips     *agedTips
	// written is the syncer's number for the mirror's last write.
	written int64
	// began is the size at which the branch began, and gaps the entries whose
	// hashes are still to be fetched.
	began int64
	gaps  spanSet
	// firsthand is how far the branch rests on more than a peer's word.
	firsthand int64
	// diverged is the last polled tree that the log's own hashes showed not to extend the tip.
	diverged head.Tree
	// isNew is set if this run began the branch of a log that answers, for want of a disk or a pledge,
	// or if the run that began it ended before it had taken the others' hashes.
	isNew bool
	// offers has the larger tips that other auditors have shown to such a branch.
	offers map[string]offer
	// disputed has each auditor's last tip, if the others spoke against it.
	disputed map[string]head.Tree
	// unpinned is a stored tip that the pin may overrule. Only the pledge can tell.
	unpinned *unpinnedTip
	// untiled is set for good once the log has had no tiles, and scanned once wasUntiled has looked.
	untiled, scanned bool
	// anchor is a tree of a branch that has yet to begin, for want of a head that verifies.
	anchor head.Tree
	// lineage waits for that branch.
	lineage []byte
	// pins has the trees that directories have made the anchor.
	pins []head.Tree
	// looseEnds has the auditors' last tips, if nobody polls the log.
	looseEnds map[string]looseEnd
	// epoch counts the times that a branch began.
	epoch int
	// current is when a poll last showed that the tip is not behind.
	current time.Time
	// stuckSince is when auditors' tips stopped fitting a relay's branch.
	stuckSince time.Time
	// wanted holds the sizes that a relay is to keep but lacks, and since when.
	wanted  map[int64]time.Time
	flights map[place]*flight
	health  Health
	served  served
	stall   stall
	client  *source.Source
	// clientOf is the configuration that client was made for, and clientFor the last log that had it.
	clientOf  head.LogConfig
	clientFor *head.Log
}

// Began is the size at which the branch began.
func (m *Mirror) Began() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.began
}

// Epoch changes when a branch begins. That happens a second time only on a
// relay whose branch no auditor could continue, or an auditor that leaves a fork.
// What the mirror said before was true of the old tip, and may not be of the new.
func (m *Mirror) Epoch() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.epoch
}

func (m *Mirror) shows(size int64) bool { return !m.shown.IsZero() && size <= m.shown.Size() }

// begin replaces the branch by a new one.
func (m *Mirror) begin(tip head.Head, p patch) {
	m.branch.start(tip, p)
	m.shown, m.began, m.gaps = head.Head{}, tip.Size(), nil
	m.tips, m.stuckSince = new(agedTips), time.Time{}
	m.epoch, m.unpinned, m.diverged = m.epoch+1, nil, head.Tree{}
	m.addGap(span{0, tip.Size()})
	m.absorbLineage(m.lineage)
	if founder := m.set.options.Founder; m.epoch > 1 || founder == nil || !founder() {
		m.oweVisits()
	}
	m.save()
	m.warm()
	m.unlinked.Raise()
}

// update runs change under the lock. If that reports success, update stores the
// result, and returns once the tip shows as far as size. A poll may have moved it
// further, and to wait for that sync too would hold up every link of a backlog.
func (m *Mirror) update(size int64, change func() bool) bool {
	m.mu.Lock()
	ok := change()
	if ok {
		m.save()
	}
	grown, shown := len(m.branch.grown) > 0, m.shows(size)
	m.mu.Unlock()
	if ok && !shown {
		m.show()
	}
	if grown {
		m.grew.Raise()
	}
	return ok
}

// hidden reports whether the branch has a tip that callers cannot see yet.
func (m *Mirror) hidden() bool { return !m.branch.tip.IsZero() && !m.shows(m.branch.size()) }

// show makes the tip durable, and then visible.
func (m *Mirror) show() {
	m.mu.Lock()
	tip, written, epoch, hidden := m.branch.tip, m.written, m.epoch, m.hidden()
	m.mu.Unlock()
	if !hidden {
		return
	}
	m.set.syncer.sync(written)
	m.mu.Lock()
	defer m.mu.Unlock()
	if epoch == m.epoch && !m.shows(tip.Size()) {
		m.agedTip(m.view.Load())
		m.shown = tip
		m.publish()
	}
}

func (m *Mirror) log() (*head.Log, bool) {
	return m.set.env.Directory.Get().Logs().ByID(m.shelf.log)
}
