package sim_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
)

func TestAnHoursCountOutlivesTheDiskOfItsCounter(t *testing.T) {
	t.Run("no fault", func(t *testing.T) {
		simulate(t, func(t *testing.T) {
			if err := excessInTwoHalves(t, func(*world) {}); err != nil {
				t.Error(err)
			}
		})
	})
	t.Run("new disks in turn", func(t *testing.T) {
		simulate(t, func(t *testing.T) {
			if err := excessInTwoHalves(t, func(w *world) { w.wipeInTurn(w.auditors) }); err != nil {
				t.Error(err)
			}
		})
	})
}

func TestAnHoursCountOutlivesTheLeavingOfAllItsCounters(t *testing.T) {
	for _, silence := range []time.Duration{0, 20 * time.Second} {
		t.Run(fmt.Sprint("their marks are out of reach for ", silence), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				if err := excessInTwoHalves(t, func(w *world) {
					leavers := w.auditors
					w.cutFromSuccessors(leavers, "judge.marks", silence)
					w.succeed(leavers, true)
					w.dismiss(leavers)
					w.awaitEdition()
				}); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

func TestNobodyWaitsForTheMarksOfADeadLeaver(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _ := oldWorld(t, 3, 5, simlog.StaticCT)
		w.BootAll()
		w.Crash(w.auditors[0])
		w.succeed(w.auditors[:1], true)
		w.everyAuditor(time.Minute, "has its counts", func(name string) bool { return w.Node(name).Auditor.Judge.HasCounts() })
	})
}

func excessInTwoHalves(t *testing.T, between func(*world)) error {
	const half = defaultBudget/2 + 5
	w, log := oldWorld(t, 3, 3, simlog.StaticCT)
	w.BootAll()
	heads := headsOfAPastHour(w, log, 2*half)
	w.handInAmongACrowd(heads[:half])
	between(w)
	w.handInAmongACrowd(heads[half:])
	w.allFound(time.Minute, heads)
	if got := w.logStatus(w.auditors[0]).Rate; got == api.RateWithin {
		return fmt.Errorf("a log with %d heads in an hour, of %d, is %s", len(heads), defaultBudget, got)
	}
	w.wantRate(api.RateProven)
	return nil
}

func TestAnHoursCountIsWholeThoughEachCounterMissedAPart(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const third = defaultBudget/3 + 1
		w, log := oldWorld(t, 3, 3, simlog.StaticCT)
		w.BootAll()
		heads := headsOfAPastHour(w, log, 3*third)
		for i, away := range w.auditors {
			w.Net.Partition(func(from, to string) bool { return (from == away) != (to == away) })
			time.Sleep(30 * time.Second)
			w.handInAmongACrowd(heads[i*third:][:third])
			time.Sleep(20 * time.Second)
		}
		w.Net.Partition(func(string, string) bool { return false })
		w.everyAuditor(2*time.Minute, "shows the excess", w.showsRate)
	})
}

func TestNewDisksBringNoLapsedReportOfAnHourBack(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", API: simlog.StaticCT, Size: 5000})
		w := newWorld(t, 3, 3, directory.Timing{Tick: 10 * time.Second, Poll: time.Minute, Lease: time.Hour}, sim.Log{Log: log})
		w.BootAll()
		w.handInAmongACrowd(headsOfAPastHour(w, log, defaultBudget+10))
		w.everyAuditor(5*time.Minute, "shows the excess", w.showsRate)
		time.Sleep(62 * time.Minute)
		w.wipe(w.auditors[0])
		w.Within(5*time.Minute, "the new disk is ready", func() bool { return w.answersReady(w.auditors[0]) })
		time.Sleep(30 * time.Second)
		w.wantRate(api.RateWithin)
	})
}

func TestAnHoursCountOutlivesTheDiskOfTheOnlyAuditor(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 1, simlog.StaticCT)
		w.BootAll()
		heads := headsOfAPastHour(w, log, defaultBudget+10)
		w.handInAmongACrowd(heads[:defaultBudget/2])
		w.wipeInTurn(w.auditors)
		w.handInAmongACrowd(heads[defaultBudget/2:])
		w.everyAuditor(time.Minute, "shows the excess", w.showsRate)
	})
}

func headsOfAPastHour(w *world, log *simlog.Log, count int64) (heads []head.Head) {
	hour := time.Now().Add(-3 * time.Hour).Truncate(time.Hour)
	for i := range count {
		heads = append(heads, w.Open(log.SignAt(1000+i, hour.Add(time.Duration(60+i)*time.Second)).Note))
	}
	return heads
}

func (w *world) handInAmongACrowd(heads []head.Head) {
	w.t.Helper()
	if got := w.giveAll(w.relays[0], heads); got[api.Durable] != len(heads) {
		w.t.Fatal(got)
	}
	w.Crowd(w.relays[0], 200)
	time.Sleep(20 * time.Second)
}

func TestTheHeadsOfAStandingReportOutliveAShortWindow(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const window = 2 * time.Minute
		log := taggingLog(simlog.StaticCT)
		w := newWorld(t, 3, 3, directory.Timing{Window: window}, sim.Log{Log: log})
		w.BootAll()
		time.Sleep(20 * time.Second)
		w.giveAll(w.relays[0], newTagger(w, log, simlog.TagTimestamp).many(defaultBudget+10))
		w.Crowd(w.relays[0], 200)
		name := w.auditors[0]
		w.Within(20*time.Second, "the log is reported", func() bool { return w.logStatus(name).OverBudget })
		w.Within(20*time.Second, "the report has its heads", func() bool { return w.showsRate(name) })
		time.Sleep(2 * window)
		w.wantRate(api.RateProven)
		var symptom error
		if !w.Get(name, "/v1/rate?origin="+log.Origin(), new(api.Heads)) {
			t.Fatal("/v1/rate does not answer")
		} else if !w.showsRate(name) {
			symptom = errors.New("the log stands reported, and /v1/rate shows no excess")
		}
		if symptom != nil {
			t.Error(symptom)
		}
	})
}

