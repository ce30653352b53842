package mirror

import "keelstone.example/treepollen/head"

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
	return b.piecesIn(make([]span, 0, 64)) // on the caller's stack, as in proofSpans
}

func (b Bridge) piecesIn(room []span) ([]span, []head.Hash, bool) {
	switch {
	case b.From.N < 0 || b.From.N > b.To.N || b.To.N > head.MaxTreeSize:
		return nil, nil, false
	case b.To.N == 0:
		return nil, nil, true
	case b.From.N == 0 || b.From.N == b.To.N:
		return []span{{0, b.To.N}}, []head.Hash{b.To.Hash}, true
	}
	spans, hashes := fillSpans(room, b.From.N, b.To.N), []head.Hash(b.Proof)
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

func makeBridge(from int64, to head.Tree, hashOf func(span) (head.Hash, bool)) (Bridge, bool) {
	root, ok := hashOf(span{0, from})
	if !ok || from > to.N {
		return Bridge{}, false
	}
	proof, ok := makeProof(from, to.N, hashOf)
	return Bridge{From: head.Tree{N: from, Hash: root}, To: to, Proof: proof}, ok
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
