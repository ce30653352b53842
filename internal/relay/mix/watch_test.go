package mix

import (
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/round"
)

func TestOnlyACrowdsBacklogShows(t *testing.T) {
	log, now := newTestLog(t, "mix.example/log"), time.Now()
	core := NewCore(func(head.Head) bool { return false }, now)
	release := func(from, to int) {
		for i := range CrowdSize {
			var entries []Entry
			if i >= from && i < to {
				entries = []Entry{{Head: log.head(int64(2*i + 1))}, {Head: log.head(int64(2*i + 2))}}
			}
			core.HandIn(address(i), entries, now)
		}
		now = now.Add(time.Hour)
		core.Step(round.Rules{Step: time.Second}, now)
		now = now.Add(time.Minute)
	}
	if release(0, CrowdSize-1); core.hasOverdueCrowd(now) {
		t.Error("the heads of 49 clients show")
	}
	if release(CrowdSize-1, CrowdSize); !core.hasOverdueCrowd(now) {
		t.Error("the heads of 50 clients do not show")
	}
	if core.hasOverdueCrowd(now.Add(-2 * time.Minute)) {
		t.Error("the wait for a crowd counts as one for a receipt")
	}
}
