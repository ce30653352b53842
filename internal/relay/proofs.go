package relay

import (
	"sync"
	"sync/atomic"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/shared/mirror"
)

const (
	// provenAhead is how many of a log's latest settled heads get their proofs with each new grain.
	provenAhead = 64
	// That pays only if about busyAskers clients come for each grain.
	busyAskers = 4 * provenAhead
)

// A prover proves heads to the pollen. Those that most clients hold it proves ahead, all
// alike and never for a hand-in, so that no client's head makes another's answer quicker.
type prover struct {
	mirrors *mirror.Set
	askers  atomic.Int64 // hand-ins that wanted proofs

	mu   sync.Mutex
	logs map[head.LogID]provenLog
}

type provenLog struct {
	latest []head.Tree
	askers int64 // at its last grain
}

func (p *prover) noteSettled(h head.Head) {
	p.mu.Lock()
	defer p.mu.Unlock()
	log := p.logs[h.LogID()]
	log.latest = append(log.latest[max(len(log.latest)+1-provenAhead, 0):], h.Tree())
	p.logs[h.LogID()] = log
}

// ahead returns the proofs for a new grain.
func (p *prover) ahead(to head.Head) intake.Proofs {
	p.mu.Lock()
	log, askers := p.logs[to.LogID()], p.askers.Load()
	p.logs[to.LogID()] = provenLog{log.latest, askers}
	p.mu.Unlock()
	if askers-log.askers < busyAskers {
		return nil
	}
	proofs := make(intake.Proofs, len(log.latest))
	for _, from := range log.latest {
		if proof, ok := p.prove(from, nil, intake.Grain{Head: to}); ok {
			proofs.Add(from, proof)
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
