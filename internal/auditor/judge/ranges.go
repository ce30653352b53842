package judge

import (
	"context"
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/home"
)

// An auditor that is out of reach at lostLooks looks in a row is lost: the next one copies the old
// hashes of its ranges. That is much work, which a restart should not cause.
const lookPause, lostLooks = time.Minute, 10

// IsHome implements ledger.Judge.
func (j *Judge) IsHome(log head.LogID, size int64) bool {
	return slices.Contains(home.Of(j.env.Directory.Get(), home.SpotOf(log, size), home.Copies, j.isPresent), j.env.Self)
}

func (j *Judge) isPresent(name string) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.absences[name] < lostLooks
}

// tendRanges tells the mirrors when a lost auditor or a new directory gives this one other ranges.
// The heads there may be folded, and then nothing else would copy their hashes.
func (j *Judge) tendRanges(ctx context.Context) {
	for {
		d := j.env.Directory.Get()
		j.Mirrors.SetRanges(string(home.ShardsOf(d, j.env.Self, j.isPresent)))
		if !clock.Sleep(ctx, lookPause) {
			return
		}
		health, absences := j.Feed.Health(), map[string]int{}
		j.mu.Lock()
		for name, peer := range health {
			if !peer.Connected {
				absences[name] = j.absences[name] + 1
			}
		}
		j.absences = absences
		j.mu.Unlock()
	}
}
