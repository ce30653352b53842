package ledger

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

func TestAReportThatNoMessageCouldCarryKeepsAllItsHeads(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, h := newRelay(t), signed(1, 1)
		heads := make([]feed.Key, peer.MaxMessage/feed.KeySize+1)
		for i := range heads {
			copy(heads[i][:], entry.SizePrefix(entry.KindHead, h.LogID(), int64(i)))
		}
		for _, part := range ReportParts(h.Log(), Proven, clock.Now(), heads) {
			if r.KeepReports([]feed.Entry{part}); len(part.Body) > peer.MaxMessage/4 {
				t.Errorf("a part has %d bytes", len(part.Body))
			}
		}
		time.Sleep(2 * time.Minute)
		if r.restart(); !slices.Equal(r.ReportedHeads(h.LogID()), heads) {
			t.Errorf("%d of %d heads are shown", len(r.ReportedHeads(h.LogID())), len(heads))
		}
		if r.KeepReports(ReportParts(h.Log(), Proven, clock.Now(), heads[:1])); len(r.Feed.List(0, 10)) != 1 {
			t.Error("parts outlive their report")
		}
	})
}