func TestALogIsNotShownAsOverABudgetThatHasBeenRaised(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := taggingLog(simlog.StaticCT)
		w := newWorld(t, 3, 1, directory.Timing{}, sim.Log{Log: log})
		w.BootAll()
		w.giveAll(w.relays[0], newTagger(w, log, simlog.TagTimestamp).many(defaultBudget+10))
		w.Crowd(w.relays[0], 200)
		w.everyAuditor(time.Minute, "reports the log", func(name string) bool { return w.logStatus(name).OverBudget })
		const raised = 7200
		w.amend(w.relays[0], func(spec *directory.Spec) { spec.Logs[0].HeadsPerHour = raised })
		w.awaitEdition()
		time.Sleep(time.Minute)
		var symptom error
		if got := w.logStatus(w.auditors[0]); got.OverBudget && got.HeadsPerHour == raised && !strings.Contains(got.RateDetail, fmt.Sprint(defaultBudget)) {
			symptom = fmt.Errorf("%d of %d is over budget, with no word of the former budget", got.HeadsLastHour, got.HeadsPerHour)
		}
		if symptom != nil {
			t.Error(symptom)
		}
	})
}

func TestHeadsCountThoughTheirHomesCrashRightAfterKeepingThem(t *testing.T) {
	for _, auditors := range []int{1, 3} {
		t.Run(fmt.Sprint(auditors), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, heads := justKeptAnExcess(t, auditors)
				for _, name := range w.auditors {
					w.Crash(name)
				}
				for _, name := range w.auditors {
					w.Boot(name)
				}
				w.allFound(time.Minute, heads)
				w.everyAuditor(time.Minute, "shows the excess", w.showsRate)
			})
		})
	}
}

// justKeptAnExcess returns just after the homes have kept the first of the heads, which takes an hour past its budget.
func justKeptAnExcess(t *testing.T, auditors int) (*world, []head.Head) {
	w, log := oldWorld(t, 3, auditors, simlog.StaticCT)
	w.BootAll()
	heads := headsOfAPastHour(w, log, defaultBudget+1)
	w.handInAmongACrowd(heads[1:])
	w.giveAll(w.relays[0], heads[:1])
	w.Crowd(w.relays[0], 200)
	lacks := func(name string) bool {
		_, held := w.Node(name).Auditor.Judge.Homes.Get(entry.HeadKey(heads[0]))
		return !held
	}
	for began := time.Now(); slices.ContainsFunc(w.auditors, lacks); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("the last head does not reach its homes")
		}
	}
	time.Sleep(20 * time.Millisecond)
	return w, heads
}

func TestHeadsCountThoughTheirHomesLoseTheirDisksRightAfterKeepingThem(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, heads := justKeptAnExcess(t, 3)
		for _, name := range w.homesOf(heads[0])[:2] {
			w.wipe(name)
		}
		w.allFound(2*time.Minute, heads)
		w.everyAuditor(2*time.Minute, "shows the excess", w.showsRate)
	})
}

func TestHeadsCountThoughTheirHomesStayDownRightAfterKeepingThem(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, heads := justKeptAnExcess(t, 3)
		homes := w.homesOf(heads[0])
		w.Crash(homes[0])
		w.Within(2*time.Minute, "the log is reported", func() bool { return w.logStatus(homes[2]).OverBudget })
	})
}

func TestMarksOfAnEarlierReleaseCountThoughTheLogHasTwoKeys(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := taggingLog(simlog.StaticCT)
		w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log})
		w.Amend(func(spec *directory.Spec) {
			spec.Logs[0].Keys = []string{simlog.New(simlog.Config{Origin: log.Origin(), KeyOf: "example.com/second-key"}).Key()}
		})
		w.BootAll()
		var heads []head.Head
		hour := time.Now().Add(-3 * time.Hour).Truncate(time.Hour)
		for i := range defaultBudget + 10 {
			heads = append(heads, w.Open(log.SignAt(log.Size(), hour.Add(time.Duration(60+i)*time.Second)).Note))
		}
		w.handInAmongACrowd(heads[:len(heads)/2])
		for _, name := range w.auditors {
			w.Disk(name).WriteSync(&kv.Batch{})
			w.Crash(name)
		}
		for _, name := range w.auditors {
			var formless kv.Batch
			w.Disk(name).Scan(kv.Key(kv.SpaceBudget), kv.End(kv.Key(kv.SpaceBudget)), func(key, value []byte) bool {
				if len(value) == 24 {
					formless.Set(slices.Clone(key), slices.Clone(value[:8]))
				}
				return true
			})
			if formless.Len() < len(heads)/2 {
				t.Fatalf("%s has %d marks", name, formless.Len())
			}
			w.Disk(name).WriteSync(&formless)
		}
		w.BootAll()
		w.handInAmongACrowd(heads[len(heads)/2:])
		w.everyAuditor(time.Minute, "shows the excess", w.showsRate)
		w.wantRate(api.RateProven)
	})
}
