package sim_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

// The slow log signs a head at this interval, far within its budget.
const slowInterval = 10 * time.Minute

func slowLog(kind simlog.API) *simlog.Log {
	return simlog.New(simlog.Config{Origin: "example.com/log", API: kind, Size: 1e6, Rate: 0.02, Interval: slowInterval})
}

func headsAgo(log *simlog.Log, count int) simlog.Head {
	return log.HeadAt(time.Now().Add(-time.Duration(count) * slowInterval))
}

func (w *world) replayPast(log *simlog.Log, count int) {
	var history []head.Head
	for i := range count {
		history = append(history, w.Open(headsAgo(log, i).Note))
	}
	w.giveAll(w.relays[0], history)
}

func TestStaleFirstAnswersOfDifferentSizesDateNoHead(t *testing.T) {
	for name, ages := range map[string][]int{
		"far apart": {400, 201}, "close together": {203, 202, 201}, "the larger first": {201, 400}, "in turn": {400, 201, 400, 201},
	} {
		for kind, header := range map[simlog.API]http.Header{simlog.StaticCT: nil, simlog.Tiles: {"Age": {"120000"}}} {
			t.Run(name+", "+string(kind), func(t *testing.T) {
				simulate(t, func(t *testing.T) {
					log := slowLog(kind)
					w := newWorld(t, 3, 1, directory.Timing{}, sim.Log{Log: log})
					var polls atomic.Int64
					cache := servingHead(func() []byte {
						if poll := int(polls.Add(1)); poll <= len(ages) {
							return headsAgo(log, ages[poll-1]).Note
						}
						return nil
					})
					w.frontOf(w.auditors[0], func(r *http.Request) *http.Response {
						answer := cache(r)
						if answer != nil {
							answer.Header = header
						}
						return answer
					}).startBusy()
					time.Sleep(20 * time.Second)
					w.replayPast(log, 200)
					w.notReported(30 * time.Second)
				})
			})
		}
	}
}

// The auditor sees here just what it would if the log held its checkpoint back and signed all these heads now.
func TestACacheThatStaysBelowANewDisksTipGetsNoLogReported(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := slowLog(simlog.Tiles)
		w := newWorld(t, 3, 1, directory.Timing{}, sim.Log{Log: log})
		auditor, stale, pledged := w.auditors[0], headsAgo(log, 202), headsAgo(log, 201)
		w.frontOf(auditor, servingHead(func() []byte { return stale.Note })).startBusy()
		w.Within(time.Minute, "the next head is cosigned", func() bool { return w.cosign(auditor, log.Branch, pledged.Size) })
		w.wipe(auditor)
		time.Sleep(11 * time.Minute)
		w.wantRate(api.RateUnknown)
		w.mustCosign(auditor, log.Branch, log.Head().Size)
		w.replayPast(log, 200)
		w.notReported(time.Minute)
		w.wantRate(api.RateUnknown)
	})
}

// The log signs half of its budget. Its cache sticks for three hours, and then serves one more old head.
func TestACacheThatGoesStaleInMidRunGetsNoLogReported(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const missed = 18
		log := slowLog(simlog.StaticCT)
		slow := directory.Timing{Tick: 10 * time.Second, Poll: time.Minute, Lease: time.Hour}
		w := newWorld(t, 3, 1, slow, sim.Log{Log: log, HeadsPerHour: 12})
		var cached atomic.Pointer[[]byte]
		cached.Store(new([]byte))
		w.frontOf(w.auditors[0], servingHead(func() []byte { return *cached.Load() })).BootAll()
		cached.Store(new(headsAgo(log, 0).Note))
		time.Sleep(missed * slowInterval)
		cached.Store(new(headsAgo(log, missed-1).Note))
		time.Sleep(2 * time.Minute)
		cached.Store(new([]byte))
		time.Sleep(2 * time.Minute)
		w.Traffic(w.relays, 60)
		w.replayPast(log, missed)
		w.notReported(time.Minute)
		if got := w.logStatus(w.auditors[0]).FromClients; got < missed-3 {
			t.Errorf("only %d heads came up", got)
		}
	})
}
