package sim_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

func retire(spec *directory.Spec) { spec.Logs[0].Retired = true }

func TestARetiredLogThatStillAnswersHasItsHeadsJudged(t *testing.T) {
	for _, kind := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		for _, fromTheStart := range []bool{true, false} {
			t.Run(fmt.Sprint(kind, ", from the start: ", fromTheStart), func(t *testing.T) {
				simulate(t, func(t *testing.T) { judgeRetired(t, kind, fromTheStart) })
			})
		}
	}
}

func judgeRetired(t *testing.T, kind simlog.API, fromTheStart bool) {
	const size = 10_000_000
	log := simlog.New(simlog.Config{Origin: "example.com/log", API: kind, Size: size})
	w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log})
	if fromTheStart {
		w.Amend(retire)
	}
	w.BootAll()
	time.Sleep(time.Minute)
	if !fromTheStart {
		w.amend(w.auditors[0], retire)
	}
	time.Sleep(time.Minute)
	before := len(log.Requests())
	time.Sleep(10 * time.Minute)
	if asked := log.Requests()[before:]; len(asked) > 0 {
		t.Errorf("with no head to judge, the log was asked %v", asked[0])
	}

	fork := log.Fork("victim", 5000).Sign(5001)
	w.giveAmongCrowds(fork)
	w.exposed(time.Minute, fork)
	log.Grow(1000) // Its last entries came after the last poll.
	old, last := log.Sign(7001), log.Sign(size+1000)
	w.giveAmongCrowds(old)
	w.giveAmongCrowds(last)
	time.Sleep(time.Minute)
	for _, name := range w.auditors {
		for h, want := range map[*simlog.Head]string{&fork: api.Conflicting, &old: api.Consistent, &last: api.Consistent} {
			if got := w.Verdict(name, w.Open(h.Note)); got != want {
				t.Errorf("%s finds size %d %q, want %q", name, h.Size, got, want)
			}
		}
	}
}

func TestARetiredLogThatWasDownAtFirstHasALargerForkProven(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000})
		w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log})
		w.Amend(retire)
		log.Set(simlog.Dark)
		w.BootAll()
		time.Sleep(time.Minute)
		w.giveAmongCrowds(log.Sign(400))
		w.Within(time.Minute, "the client's head begins the branch", sim.Every(w.auditors, func(name string) bool { return w.logStatus(name).Size == 400 }))
		log.Set()
		fork := log.Fork("victim", 600).Sign(700)
		w.giveAmongCrowds(fork)
		w.exposed(time.Minute, fork)
	})
}

// giveAmongCrowds hands in a head with crowds that bring no other.
func (w *world) giveAmongCrowds(h simlog.Head) {
	w.mustGive(w.relays[0], h)
	for range 10 {
		w.Crowd(w.relays[0], 60)
		time.Sleep(time.Second)
	}
}

func TestAllAuditorsReachARetiredLogsLastHead(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", API: simlog.RFC6962, Size: 1000})
		w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log})
		w.BootAll()
		time.Sleep(time.Minute)
		w.amend(w.auditors[0], retire)
		time.Sleep(time.Minute)
		log.Grow(4000)
		for size := int64(1200); size < 4800; size += 300 {
			w.mustGive(w.relays[0], log.Sign(size))
		}
		w.giveAmongCrowds(log.Sign(4900))
		w.Within(time.Minute, "every auditor is at the log's last head, with nothing open", sim.Every(w.auditors, func(name string) bool {
			status := w.logStatus(name)
			return status.Size == 5000 && status.Unresolved == 0
		}))
		before := len(log.Requests())
		time.Sleep(10 * time.Minute)
		if asked := log.Requests()[before:]; len(asked) > len(w.auditors) {
			t.Errorf("with no head left to judge, the log was asked %d times", len(asked))
		}
	})
}

func TestAWitnessCallBeginsNoBranchOfARetiredLogThatAnswers(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000})
		w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log})
		w.Amend(retire)
		w.BootAll()
		time.Sleep(time.Minute)
		fork := log.Fork("victim", 600).Sign(700)
		if got := w.firstCall(fork); got == http.StatusOK {
			t.Error("the fork is cosigned")
		}
		w.exposed(time.Minute, fork)
	})
}

func TestAClientsHeadDoesNotMoveARetiredLogsBranch(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", API: simlog.RFC6962, Size: 1000})
		w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log})
		var hides atomic.Bool // It proves larger heads, but shows none of them to all.
		w.behind(refusing(http.StatusNotFound, "", func(r *http.Request) bool {
			return hides.Load() && strings.HasSuffix(r.URL.Path, "get-sth")
		})).BootAll()
		time.Sleep(time.Minute)
		w.amend(w.auditors[0], retire)
		hides.Store(true)
		log.Grow(1000)
		time.Sleep(time.Minute)
		hidden := log.Sign(1500)
		w.giveAmongCrowds(hidden)
		time.Sleep(time.Minute)
		for _, name := range w.auditors {
			if size, verdict := w.logStatus(name).Size, w.Verdict(name, w.Open(hidden.Note)); size != 1000 || verdict != api.Unresolved {
				t.Errorf("%s follows size %d, and finds the hidden head %q", name, size, verdict)
			}
		}
	})
}

func TestAWitnessCallDuringTheSearchBeginsNoBranchOfARetiredLog(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000})
		w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log})
		logs := w.Amend(retire).Spec().Logs
		w.Amend(func(spec *directory.Spec) { spec.Logs = nil })
		w.BootAll()
		time.Sleep(time.Minute)
		w.amend(w.auditors[0], func(spec *directory.Spec) { spec.Logs = logs })
		fork := log.Fork("victim", 600).Sign(700)
		if got := w.firstCall(fork); got == http.StatusOK {
			t.Error("the fork is cosigned")
		}
		w.exposed(time.Minute, fork)
	})
}

