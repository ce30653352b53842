package sim_test

import (
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/feed"
)

func TestAnHonestLogsHeadsKeepNoAuditorPollingTheUnresolvedLane(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000, Rate: 10, Interval: time.Second})
		w := newWorld(t, 3, 4, directory.Timing{}, sim.Log{Log: log, HeadsPerHour: 7200})
		var polls atomic.Int32
		w.Net.Tap = func(_, _, method string, request []byte) {
			if want, _ := peer.Decode[feed.Want](request); method == string(feed.Pull) && want.Own && want.Lane == feed.Unresolved {
				polls.Add(1)
			}
		}
		w.BootAll()
		time.Sleep(time.Minute)
		polls.Store(0)
		if time.Sleep(time.Minute); polls.Load() > 0 {
			t.Errorf("%d polls in a minute", polls.Load())
		}
	})
}
