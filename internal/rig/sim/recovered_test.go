package sim_test

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
)

func TestAHeadThatASoleAuditorRecoversFromRelaysOutlivesNewDisksInTurn(t *testing.T) {
	// This is how the feed delivers a relay's head that is in no block, as after an upgrade from b7e22d2.
	recoveredHeadOutlives(t, ledger.News{Lane: feed.Unresolved})
}

func TestAHeadThatAnEarlierReleaseRecoveredOutlivesNewDisksInTurn(t *testing.T) {
	// With an author the head gets no mark, as under 83d7ee1.
	recoveredHeadOutlives(t, ledger.News{Lane: feed.Unresolved, Author: "auditor-0"})
}

func recoveredHeadOutlives(t *testing.T, news ledger.News) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000})
		w := newWorld(t, 3, 1, directory.Timing{}, sim.Log{Log: log})
		w.BootAll()
		log.Grow(2000)
		time.Sleep(20 * time.Second)
		news.Heads = []ledger.Public{{Head: w.Open(log.Sign(1500).Note), Time: time.Now().Unix()}}
		w.Node(w.auditors[0]).Auditor.Judge.Take(news)
		time.Sleep(30 * time.Second)
		log.Set(simlog.Dark)
		w.wipeInTurn(w.all)
		w.Traffic(w.relays, 60)
		fork := oldFork(log, 1500)
		w.mustGive(w.relays[0], fork)
		w.exposed(time.Minute, fork)
	})
}
