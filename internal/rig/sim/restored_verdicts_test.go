package sim_test

import (
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
)

// Heads from a store of format 2 stay public, but only their homes take their hashes onto a new disk.
func TestAReadyAuditorOnANewDiskShowsNoProvenHeadAsUnresolved(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 5, simlog.Tiles)
		w.startBusy()
		time.Sleep(10 * time.Second)
		publish := func(heads []head.Head) {
			for _, name := range w.auditors {
				news := ledger.News{Lane: feed.Main}
				for _, h := range heads {
					news.Heads = append(news.Heads, ledger.Public{Head: h, Time: time.Now().Add(-day - time.Duration(h.Size()%997)*time.Minute).Unix()})
				}
				w.Node(name).Auditor.Judge.Take(news)
			}
			time.Sleep(20 * time.Second)
		}
		heads := w.oldHeads(log, 1_012_345, 1000, 20)
		publish(heads)
		log.Set(simlog.Dark)
		publish(w.oldHeads(log, 12_345, 1000, 200)) // The review comes to these first, and asks in vain.
		name := w.auditors[0]
		w.SetDisk(name, kv.NewMemory())
		w.Boot(name)
		w.Within(time.Minute, "the auditor is ready", w.Node(name).Auditor.Ready)
		for _, h := range heads {
			if w.Verdict(name, h) != api.Consistent {
				t.Fatalf("the head of size %d is %q", h.Size(), w.Verdict(name, h))
			}
		}
	})
}