func TestAFirstCallDoesNotWaitTwiceForARetiredLogThatHangs(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000})
		w := newWorld(t, 4, 3, directory.Timing{}, sim.Log{Log: log})
		w.Amend(retire)
		w.behind(refusing(http.StatusBadGateway, "", func(r *http.Request) bool {
			<-r.Context().Done()
			return true
		})).BootAll()
		time.Sleep(time.Minute)
		w.Net.Partition(func(from, to string) bool { return from == w.relays[0] || to == w.relays[0] })
		if got := w.firstCall(log.Head()); got != http.StatusOK {
			t.Errorf("the call gets %d", got)
		}
	})
}

func TestAFirstCallHidesNoForkOfARetiredLogThatAnswersSlowly(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000})
		w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log})
		w.Amend(retire)
		w.behind(refusing(http.StatusBadGateway, "", func(r *http.Request) bool {
			return !clock.Sleep(r.Context(), 1300*time.Millisecond)
		})).BootAll()
		time.Sleep(time.Minute)
		fork := log.Fork("victim", 600).Sign(700)
		w.firstCall(fork)
		w.exposed(time.Minute, fork)
	})
}

func TestARetiredLogThatWasDownWhenItsBranchBeganIsAskedAgain(t *testing.T) {
	for name, bring := range map[string]func(*world, simlog.Head){
		"by a call":   func(w *world, h simlog.Head) { w.firstCall(h) },
		"by a client": (*world).giveAmongCrowds,
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000})
				w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log})
				w.Amend(retire)
				log.Set(simlog.Dark)
				w.BootAll()
				time.Sleep(time.Minute)
				fork := log.Fork("victim", 600).Sign(700)
				bring(w, fork)
				time.Sleep(time.Minute)
				log.Set()
				w.exposed(time.Minute, fork)
			})
		})
	}
}

func TestARetiredLogThatHasAnsweredIsNotPolledAfterARestart(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000})
		w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log, HeadsPerHour: 3600}).startBusy()
		time.Sleep(10 * time.Second)
		last := log.Grow(10)
		time.Sleep(10 * time.Second)
		for i := range 200 {
			w.mustGive(w.relays[0], log.Sign(last.Size, fmt.Sprint("Timestamp: ", i)))
		}
		time.Sleep(20 * time.Second)
		w.amend(w.auditors[0], retire)
		time.Sleep(20 * time.Second)
		asked := len(log.Requests())
		for _, name := range w.auditors {
			w.Boot(name)
			time.Sleep(10 * time.Second)
		}
		if more := len(log.Requests()) - asked; more > 0 {
			t.Errorf("the log got %d requests", more)
		}
	})
}

func TestARetiredLogThatGrowsIsLeftAloneOnceItsHeadsAreJudged(t *testing.T) {
	for _, kind := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		for _, auditors := range []int{3, 7} {
			t.Run(fmt.Sprint(kind, ", ", auditors, " auditors"), func(t *testing.T) {
				simulate(t, func(t *testing.T) { leaveRetiredAlone(t, kind, auditors) })
			})
		}
	}
}

func leaveRetiredAlone(t *testing.T, kind simlog.API, auditors int) {
	log := simlog.New(simlog.Config{Origin: "example.com/log", API: kind, Size: 1000})
	w := newWorld(t, 3, auditors, directory.Timing{}, sim.Log{Log: log})
	w.BootAll()
	time.Sleep(time.Minute)
	w.amend(w.auditors[0], retire)
	time.Sleep(time.Minute)
	grow := func() {
		for range 6000 {
			log.Grow(1)
			time.Sleep(10 * time.Millisecond)
		}
	}
	grow()
	h := log.Sign(1500)
	w.mustGive(w.relays[0], h)
	w.Traffic(w.relays[:1], 60)
	grow()
	if got := w.Verdict(w.auditors[0], w.Open(h.Note)); got != api.Consistent {
		t.Fatalf("the head is %q", got)
	}
	before := len(log.Requests())
	for range 3 {
		grow()
	}
	if asked := log.Requests()[before:]; len(asked) > 0 {
		t.Errorf("the log still gets %d requests in three minutes, first %v", len(asked), asked[0])
	}
	for _, name := range w.auditors {
		if open := w.logStatus(name).Unresolved; open > 0 {
			t.Errorf("%s has %d heads open", name, open)
		}
	}
}

func TestARetiredLogThatServesEachAuditorAnotherLastHeadIsExposed(t *testing.T) {
	for _, kind := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		t.Run(string(kind), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				log := simlog.New(simlog.Config{Origin: "example.com/log", API: kind, Size: 1000})
				w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log})
				w.BootAll()
				time.Sleep(time.Minute)
				w.amend(w.auditors[0], retire)
				time.Sleep(time.Minute)
				log.Grow(500)
				log.Show(log.Fork("fork", 1200).Lead(100), w.auditors[1])
				w.giveAmongCrowds(log.Sign(1100))
				w.everyAuditor(time.Minute, "has the fork", func(name string) bool { return len(w.Forks(name)) > 0 })
			})
		})
	}
}

// firstCall asks the first auditor to begin its chain at h.
func (w *world) firstCall(h simlog.Head) (status int) {
	return w.Request(w.auditors[0], http.MethodPost, "/add-checkpoint", append([]byte("old 0\n\n"), h.Note...)).Code
}
