// Package mirror keeps one branch of each log, with the hashes that prove it,
// so that a node can judge heads without asking the log about them.
//
// A branch is a signed tip and a pruned Merkle tree under its root. Hash tiles
// from the log fill the tree densely, and a consistency proof opens one path in
// it. Both are the same thing here, a set of authenticated subtree hashes, and
// RootAt and Prove compute their answers from whatever is there. Trimming is the
// same thing in reverse: a relay closes the paths that no public head needs.
//
// A log may lie to a node, so a branch is not the truth. It is one history that
// the log has signed, and it grows only by heads that provably extend it.
package mirror

import (
	"log/slog"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/source"
)

// Health says how polling a log is going.
type Health struct {
	// LastPoll is when the log last served a valid head.
	LastPoll time.Time
	// StalledSince is when the log began to serve a head without its tiles.
	StalledSince time.Time
	// Err is what went wrong in the last poll, if anything.
	Err string
}

// Mirror is one log's branch on this node. It is safe for concurrent use.
type Mirror struct {
	set    *Set
	shelf  shelf
	logger *slog.Logger

	// polled carries heads from the poller to the callbacks.
	polled chan head.Head
	// These wake the goroutines of Run.
	grew, gapped, strayed clock.Signal

	mu       sync.Mutex
	branch   *branch
	timeline timeline
	stored   stored
	// shown is the newest tip that is durable. Callers see nothing beyond it.
	shown head.Head
	// written is the syncer's number for the mirror's last write.
	written int64
	// began is the size at which the branch began, and gaps the entries whose
	// hashes are still to be fetched.
	began int64
	gaps  spanSet
	// followed is set once the tip has come from this node's own polls of tiles.
	followed bool
	// epoch counts the times that a branch began.
	epoch int
	// current is when a poll last showed that the tip is not behind.
	current time.Time
	// strays are links that did not touch the branch.
	strays []Link
	health Health
	client *source.Source
	// clientOf is the configuration that client was made for.
	clientOf head.LogConfig
}

// Precedes reports, without reading the store, whether size is from before the
// tile at which the branch began.
func (m *Mirror) Precedes(size int64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return size < m.began/tileWidth*tileWidth
}

// Tip returns the largest head of the branch. It is durable, and every later
// tip extends it, except where Epoch says otherwise.
func (m *Mirror) Tip() (head.Head, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.shown, !m.shown.IsZero()
}

// Epoch changes when a branch begins. That happens a second time only on a
// relay whose branch came from other nodes' links, and could not be continued.
// What the mirror said before was true of the old tip, and may not be of the new.
func (m *Mirror) Epoch() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.epoch
}

// RootAt returns the branch's root at size, if the mirror has the hashes.
func (m *Mirror) RootAt(size int64) (head.Hash, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.shows(size) {
		return head.Hash{}, false
	}
	return m.branch.rootAt(size)
}

// Prove returns the consistency proof between two sizes of the branch. It works
// whenever RootAt works for both.
func (m *Mirror) Prove(from, to int64) (head.Proof, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.shows(to) {
		return nil, false
	}
	return m.branch.prove(from, to)
}

func (m *Mirror) shows(size int64) bool { return !m.shown.IsZero() && size <= m.shown.Size() }

// linkFrom returns the link from size to the tip, if the mirror has the hashes.
func (m *Mirror) linkFrom(size int64) (Link, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	root, known := m.branch.rootAt(size)
	if !known || !m.shows(size) {
		return Link{}, false
	}
	proof, ok := m.branch.prove(size, m.shown.Size())
	return Link{From: head.Tree{N: size, Hash: root}, To: m.shown, Proof: proof}, ok
}

// Seen dates a size by this node's own polls, as far as the tip has followed
// them. after is when the largest polled size below size was first seen, and
// before when the smallest above it was. Either is zero if there is no such
// size. A relay's record covers the window.
func (m *Mirror) Seen(size int64) (after, before time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.timeline.around(max(size, 0))
}

// Health reports on the polls of the log.
func (m *Mirror) Health() Health {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.health
}

// begin replaces the branch by a new one.
func (m *Mirror) begin(tip head.Head, p patch) {
	m.branch.start(tip, p)
	m.shown, m.began, m.gaps = head.Head{}, tip.Size(), nil
	m.epoch++
	m.addGap(span{0, tip.Size()})
}

// addGap makes an auditor look for the hashes of some entries.
func (m *Mirror) addGap(gap span) {
	if m.set.options.Auditor {
		m.gaps.add(gap)
		m.gapped.Raise()
	}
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
		m.shown = tip
	}
}

func (m *Mirror) log() (*head.Log, bool) {
	return m.set.env.Directory.Get().Logs().ByID(m.shelf.log)
}
