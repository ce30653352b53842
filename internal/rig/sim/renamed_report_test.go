package sim_test

import (
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
)

func TestAReportKeepsAHeadThatGetsAnotherName(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := newThreeFormWorld(t, "nc")
		polled := func() head.Head { return w.pollenOfFirstLog(w.relays[0]) }
		judge, before := w.Node(w.auditors[0]).Auditor.Judge, polled()
		judge.KeepOwnReport(ledger.NewReport(before.LogID(), ledger.Proven, clock.Now(), []feed.Key{entry.HeadKey(before)}))
		w.amend(w.relays[0], w.listing("c"))
		time.Sleep(time.Minute)
		var rate api.Heads
		if w.Get(w.auditors[0], "/v1/rate?origin=example.com/log", &rate); len(rate.Heads) != 1 {
			t.Errorf("the report shows %d heads", len(rate.Heads))
		}
		if after := entry.HeadKey(polled()); after == entry.HeadKey(before) || !judge.ShowsRate(after, 0) {
			t.Error("the head is not kept from folding under a new name")
		}
	})
}
