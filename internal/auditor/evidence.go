package auditor

import (
	"encoding/json"
	"math"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/feed"
)

// NewestEvidence returns the evidence against a log that came last, or nil.
func (a *Auditor) NewestEvidence(origin string) (newest json.RawMessage) {
	log, known := a.env.Directory.Get().Logs().ByOrigin(origin)
	if !known {
		return nil
	}
	var position uint64
	for _, fork := range a.Ledger.Judge.Forks([]*head.Log{log}, feed.Key{}, math.MaxInt) {
		if record, _ := a.Ledger.Feed.Get(fork.Key); record.Position >= position {
			position, newest = record.Position, fork.JSON
		}
	}
	return newest
}
