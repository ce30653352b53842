package relay

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/shared/mirror"
)

const (
	// provenAhead bounds the latest settled heads, of all logs, that get their proofs with each new grain. At the target's rates they are
	// those of the last hour, which are half of all that clients bring.
	provenAhead = 4096
	// A grain gets one proof for askersPerProof hand-ins since the last, and none for fewer than busyAskers.
	askersPerProof, busyAskers = 8, 256
)

// A prover proves heads to the pollen. Those that most clients hold it proves ahead, all
// alike and never for a hand-in, so that no client's head makes another's answer quicker.
type prover struct {
	mirrors *mirror.Set
	askers  atomic.Int64 // hand-ins that wanted proofs

	mu     sync.Mutex
	latest []settledTree
	// askersAt has the count at each log's last grain.
	askersAt map[head.LogID]int64
}

type settledTree struct {
	log  head.LogID
	tree head.Tree
}

func (p *prover) noteSettled(h head.Head) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.latest = append(p.latest[max(len(p.latest)+1-provenAhead, 0):], settledTree{h.LogID(), h.Tree()})
}

// ahead returns the proofs for a new grain.
func (p *prover) ahead(to head.Head) intake.Proofs {
	log, all := to.LogID(), p.askers.Load()
	p.mu.Lock()
	latest, askers := p.latest, all-p.askersAt[log]
	p.askersAt[log] = all
	p.mu.Unlock()
	if askers < busyAskers {
		return nil
	}
	// A finer number would let anybody count the relay's clients, by timing its answers.
	most := 1 << bits.Len64(uint64(askers/askersPerProof))
	proofs := intake.Proofs{}
	var pacer clock.Pacer
	for _, from := range slices.Backward(latest) {
		if from.log != log || len(proofs) == most {
			continue
		}
		pacer.Pace()
		if proof, ok := p.prove(from.tree, nil, intake.Grain{Head: to}); ok {
			proofs.Add(from.tree, proof)
		}
	}
	return proofs
}

// prove returns a verified proof from a tree to a head on the branch. The bridge may be nil.
func (p *prover) prove(from head.Tree, via *mirror.Bridge, grain intake.Grain) (head.Proof, bool) {
	if proof := grain.Proofs.From(from); proof != nil {
		return proof, true
	}
	to := grain.Head
	proof, ok := head.Proof(nil), from.N == 0 || from.N == to.Size()
	if m := p.mirrors.Of(to.LogID()); m != nil && !ok && from.N < to.Size() {
		if via != nil && via.From == from {
			if joined, verified := m.Join(*via, to.Tree()); verified {
				return joined, true
			}
		}
		proof, ok = m.Prove(from.N, to.Size())
	}
	if !ok || head.CheckConsistency(from, to.Tree(), proof) != nil {
		return nil, false
	}
	if proof == nil {
		proof = head.Proof{} // In an answer, nil means "not yet".
	}
	return proof, true
}
