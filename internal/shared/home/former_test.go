package home

import (
	"context"
	"errors"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

func rekey(spec *directory.Spec) {
	spec.Logs[0].Key = simlog.New(simlog.Config{Origin: log.Config().Origin, KeyOf: "another"}).Key()
}

func TestAStolenFormerKeyLeavesAListedLogItsRoom(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := hosttest.New(t, 3, 1, log.Config())
		c.Amend(rekey)
		var safe *Safe
		c.Start("relay-0", func(env host.Env) func(context.Context) {
			env.DiskBudget = 120_000
			safe = NewSafe(env, "probe")
			return nil
		})
		var heads [][]byte
		for size := range int64(200) {
			heads = append(heads, log.Head(head.Tree{N: 1 + size}).Bytes())
		}
		must.Get(safe.take(heads, safe.hasRoomAgain))
		if used := safe.BytesOf(log.Head(head.Tree{N: 1}).LogID()); used == 0 || used > 5000 {
			t.Errorf("they take %d of 30,000 bytes", used)
		}
	})
}

func TestARelayCannotPlantACopyUnderAFormerKey(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 1)
		h.Amend(rekey)
		h.boot("auditor-0")
		signed := log.Head(head.Tree{N: 1})
		planted := feed.Entry{Key: entry.HeadKey(signed), Body: entry.Encode(signed, nil)}
		_, err := keepFormer.Call(t.Context(), h.keepers["relay-0"].env.Net, "auditor-0", []feed.Entry{planted})
		if _, held := h.keepers["auditor-0"].Get(planted.Key); held || !errors.Is(err, errUnstamped) {
			t.Errorf("the copy is held: %v; the answer: %v", held, err)
		}
	})
}

func TestACopyUnderAListedKeyReplacesOneUnderAFormerKey(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 3)
		copyOf := func(signed head.Head) []feed.Entry {
			return []feed.Entry{{Key: entry.HeadKey(signed), Body: entry.Encode(signed, nil)}}
		}
		old := log.Head(head.Tree{N: 1})
		must.Get(h.keepers["auditor-0"].Store(t.Context(), copyOf(old)))
		d := h.Amend(rekey)
		for _, k := range h.keepers {
			_ = k.env.Directory.Offer(d.Bytes()) // It may have it already.
		}
		next := simlog.New(simlog.Config{Origin: log.Config().Origin, KeyOf: "another"})
		must.Get(h.keepers["auditor-0"].Store(t.Context(), copyOf(must.Get(d.Logs().Open(next.SignRoot(1, head.Hash{}, time.Now()).Note)))))
		for _, name := range []string{"auditor-0", "auditor-1", "auditor-2"} {
			own, _ := h.keepers[name].Get(entry.HeadKey(old))
			if _, _, err := entry.Open(d.Logs(), own); err != nil {
				t.Errorf("the copy of %s: %v", name, err)
			}
		}
	})
}
