package mirror

import (
	"context"
	"crypto/sha256"
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/peer"
)

// Hashes are copied with a few calls for each log. Of thousands of logs, nearly all have nothing to copy, and a survey tells which.

// survey says in brief what an auditor has of each of some logs.
const survey peer.Method[surveyRequest, []holding] = "mirror.survey"

const (
	// Up to fewLogs are asked about without a survey.
	fewLogs        = 16
	surveyedAtOnce = 1024
	surveyedGaps   = 4
)

type surveyRequest struct {
	Logs        []head.LogID
	WithDigests bool
}

// A holding is what an auditor has of one log. The zero value says nothing.
type holding struct {
	_       struct{} `cbor:",toarray"`
	IsKnown bool
	// Size is that of the tip, and -1 without one.
	Size      int64
	SomeGaps  spanSet
	HasAsides bool
	// Digest stands for the tip and all hashes, if there are none but the right edge's.
	Digest head.Hash
}

func (s *Set) serveSurvey(ctx context.Context, from string, request surveyRequest) ([]holding, error) {
	logs := request.Logs
	if len(logs) > surveyedAtOnce {
		return nil, errBadRequest
	}
	if err := s.copiers.Wait(ctx, from, callCost+len(logs)/lookupsPerTile); err != nil {
		return nil, err
	}
	holdings := make([]holding, len(logs))
	for i, log := range logs {
		if m := s.Kept(log); m != nil {
			holdings[i] = m.holding(request.WithDigests)
		}
	}
	return holdings, nil
}

func (m *Mirror) holding(withDigest bool) holding {
	m.mu.Lock()
	defer m.mu.Unlock()
	b := m.branch
	if b.tip.IsZero() {
		return holding{IsKnown: true, Size: -1, HasAsides: len(m.asides()) > 0}
	}
	m.save() // which turns damage into gaps
	h := holding{IsKnown: true, Size: b.size(), SomeGaps: slices.Clone(m.gaps[:min(len(m.gaps), surveyedGaps)])}
	if withDigest && b.catalog.isEmpty() {
		h.Digest = sha256.Sum256(peer.Encode([]any{b.tip.Tree(), rightEdge{m.stored.edge, b.tail}}))
	}
	return h
}

// gainsFrom reports whether an auditor that has theirs may have hashes for this mirror's gaps, or with all, any that it lacks.
func (m *Mirror) gainsFrom(theirs holding, all bool) bool {
	own := m.holding(all)
	switch {
	case !theirs.IsKnown:
		return true
	case theirs.Size < 0:
		return theirs.HasAsides && own.Size < 0
	case all && (theirs.Digest == head.Hash{} || theirs.Digest != own.Digest):
		return true
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.gaps.within(span{0, theirs.Size}).without(theirs.SomeGaps)) > 0
}

// worthAsking leaves out the mirrors for which an auditor has nothing. With all, they owe it no visit any more.
func (s *Set) worthAsking(ctx context.Context, auditor string, mirrors []*Mirror, all bool) (worth []*Mirror, err error) {
	if len(mirrors) <= fewLogs || !s.options.Auditor {
		return mirrors, nil
	}
	for some := range slices.Chunk(mirrors, surveyedAtOnce) {
		logs := make([]head.LogID, len(some))
		for i, m := range some {
			logs[i] = m.shelf.log
		}
		holdings, err := callOnce(ctx, s, survey, auditor, surveyRequest{logs, all})
		if err != nil {
			return nil, err
		}
		for i, m := range some {
			if len(holdings) != len(some) || len(holdings[i].SomeGaps) > surveyedGaps || m.gainsFrom(holdings[i], all) {
				worth = append(worth, m)
			} else if all && m.hasBegun() {
				m.endVisit(auditor)
			}
		}
	}
	return worth, nil
}
