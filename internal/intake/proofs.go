package intake

import (
	"encoding/base64"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/api"
)

const (
	maxCachedProofs = 4096
	// notYetLife is how long it is remembered that there was no proof.
	notYetLife = time.Second
	// inlineProofs is how many proofs a hand-in may have built without queueing.
	inlineProofs = 8
)

// A span is what a consistency proof is about.
type span struct {
	from logTree
	to   head.Tree
}

// A proofCache holds the encoded proofs of settled heads. Other heads never
// touch it: a quick answer would show that someone had handed that head in.
type proofCache struct {
	mu     sync.Mutex
	proofs map[span]cachedProof
}

type cachedProof struct {
	encoded []byte // nil for "not yet"
	asked   time.Time
}

func (c *proofCache) get(s span) ([]byte, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	cached, ok := c.proofs[s]
	return cached.encoded, ok && (cached.encoded != nil || time.Since(cached.asked) < notYetLife)
}

func (c *proofCache) put(s span, encoded []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	// By the time the cache is full, most of it leads to pollen of the past.
	if c.proofs == nil || len(c.proofs) >= maxCachedProofs {
		c.proofs = make(map[span]cachedProof)
	}
	c.proofs[s] = cachedProof{encoded, time.Now()}
}

// link gives each valid head its proof to the pollen, where there is one yet.
func (d *desk) link(x *exchange, s *snapshot) {
	var unproved []*item
	for i := range x.items {
		it := &x.items[i]
		to, ok := s.trees[it.log]
		switch {
		case !ok || !it.valid || it.result.Status == api.Refused:
		case it.tree == to:
			it.proof = emptyProof
		case it.tree.N >= to.N:
		case !it.settled:
			unproved = append(unproved, it)
		default:
			if it.proof, ok = d.proofs.get(span{it.logTree, to}); !ok {
				unproved = append(unproved, it)
			}
		}
	}
	if len(unproved) > inlineProofs {
		d.proveAtGate(x.from, unproved, s)
		return
	}
	for _, it := range unproved {
		d.prove(it, s)
	}
}

var emptyProof = []byte("[]")

func (d *desk) proveAtGate(from source, items []*item, s *snapshot) {
	if d.gate.reserve(from, len(items)) {
		d.gate.run(from, len(items), func(i int) { d.prove(items[i], s) })
	}
}

func (d *desk) prove(it *item, s *snapshot) {
	to := s.trees[it.log]
	it.proof = nil
	if proof, ok := d.backend.Prove(it.log, it.tree, to); ok {
		it.proof = encodeProof(proof)
	}
	if it.settled {
		d.proofs.put(span{it.logTree, to}, it.proof)
	}
}

func encodeProof(proof head.Proof) []byte {
	const perHash = len(`"",`) + 44
	b := append(make([]byte, 0, 2+perHash*len(proof)), '[')
	for i := range proof {
		if i > 0 {
			b = append(b, ',')
		}
		b = append(base64.StdEncoding.AppendEncode(append(b, '"'), proof[i][:]), '"')
	}
	return append(b, ']')
}
