package mirror

import (
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
)

// spreadPolls is how many polls it takes until every node has a tip, with room for some that fail.
const spreadPolls = 5

// Bridge is a consistency proof between two trees. Unlike a Link it has no signature: it is
// worth something only to a node whose own branch has To, or a subtree on the way there.
type Bridge struct {
	From, To head.Tree
	Proof    head.Proof
}

// Check verifies the proof.
func (b Bridge) Check() error { return head.CheckConsistency(b.From, b.To, b.Proof) }

// pieces pairs the hashes of the proof with their subtrees. It checks only the shape.
func (b Bridge) pieces() ([]span, []head.Hash, bool) {
	switch {
	case b.From.N < 0 || b.From.N > b.To.N || b.To.N > head.MaxTreeSize:
		return nil, nil, false
	case b.To.N == 0:
		return nil, nil, true
	case b.From.N == 0 || b.From.N == b.To.N:
		return []span{{0, b.To.N}}, []head.Hash{b.To.Hash}, true
	}
	spans, hashes := fillSpans(make([]span, 0, len(b.Proof)+1), b.From.N, b.To.N), []head.Hash(b.Proof)
	if spans[0].Lo == 0 {
		hashes = append([]head.Hash{b.From.Hash}, hashes...)
	}
	return spans, hashes, len(spans) == len(hashes)
}

// patch holds the hashes of a bridge that has passed Check.
func (b Bridge) patch() patch {
	p := newPatch(b.To.N)
	spans, hashes, _ := b.pieces()
	for i, s := range spans {
		p.add(s, hashes[i])
	}
	return p
}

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
	if now := time.Now(); listed && !v.shown.IsZero() && now.Sub(a.since) >= spreadPolls*m.set.interval(log) {
		a.aged, a.aging, a.since = a.aging, v.shown.Tree(), now
	}
	return a.aged
}

func makeBridge(from int64, to head.Tree, hashOf func(span) (head.Hash, bool)) (Bridge, bool) {
	root, ok := hashOf(span{0, from})
	if !ok || from > to.N {
		return Bridge{}, false
	}
	proof, ok := makeProof(from, to.N, hashOf)
	return Bridge{From: head.Tree{N: from, Hash: root}, To: to, Proof: proof}, ok
}

// endFor is a tip that is old enough for every node to have it, or else the tip.
func (m *Mirror) endFor(v *view, size int64) head.Tree {
	if to := m.agedTip(v); to.N > size && v.shows(to.N) {
		return to
	}
	return v.shown.Tree()
}

// BridgeFrom returns the bridge from size to a tip that every node is likely to have. It works whenever
// RootAt does, and for a while after Consult.
func (m *Mirror) BridgeFrom(size int64) (Bridge, bool) {
	v := m.view.Load()
	if !v.shows(size) {
		return Bridge{}, false
	}
	r := m.spoolReader(v.branch)
	defer r.close()
	return makeBridge(size, m.endFor(v, size), r.hash)
}

// Renew makes b end where BridgeFrom would, if it hangs from the branch. It keeps nothing of b, which need not be checked.
func (m *Mirror) Renew(b Bridge) (Bridge, bool) {
	to := m.endFor(m.view.Load(), b.From.N)
	proof, ok := m.ProveVia(b, to.N)
	return Bridge{From: b.From, To: to, Proof: proof}, ok
}

// BridgeTo returns the bridge from size to another node's tip, if the mirror has that, and else to its own.
func (m *Mirror) BridgeTo(size int64, tip head.Tree) (Bridge, bool) {
	v := m.view.Load()
	if !v.shows(size) {
		return Bridge{}, false
	}
	if tip.N < size || !v.shows(tip.N) || !v.contains(tip) {
		tip = v.shown.Tree()
	}
	r := m.spoolReader(v.branch)
	defer r.close()
	return makeBridge(size, tip, r.hash)
}

// Graft keeps the hashes of b that hang from the branch, and reports whether
// RootAt(b.From.N) works now. That root need not be b's. A relay must graft only
// what is public: its answers would show it.
func (m *Mirror) Graft(b Bridge) bool {
	if _, known := m.RootAt(b.From.N); known || b.Check() != nil {
		return known
	}
	p := b.patch()
	m.update(0, func() bool {
		m.branch.absorb(p)
		return !m.branch.tip.IsZero()
	})
	_, known := m.RootAt(b.From.N)
	return known
}

// ProveVia returns the verified proof from b.From to the branch at size to, made
// of b's hashes and the mirror's. It keeps nothing of b, which need not be checked.
func (m *Mirror) ProveVia(b Bridge, to int64) (head.Proof, bool) {
	spans, hashes, ok := b.pieces()
	v := m.view.Load()
	if !ok || b.From.N > to || !v.shows(to) {
		return nil, false
	}
	own := v.reader()
	root, ok := own.hash(span{0, to})
	if !ok {
		return nil, false
	}
	proof, ok := makeProof(b.From.N, to, func(s span) (head.Hash, bool) {
		if i := slices.Index(spans, s); i >= 0 {
			return hashes[i], true
		}
		return own.hash(s)
	})
	if !ok || head.CheckConsistency(b.From, head.Tree{N: to, Hash: root}, proof) != nil {
		return nil, false
	}
	return proof, true
}

// Prefixes returns a bridge to b.To from each size whose root the proof gives. b must have passed Check.
func (b Bridge) Prefixes() (prefixes []Bridge) {
	spans, _, _ := b.pieces()
	p := b.patch()
	for _, s := range spans {
		root, known := p.hash(span{0, s.Hi})
		if proof, proven := makeProof(s.Hi, b.To.N, p.hash); known && proven {
			prefixes = append(prefixes, Bridge{From: head.Tree{N: s.Hi, Hash: root}, To: b.To, Proof: proof})
		}
	}
	return prefixes
}
