package mirror

import (
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/recent"
)

const (
	// spreadPolls is how many polls it takes until every node has a tip, with room for some that fail.
	spreadPolls = 5
	// cachedBridges, or up to twice as many, stay in an auditor's memory, at about 1 KiB each.
	cachedBridges = 1 << 14
)

// agedTips remembers a tip that has had time to reach every node.
type agedTips struct {
	mu          sync.Mutex
	aged, aging head.Tree
	since       time.Time
}

// agedTip returns that tip, or an empty tree. It must be called before each change of the tip.
func (m *Mirror) agedTip(v *view) head.Tree {
	log, listed := m.log()
	a := v.tips
	a.mu.Lock()
	defer a.mu.Unlock()
	if now := time.Now(); listed && !v.shown.IsZero() && now.Sub(a.since) >= spreadPolls*m.interval(log) {
		a.aged, a.aging, a.since = a.aging, v.shown.Tree(), now
	}
	return a.aged
}

// endFor is a tip that is old enough for every node to have it, or else the tip.
func (m *Mirror) endFor(v *view, size int64) head.Tree {
	if to := m.agedTip(v); to.N > size && v.shows(to.N) {
		return to
	}
	return v.shown.Tree()
}

// bridgeCache has the authenticated bridges that an auditor used last. A relay's is nil, since
// the time of an answer would show them.
type bridgeCache struct {
	mu      sync.Mutex
	bridges recent.Map[bridgeKey, Bridge]
}

type bridgeKey struct {
	branch *agedTips // each has its own
	size   int64
}

func newBridgeCache(auditor bool) *bridgeCache {
	if !auditor {
		return nil
	}
	return &bridgeCache{bridges: recent.Map[bridgeKey, Bridge]{Room: cachedBridges}}
}

func (c *bridgeCache) get(v *view, size int64) (Bridge, bool) {
	if c == nil {
		return Bridge{}, false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bridges.Get(bridgeKey{v.tips, size})
}

func (c *bridgeCache) put(v *view, b Bridge) {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.bridges.Put(bridgeKey{v.tips, b.From.N}, b)
}

// BridgeFrom returns the bridge from size to a tip that every node is likely to have. It works whenever
// RootAt does, and for a while after Consult or Renew. The proof is shared, and must not be changed.
func (m *Mirror) BridgeFrom(size int64) (Bridge, bool) {
	v := m.view.Load()
	if !v.shows(size) {
		return Bridge{}, false
	}
	return m.bridge(v, size, m.endFor(v, size))
}

// BridgeTo is BridgeFrom to another node's tip, if the mirror has that, and else to its own.
func (m *Mirror) BridgeTo(size int64, tip head.Tree) (Bridge, bool) {
	v := m.view.Load()
	if !v.shows(size) {
		return Bridge{}, false
	}
	if tip.N < size || !v.shows(tip.N) || !v.contains(tip) {
		tip = v.shown.Tree()
	}
	return m.bridge(v, size, tip)
}

func (m *Mirror) bridge(v *view, size int64, to head.Tree) (Bridge, bool) {
	b, ok := m.set.bridges.get(v, size)
	if ok && b.To == to {
		return b, true
	}
	if ok {
		b.Proof, ok = b.proofTo(to.N, v.reader())
		b.To = to
	}
	if !ok {
		r := m.spoolReader(v.branch)
		defer r.close()
		if b, ok = makeBridge(size, to, r.hash); !ok {
			return Bridge{}, false
		}
	}
	m.set.bridges.put(v, b)
	return b, true
}

// Renew makes b end where BridgeFrom would, if it hangs from the branch. It stores nothing of b, which need not be checked.
func (m *Mirror) Renew(b Bridge) (Bridge, bool) {
	v := m.view.Load()
	to := m.endFor(v, b.From.N)
	proof, ok := v.proveVia(b, to.N)
	if b.To, b.Proof = to, proof; ok {
		m.set.bridges.put(v, b)
	}
	return b, ok
}

// ProveVia returns the verified proof from b.From to the branch at size to, made
// of b's hashes and the mirror's. It keeps nothing of b, which need not be checked.
func (m *Mirror) ProveVia(b Bridge, to int64) (head.Proof, bool) {
	return m.view.Load().proveVia(b, to)
}

func (v *view) proveVia(b Bridge, to int64) (head.Proof, bool) {
	if !v.shows(to) {
		return nil, false
	}
	own := v.reader()
	root, ok := own.hash(span{0, to})
	if !ok {
		return nil, false
	}
	return b.verifiedTo(head.Tree{N: to, Hash: root}, own)
}

// Join is ProveVia for a caller that has the larger tree. The proof is verified against that.
func (m *Mirror) Join(b Bridge, to head.Tree) (head.Proof, bool) {
	if v := m.view.Load(); v.shows(to.N) {
		return b.verifiedTo(to, v.reader())
	}
	return nil, false
}

func (b Bridge) verifiedTo(to head.Tree, own *reader) (head.Proof, bool) {
	proof, ok := b.proofTo(to.N, own)
	if !ok || head.CheckConsistency(b.From, to, proof) != nil {
		return nil, false
	}
	return proof, true
}

// proofTo puts a proof from b.From together, of b's hashes and a branch's. It verifies nothing.
func (b Bridge) proofTo(to int64, own *reader) (head.Proof, bool) {
	spans, hashes, ok := b.pieces()
	if !ok || b.From.N > to {
		return nil, false
	}
	return makeProof(b.From.N, to, func(s span) (head.Hash, bool) {
		if i := slices.Index(spans, s); i >= 0 {
			return hashes[i], true
		}
		return own.hash(s)
	})
}
