package sim_test

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/api"
	"keelstone.example/treepollen/internal/bubble"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/sim"
	"keelstone.example/treepollen/internal/simlog"
)

// Relays and auditors prove one fork against different tips, and each keeps only the first piece.
func TestATipInEvidenceReachesEveryAuditor(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1e6, Rate: 10})
		n := sim.New(t, 4, 2, sim.Log{Log: log, HeadsPerHour: 36000})
		relays := n.Names(directory.Relay)
		log.Show(log.Fork("ahead", simlog.MaxSize).Lead(3), relays...)
		n.BootAll()
		n.Traffic(relays, 60)
		time.Sleep(5 * time.Second)

		victim := n.Open(log.Fork("victim", log.Size()-30).Sign(log.Size() - 25).Note)
		n.HandIn(relays[0], n.NewClient(), victim)
		time.Sleep(time.Minute)

		tips := 0
		for _, relay := range relays {
			var feed api.Heads
			n.Get(relay, "/v1/feed", &feed)
			for _, held := range feed.Heads {
				if h := n.Open([]byte(held.Checkpoint)); h.Size()%10 == 3 {
					if tips++; n.Verdict("auditor-0", h) != api.Consistent || n.Verdict("auditor-1", h) != api.Consistent {
						t.Errorf("an auditor lacks size %d, which is public at %s", h.Size(), relay)
					}
				}
			}
		}
		if tips == 0 {
			t.Error("no relay made evidence with its own tip")
		}
	})
}
