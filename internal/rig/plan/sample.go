package plan

import (
	"time"

	"keelstone.example/treepollen/internal/rig/record"
)

// What a record takes of a run, however long and busy that is.
const (
	followedHeads = 10_000
	// followedRate keeps the look-ups from being a load of their own on a small network.
	followedRate   = 100
	auditedHandIns = 1000
	cosignedNotes  = 6000
)

// FollowOneIn says how thinly ordinary heads are sampled. About two in each hand-in are new.
func (p *Plan) FollowOneIn() uint32 {
	return uint32(1 + 2*p.Scenario.Load.PeakRate()/min(followedRate, followedHeads/p.loaded().Seconds()))
}

// Follows returns a test of whether an ordinary head is in the sample.
func (p *Plan) Follows() func(note []byte) bool {
	oneIn := p.FollowOneIn()
	return func(note []byte) bool { return record.InSample(note, oneIn) }
}

// AuditEvery is the time between two hand-ins of one driver whose proofs are recorded.
func (p *Plan) AuditEvery() time.Duration {
	return max(100*time.Millisecond, p.loaded()/auditedHandIns) * time.Duration(len(p.Drivers))
}

// CosignedEvery is the time between two cosigned notes that are recorded of one node.
func (p *Plan) CosignedEvery() time.Duration {
	return max(20*time.Millisecond, p.loaded()/cosignedNotes) * time.Duration(len(p.Nodes))
}

func (p *Plan) loaded() time.Duration {
	return p.Scenario.Warmup.Duration + p.Scenario.Duration.Duration
}
