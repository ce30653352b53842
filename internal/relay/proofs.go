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
	logs   map[head.LogID]provenLog
}

// A provenLog is what the prover did for a log's last grain.
type provenLog struct {
	to     head.Tree
	proofs intake.Proofs
	askers int64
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
	log, next := to.LogID(), provenLog{to: to.Tree(), proofs: intake.Proofs{}, askers: p.askers.Load()}
	p.mu.Lock()
	latest, last := p.latest, p.logs[log]
	p.mu.Unlock()
	most := 0
	if askers := next.askers - last.askers; askers >= busyAskers {
		most = 1 << bits.Len64(uint64(askers/askersPerProof)) // A finer number would let anybody count the relay's clients, by timing its answers.
	}
	var pacer clock.Pacer
	for _, from := range slices.Backward(latest) {
		if from.log != log || len(next.proofs) == most {
			continue
		}
		pacer.Pace()
		var via *mirror.Bridge // The last proof has the hashes that the mirror would read from the store.
		if old := last.proofs.From(from.tree); old != nil {
			via = &mirror.Bridge{From: from.tree, To: last.to, Proof: old}
		}
		if proof, ok := p.prove(from.tree, via, intake.Grain{Head: to}); ok {
			next.proofs.Add(from.tree, proof)
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.logs[log] = next
	return next.proofs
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
