package sim_test

import (
	"fmt"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
)

// restoredBesideADarkLog has an auditor that has just got ready on a new disk, and heads that it had proven.
// Heads from a store of format 2 stay public, but only their homes take their hashes onto a new disk.
func restoredBesideADarkLog(t *testing.T) (*world, string, []head.Head) {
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
	return w, name, heads
}

func TestAReadyAuditorOnANewDiskShowsNoProvenHeadAsUnresolved(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, name, heads := restoredBesideADarkLog(t)
		for _, h := range heads {
			if w.Verdict(name, h) != api.Consistent {
				t.Fatalf("the head of size %d is %q", h.Size(), w.Verdict(name, h))
			}
		}
	})
}

func TestAReadyAuditorOnANewDiskListsNoProvenHeadAmongTheUnresolved(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, name, heads := restoredBesideADarkLog(t)
		var page api.Heads
		if !w.Get(name, "/v1/unresolved?origin="+heads[0].Origin(), &page) || len(page.Heads) == 0 {
			t.Fatalf("it lists %d heads", len(page.Heads))
		}
		var symptom error
		for _, listed := range page.Heads {
			if size := w.Open([]byte(listed.Checkpoint)).Size(); size >= heads[0].Size() {
				symptom = fmt.Errorf("it lists the proven head of size %d", size)
			}
		}
		knownbug.Allow(t, "K134", symptom) // The review may come first.
	})
}

func TestANewAuditorKnowsAHeadThatOnlyOneOtherHadPolledBeforeTheLogWentBack(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const joiner = "auditor-new"
		log := logOfSize(simlog.Tiles, 1000)
		w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log})
		w.BootAll()
		w.pollenReaches(time.Minute, 1000)
		// This view is of the true history, which it leaves only far above these sizes.
		ahead, poller := log.Fork("ahead", 1e6).Lead(500), w.auditors[0]
		proven := w.Open(ahead.Head().Note)
		log.Show(ahead, poller)
		w.Within(time.Minute, "one auditor proves the head", func() bool { return w.Verdict(poller, proven) == api.Consistent })
		log.Show(log.Branch, poller)
		w.addNodes(directory.Auditor, []string{joiner}, true)
		w.Within(time.Minute, "the new auditor is ready", func() bool { return w.answersReady(joiner) })
		time.Sleep(2 * time.Minute)
		knownbug.Expect(t, "K130", w.callsUnresolved(joiner, proven))
	})
}

// callsUnresolved is for a head that is consistent.
func (w *world) callsUnresolved(name string, h head.Head) error {
	w.t.Helper()
	switch got := w.Verdict(name, h); got {
	case api.Unresolved:
		return fmt.Errorf("%s calls a proven head unresolved", name)
	case api.Consistent:
	default:
		w.t.Errorf("%s calls a proven head %q", name, got)
	}
	return nil
}
