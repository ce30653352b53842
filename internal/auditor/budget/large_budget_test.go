package budget

import (
	"fmt"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

func TestAReportShowsMoreHeadsThanALargeBudget(t *testing.T) {
	config := log.Config()
	config.HeadsPerHour = 36_000
	h := must.Get(must.Get(head.NewLogs([]head.LogConfig{config})).Open(log.Sign(head.Tree{N: 1})))
	b := New(kv.NewMemory())
	var shown []feed.Key
	for size := range int64(config.HeadsPerHour + 1) {
		var key feed.Key
		copy(key[:], entry.SizePrefix(entry.KindHead, h.LogID(), size+1))
		shown = b.Tally(h.Log(), Mark{Period: Period{First: 1, Span: 1}, Key: key, Form: h.Form()}, true)
	}
	var symptom error
	if len(shown) == 0 {
		t.Fatal("the excess is not reported")
	} else if len(shown) <= config.HeadsPerHour {
		symptom = fmt.Errorf("the report shows %d heads, for a budget of %d", len(shown), config.HeadsPerHour)
	}
	if symptom != nil {
		t.Error(symptom)
	}
}
