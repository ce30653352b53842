package home

import (
	"context"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

func TestARepeatIsCopiedOnlyToAHomeThatLacksIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h, signed := newHomes(t, 3, 3), log.Head(head.Tree{N: 1})
		time.Sleep(time.Minute)
		first, second, third := h.holders["auditor-0"], h.holders["auditor-1"], h.holders["auditor-2"]
		must.Do(h.keep(first, signed))
		keep.Handle(second.env.Mux, func(ctx context.Context, from string, p push) (shortfall, error) {
			if len(p.Records) > 0 {
				t.Error("a home that has the head is sent it again")
			}
			return second.serveKeep(ctx, from, p)
		})
		third.Fold(func(feed.Entry) bool { return true }, func() bool { return true })
		must.Do(h.keep(first, signed))
		if _, held := (&disk{store: h.Disk("auditor-2").CrashImage()}).Get(recordKey(entry.HeadKey(signed))); !held {
			t.Error("the repeat has its receipt, and is not synced at a home that had dropped it")
		}
	})
}
