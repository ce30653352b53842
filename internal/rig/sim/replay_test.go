package sim_test

import (
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

// inGoodStanding fails the test if a node reports the log, or a relay does not take its current head.
func (w *world) inGoodStanding(when string, current func() simlog.Head) {
	w.t.Helper()
	for _, name := range w.all {
		if status := w.logStatus(name); status.OverBudget || status.Forks > 0 || status.Withholding {
			w.t.Fatalf("%s, %s reports an honest log: %+v", when, name, status)
		}
	}
	for _, name := range w.relays {
		if got := w.give(name, current()); got != api.Durable {
			w.t.Fatalf("%s, %s answered the current head with %q", when, name, got)
		}
	}
}

func TestReplayCannotHarmAnHonestLog(t *testing.T) {
	const interval = 40 * time.Second
	for name, config := range map[string]simlog.Config{
		"tiles":                {Rate: 5},
		"no tiles":             {Rate: 5, API: simlog.RFC6962},
		"frozen and re-signed": {Timestamped: true},
	} {
		t.Run(name, func(t *testing.T) {
			if name != "tiles" {
				needLong(t)
			}
			simulate(t, func(t *testing.T) {
				config.Origin, config.Size, config.Interval = "example.com/log", 1e6, interval
				log := simlog.New(config)
				w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log}).startBusy()
				time.Sleep(interval + 5*time.Second)
				// The heads of the outage are new to the network, and lie within its mirrors.
				for _, name := range w.all {
					w.Crash(name)
				}
				time.Sleep(3 * time.Hour)
				w.BootAll()
				var replayed []head.Head
				for ago := interval; ago < 5*time.Hour; ago += interval {
					replayed = append(replayed, w.Open(log.HeadAt(time.Now().Add(-ago)).Note))
				}
				for _, when := range []string{"after a replay", "after a restart and another replay"} {
					if answers := w.giveAll(w.relays[0], replayed); answers[api.Durable] != len(replayed) {
						t.Errorf("the replay was answered %v", answers)
					}
					for range 3 {
						time.Sleep(interval / 2)
						w.inGoodStanding(when, log.Head)
					}
					w.BootAll()
				}
				for _, h := range replayed {
					if got := w.Verdict(w.auditors[0], h); got != api.Consistent {
						t.Fatalf("a replayed head of size %d is %q", h.Size(), got)
					}
				}
			})
		})
	}
}

func TestALogThatSignsEverySecondAndSaysSoIsNotReported(t *testing.T) {
	needLong(t)
	for _, kind := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		t.Run(string(kind), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				log := simlog.New(simlog.Config{Origin: "example.com/log", API: kind, Size: 1e6, Rate: 3})
				w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log, HeadsPerHour: 3600}).startBusy()
				time.Sleep(5 * time.Second)
				const seconds = 2*3600 + 600
				for second := range seconds {
					time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
					if got := w.give(w.relays[second%3], log.Head()); got != api.Durable {
						t.Fatalf("after %d s the current head was answered %q", second, got)
					}
					if second%60 == 0 {
						w.inGoodStanding("while every head is handed in", log.Head)
					}
				}
				if got := len(w.public(w.auditors[0])); got < seconds-10 {
					t.Errorf("%d of %d heads became public", got, seconds)
				}
			})
		})
	}
}

// A relay that has only begun to watch a log cannot tell the head before its first from a replay.
func TestReplayCannotGetARecentHeadRefusedByANewRelay(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const interval = 40 * time.Second
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1e6, Rate: 1, Interval: interval})
		time.Sleep(4 * time.Hour)
		recent := log.HeadAt(time.Now().Add(-interval))
		w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log}).startBusy()
		var replayed []head.Head
		for ago := time.Hour; ago < 3*time.Hour; ago += interval {
			replayed = append(replayed, w.Open(log.HeadAt(time.Now().Add(-ago)).Note))
		}
		w.giveAll(w.relays[0], replayed)
		time.Sleep(20 * time.Second)
		for _, name := range w.relays {
			if got := w.give(name, recent); got == api.Refused {
				t.Errorf("%s refused a head from a minute ago", name)
			}
		}
		w.inGoodStanding("after a replay", log.Head)
	})
}

func TestAnIdleLogThatSignsAgainIsNeitherRefusedNorReported(t *testing.T) {
	needLong(t)
	for _, kind := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		t.Run(string(kind), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				const interval = 30 * time.Minute
				log := simlog.New(simlog.Config{Origin: "example.com/log", API: kind, Size: 1e6, Interval: interval, Timestamped: true})
				w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log}).startBusy()
				var history []head.Head
				for ago := time.Duration(0); ago < 20*day; ago += interval {
					history = append(history, w.Open(log.HeadAt(time.Now().Add(-ago)).Note))
				}
				for _, relay := range w.relays {
					if answers := w.giveAll(relay, history); answers[api.Durable] != len(history) {
						t.Errorf("%s answered %v", relay, answers)
					}
					time.Sleep(15 * time.Second)
					w.inGoodStanding("after its history was handed in", log.Head)
				}
			})
		})
	}
}
