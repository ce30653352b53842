package auditor

import (
	"context"
	"encoding/json"
	"io"
	"math"
	"net/http"
	"slices"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
)

func (a *Auditor) takeEvidence(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, evidence.MaxSize))
	if err != nil {
		ledger.WriteError(w, http.StatusRequestEntityTooLarge, "the evidence is too large, or was cut short")
		return
	}
	e, err := evidence.Parse(a.env.Directory.Get().Logs(), body)
	if err != nil {
		ledger.WriteError(w, http.StatusBadRequest, "this proves no fork: "+err.Error())
		return
	}
	if !ledger.Fits(e) {
		ledger.WriteError(w, http.StatusRequestEntityTooLarge, "the evidence is too large: set one of its heads against the log's public checkpoint")
		return
	}
	a.Judge.Report(a.Judge.TurnIfTaken(e))
	if cause := a.Judge.Feed.WhyRemoved(); cause != "" { // It reaches no other auditor, so the sender must.
		ledger.WriteError(w, http.StatusServiceUnavailable, cause)
		return
	}
	ledger.WriteJSON(w, http.StatusOK, api.Reported{Forked: e.Origin()})
}

// NewestEvidence returns the evidence against a log that came last and is light enough for an alert, or nil.
func (a *Auditor) NewestEvidence(origin string) (newest json.RawMessage) {
	log, known := a.env.Directory.Get().Logs().ByOrigin(origin)
	if !known {
		return nil
	}
	var position uint64
	for _, fork := range a.Judge.LightForks(log, math.MaxInt) {
		if record, _ := a.Judge.Feed.Get(fork.Key); record.Position >= position {
			position, newest = record.Position, fork.JSON
		}
	}
	return newest
}

// RateHeads returns the first of the checkpoints that show a log over its budget. /v1/rate has all.
func (a *Auditor) RateHeads(origin string) []string {
	return a.checkpoints(origin, a.Judge.ReportedHeads)
}

// WithheldHeads returns checkpoints that a log has long failed to prove.
func (a *Auditor) WithheldHeads(origin string) []string {
	return a.checkpoints(origin, func(log head.LogID) []feed.Key {
		keys := a.Judge.Withheld(log)
		if m := a.Judge.Mirrors.Of(log); m != nil && !m.Health().StalledSince.IsZero() {
			// It also withholds the hashes of its own checkpoint, which is the next past the tip.
			var pastTip feed.Key
			tip, _ := m.Tip()
			copy(pastTip[:], entry.SizePrefix(entry.KindHead, log, tip.Size()+1))
			keys = slices.Compact(append(a.Judge.Unresolved(log, pastTip, 1), keys...))
		}
		return keys
	})
}

func (a *Auditor) checkpoints(origin string, named func(head.LogID) []feed.Key) (checkpoints []string) {
	log, known := a.env.Directory.Get().Logs().ByOrigin(origin)
	if !known {
		return nil
	}
	keys := named(log.ID())
	found, _ := a.gather(context.Background(), keys[:min(len(keys), rateAtOnce)]) // Some are better than none.
	for _, h := range a.pageOf(found).Heads {
		checkpoints = append(checkpoints, h.Checkpoint)
	}
	return checkpoints
}
