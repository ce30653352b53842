package home

import (
	"errors"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/replica"
)

func rekey(spec *directory.Spec) {
	spec.Logs[0].Key = simlog.New(simlog.Config{Origin: log.Config().Origin, KeyOf: "another"}).Key()
}

func TestAStolenFormerKeyLeavesAListedLogItsRoom(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 1)
		h.Amend(rekey)
		h.budget = 120_000
		h.boot("relay-0")
		for size := range int64(200) {
			_ = h.bring("relay-1", "relay-0", recordOf(Judged{Head: log.Head(head.Tree{N: 1 + size})})) // Most find no room.
		}
		if used := h.holders["relay-0"].room.open; used == 0 || used > 5000 {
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
		err := h.bring("relay-0", "auditor-0", recordOf(Judged{Head: signed}))
		if _, held := h.holders["auditor-0"].Get(entry.HeadKey(signed)); held || !errors.Is(err, replica.ErrNotYet) {
			t.Errorf("the copy is held: %v; the answer: %v", held, err)
		}
	})
}

func TestACopyUnderAListedKeyReplacesOneUnderAFormerKey(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 3)
		old := log.Head(head.Tree{N: 1})
		must.Do(h.keep(h.holders["auditor-0"], old))
		d := h.Amend(rekey)
		for _, k := range h.holders {
			_ = k.env.Directory.Offer(d.Bytes()) // It may have it already.
		}
		next := simlog.New(simlog.Config{Origin: log.Config().Origin, KeyOf: "another"})
		must.Do(h.keep(h.holders["auditor-0"], must.Get(d.Logs().Open(next.SignRoot(1, head.Hash{}, time.Now()).Note))))
		for _, name := range []string{"auditor-0", "auditor-1", "auditor-2"} {
			own, _ := h.holders[name].Get(entry.HeadKey(old))
			if _, _, err := entry.Open(d.Logs(), own); err != nil {
				t.Errorf("the copy of %s: %v", name, err)
			}
		}
	})
}
