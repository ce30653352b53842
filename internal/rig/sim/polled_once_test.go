package sim_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/feed"
)

func TestFewOfManyAuditorsPublishAPolledHeadAndAnyCan(t *testing.T) {
	const auditors, stride, seconds = 36, 3, 10
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000, Rate: 10, Interval: time.Second})
		w := newWorld(t, 3, auditors, directory.Timing{}, sim.Log{Log: log, HeadsPerHour: 7200})
		var mu sync.Mutex
		blocks, keys := map[string]bool{}, map[feed.Key]bool{}
		count := func() (int, int) {
			mu.Lock()
			clear(blocks)
			clear(keys)
			mu.Unlock()
			time.Sleep(seconds * time.Second)
			mu.Lock()
			defer mu.Unlock()
			return len(blocks), len(keys)
		}
		w.Net.Delay = 150 * time.Millisecond
		w.Net.Tap = func(_, _, method string, request []byte) {
			if method == string(feed.Wake) {
				news, _ := peer.Decode[feed.News](request)
				mu.Lock()
				defer mu.Unlock()
				for _, block := range news.Blocks {
					blocks[string(block)] = true
					for _, e := range must.Get(peer.Decode[[]feed.Entry](must.Get(peer.Decode[feed.Block](block)).Entries)) {
						keys[e.Key] = true
					}
				}
			}
		}
		w.BootAll()
		time.Sleep(5 * time.Second)
		if got, heads := count(); heads < seconds-1 || got > 2*heads {
			t.Errorf("%d blocks for %d heads", got, heads)
		}

		for turn, name := range slices.Sorted(slices.Values(w.auditors)) {
			if turn%stride == 0 {
				w.Crash(name)
			}
		}
		time.Sleep(time.Second)
		if _, heads := count(); heads < seconds-1 {
			t.Errorf("without the prompt auditors, %d of %d heads were published", heads, seconds)
		}
	})
}
