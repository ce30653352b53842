package sim_test

import (
	"fmt"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestThePollenOfASlowlyPolledLogKeepsUp(t *testing.T) {
	for _, c := range []struct {
		api              simlog.API
		auditors, quorum int
		poll             time.Duration
	}{
		{simlog.Tiles, 5, 4, 30 * time.Second},
		{simlog.Tiles, 8, 6, 20 * time.Second},
		{simlog.RFC6962, 4, 3, 45 * time.Second},
		{simlog.RFC6962, 8, 6, 20 * time.Second},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				log := simlog.New(simlog.Config{Origin: "example.com/log", API: c.api, Size: 1001, Rate: 101, Interval: 2 * time.Second, KeepRequests: 1 << 20})
				w := newWorld(t, 3, c.auditors, directory.Timing{}, sim.Log{Log: log, HeadsPerHour: 3600})
				w.Amend(func(spec *directory.Spec) { spec.Quorum, spec.Logs[0].Poll = c.quorum, c.poll.String() })
				for _, name := range w.all { // Each auditor begins at another size.
					w.Boot(name)
					time.Sleep(c.poll / time.Duration(c.auditors))
				}
				time.Sleep(2 * c.poll)
				const rounds = 6
				before, began := len(log.Requests()), log.Head().Size
				var lag error
				for range rounds {
					size := log.Head().Size
					time.Sleep(c.poll)
					for _, relay := range w.relays {
						if pollen := w.pollenOfFirstLog(relay).Size(); pollen < size {
							lag = fmt.Errorf("%s has the pollen %d, an interval after the log had %d", relay, pollen, size)
						}
					}
				}
				w.checkFollowedPast(began)
				if lag != nil {
					t.Error(lag)
				}
				// A poll takes the head, and a proof or the tiles since the last poll.
				perPoll := float64(len(log.Requests())-before) / float64(rounds*c.auditors)
				if perPoll > 10 {
					t.Errorf("the log gets %.1f requests for each poll", perPoll)
				}
				t.Logf("%.1f requests for each poll", perPoll)
			})
		})
	}
}

func TestAForkOfASlowlyPolledLogShows(t *testing.T) {
	for _, api := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		t.Run(string(api), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				const poll = 40 * time.Second
				log := simlog.New(simlog.Config{Origin: "example.com/log", API: api, Size: 1000})
				w := newWorld(t, 3, 4, directory.Timing{}, sim.Log{Log: log})
				w.Amend(func(spec *directory.Spec) { spec.Logs[0].Poll = poll.String() })
				w.BootAll()
				time.Sleep(poll)
				view := log.Fork("victim", 1000).Lead(50)
				log.Show(view, w.auditors[0])
				w.held(2*poll, view.Head())
				log.Grow(333)
				for _, name := range w.all {
					w.Within(2*poll, name+" has the fork", func() bool { return len(w.Forks(name)) > 0 })
				}
			})
		})
	}
}

func TestHeadsThatUseUpTheBudgetDoNotStopThePollenOfAWitnessedLog(t *testing.T) {
	for name, sign := range map[string]func(*simlog.Log, int64) simlog.Head{
		"above the tip":  func(log *simlog.Log, i int64) simlog.Head { return log.Sign(501 + i) },
		"the tip's tree": func(log *simlog.Log, i int64) simlog.Head { return log.Sign(500, fmt.Sprint("Extension: ", i)) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log := unpolledWorldAtRest(t)
				w.Traffic(w.relays, 60)
				w.becomesPollen(log, 500)
				for i := range int64(160) {
					w.Node(w.auditors[0]).Auditor.Judge.Publish(w.Open(sign(log, i).Note))
				}
				time.Sleep(5 * time.Second)
				w.becomesPollen(log, 700)
				w.becomesPollen(log, 800)
			})
		})
	}
}

func TestRelaysGetNoMoreTipsOfAWitnessedLogThanItsBudget(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := unpolledWorldAtRest(t)
		for size := int64(500); size < 700; size++ {
			w.mustCosign(w.auditors[0], log.Branch, size)
		}
		time.Sleep(10 * time.Second)
		if held, budget := len(w.public(w.relays[0])), w.Directory().Logs().All()[0].HeadsPerHour; held != budget {
			t.Errorf("the relay has %d heads, with a budget of %d", held, budget)
		}
	})
}

// witnessBacklog puts more heads through witness calls than the budget has places.
func (w *world) witnessBacklog(log *simlog.Log) {
	for size := int64(500); size <= 660; size++ {
		for _, auditor := range w.auditors {
			w.mustCosign(auditor, log.Branch, size)
		}
	}
}

func TestThePollenOfAWitnessedLogGoesOnAfterABacklogOfCalls(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := unpolledWorldAtRest(t)
		w.Traffic(w.relays, 60)
		w.witnessBacklog(log)
		for _, size := range []int64{700, 800} {
			time.Sleep(31 * time.Second) // Just within the budget.
			w.becomesPollen(log, size)
		}
	})
}

func TestPastItsBudgetAWitnessedLogsTipsGoToRelaysAtTheBudgetsPace(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := unpolledWorldAtRest(t)
		w.witnessBacklog(log)
		time.Sleep(5 * time.Second)
		before := len(w.public(w.relays[0]))
		for i := range int64(300) {
			time.Sleep(time.Second)
			w.mustCosign(w.auditors[int(i)%len(w.auditors)], log.Branch, 700+i)
		}
		time.Sleep(10 * time.Second)
		if extra := len(w.public(w.relays[0])) - before; extra < 9 || extra > 10 {
			t.Errorf("the relay got %d more heads in five minutes, with a budget of 120 an hour", extra)
		}
	})
}

// becomesPollen has every auditor cosign a size of the first log, and waits for that pollen.
func (w *world) becomesPollen(log *simlog.Log, size int64) {
	for _, auditor := range w.auditors {
		w.mustCosign(auditor, log.Branch, size)
	}
	w.Within(time.Minute, "the head is pollen", func() bool { return w.pollenOfFirstLog(w.relays[0]).Size() == size })
}

func TestARelayKeepsItsBranchWhileBothSidesOfAForkHaveAQuorum(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := logOfSize(simlog.Tiles, 1000)
		w := newWorld(t, 3, 8, directory.Timing{}, sim.Log{Log: log})
		w.Amend(func(spec *directory.Spec) { spec.Quorum = 3 })
		w.BootAll()
		w.pollenReaches(20*time.Second, 1000)
		const step = 10 // The rest of a size tells its branch.
		log.Show(log.Fork("victim", 1000).Lead(3), w.auditors[:4]...)
		log.Grow(step)
		time.Sleep(5 * time.Second)
		branches := map[string]int64{}
		for _, relay := range w.relays {
			branches[relay] = w.logStatus(relay).Size % step
		}
		for range 100 {
			log.Grow(step)
			time.Sleep(time.Second)
			for relay, branch := range branches {
				if size := w.logStatus(relay).Size; size%step != branch {
					t.Fatalf("%s has changed branch, to size %d", relay, size)
				}
			}
		}
	})
}
