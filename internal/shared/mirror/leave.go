package mirror

import (
	"context"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
)

// A log can lead an auditor onto a fork. Package witness decides when it leaves that, and this is the mirror's part.

// Firsthand returns the branch as far as this auditor has it from the log, or has pledged it. The rest is other auditors' word.
func (m *Mirror) Firsthand() head.Tree {
	m.mu.Lock()
	defer m.mu.Unlock()
	if root, known := m.branch.rootAt(m.firsthand); known {
		return head.Tree{N: m.firsthand, Hash: root}
	}
	return head.Tree{N: m.branch.size(), Hash: m.branch.tip.Root()}
}

// notePolled makes a tree firsthand that the tip had reached by another's word. It needs the lock.
func (m *Mirror) notePolled(tree head.Tree) {
	if tree.N > m.firsthand && m.branch.contains(tree) {
		m.firsthand = tree.N
		m.save()
	}
}

// storedFirsthand returns the record that saveFirsthand has left, or nil.
func (m *Mirror) storedFirsthand() *int64 {
	data, _ := m.shelf.store.Get(m.shelf.key(kindFirsthand))
	if size, err := peer.Decode[int64](data); err == nil && size >= 0 {
		return &size
	}
	return nil
}

func (m *Mirror) loadFirsthand() {
	if m.firsthand = m.branch.size(); m.stored.firsthand != nil {
		m.firsthand = min(m.firsthand, *m.stored.firsthand)
	}
}

// saveFirsthand keeps a record only while the tip is beyond that size.
func (m *Mirror) saveFirsthand(batch *kv.Batch) {
	switch size, stored := m.firsthand, m.stored.firsthand; {
	case !m.set.options.Auditor:
	case size < m.branch.size() && (stored == nil || *stored != size):
		batch.Set(m.shelf.key(kindFirsthand), peer.Encode(size))
		m.stored.firsthand = &size
	case size >= m.branch.size() && stored != nil:
		batch.Delete(m.shelf.key(kindFirsthand))
		m.stored.firsthand = nil
	}
}

// HasDiverged reports whether a tree is the last that a poll has shown not to extend the tip.
func (m *Mirror) HasDiverged(tree head.Tree) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return tree == m.diverged
}

// AreLinked reports whether the log shows one of two trees to be a prefix of the other.
func (m *Mirror) AreLinked(ctx context.Context, smaller, larger head.Tree) bool {
	if larger.N < smaller.N {
		smaller, larger = larger, smaller
	}
	if smaller.N == larger.N {
		return smaller == larger
	}
	log, err := m.askable()
	if err != nil {
		return false
	}
	prefix, _, err := m.source(log).Link(ctx, smaller, larger)
	return err == nil && prefix == smaller
}

// Leave starts an auditor's branch again at a head that its poll brought. Its pledge binds the mirror no more, until Rebind.
func (m *Mirror) Leave(to head.Head) {
	m.logger.Warn("the auditor leaves a fork for the branch that the log serves", "size", to.Size())
	m.update(to.Size(), func() bool {
		m.setAside(m.branch.tail)
		var batch kv.Batch
		batch.Set(m.shelf.key(kindUnbound), nil)
		m.shelf.store.Write(&batch)
		m.unbound.Store(true)
		m.pledged.Store(nil)
		m.unsigned.Store(nil)
		m.offPledge.Store(false)
		m.stored.state, m.offers, m.isNew = state{}, nil, false
		m.served.onBranch, m.current, m.health = 0, time.Now(), Health{LastPoll: m.health.LastPoll}
		return m.moveTip(bareOffer(to), byLeaving)
	})
}

// BranchesLeft counts the edges that this disk keeps of earlier branches.
func (m *Mirror) BranchesLeft() int { return len(m.asides()) }

// IsUnbound reports whether this auditor has left a branch, and its pledge is not known to be on the present one.
func (m *Mirror) IsUnbound() bool { return m.unbound.Load() }

// Rebind says that it is.
func (m *Mirror) Rebind() {
	if m.unbound.Swap(false) {
		var batch kv.Batch
		batch.Delete(m.shelf.key(kindUnbound))
		m.shelf.store.Write(&batch)
	}
}
