package sim_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

// cosign has an auditor witness a size of a branch, and answers a 409 as a log does.
func (w *world) cosign(auditor string, branch *simlog.Branch, size int64) bool {
	var old int64
	for range 3 {
		code, next := w.call(auditor, branch, old, size)
		if old = next; code != http.StatusConflict || old > size {
			return code == http.StatusOK
		}
	}
	return false
}

// call makes one witness call, and returns its status with the size that a 409 names.
func (w *world) call(auditor string, branch *simlog.Branch, old, size int64) (code int, named int64) {
	body := fmt.Appendf(nil, "old %d\n", old)
	for _, hash := range branch.Proof(old, size) {
		body = fmt.Appendln(body, hash)
	}
	answer := w.Request(auditor, http.MethodPost, "/add-checkpoint", fmt.Appendf(body, "\n%s", branch.Sign(size).Note))
	_, _ = fmt.Sscan(answer.Body.String(), &named)
	return answer.Code, named
}

func (w *world) mustCosign(auditor string, branch *simlog.Branch, size int64) {
	w.t.Helper()
	if !w.cosign(auditor, branch, size) {
		w.t.Fatalf("%s does not cosign size %d", auditor, size)
	}
}

func (w *world) pollenOfFirstLog(relay string) head.Head {
	grain, _ := w.Node(relay).Relay.Pollen().Of(w.Directory().Logs().All()[0].ID())
	return grain.Head
}

func TestAnAuditorOnAnEmptyDiskTakesNoClientsHeadForItsBranch(t *testing.T) {
	for name, hasPledged := range map[string]bool{"a lost disk": true, "a new auditor": false} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000})
				w := newWorld(t, 3, 6, directory.Timing{}, sim.Log{Log: log, NoURL: true})
				subject := w.auditors[5]
				for _, name := range w.all {
					if w.Boot(name); name == subject && !hasPledged {
						w.Crash(name)
					}
				}
				w.Traffic(w.relays, 60)
				time.Sleep(30 * time.Second)
				for size := int64(1000); size <= 1300; size += 100 {
					w.mustCosign(w.auditors[0], log.Branch, size)
				}
				fork := log.Fork("victim", 700).Sign(777)
				w.mustGive(w.relays[0], fork)
				w.mustGive(w.relays[0], log.Sign(777))
				time.Sleep(10 * time.Second)
				w.wipe(subject)
				w.Within(30*time.Second, "the auditor has the verdicts of the others", func() bool {
					if isForIt(w.Verdict(subject, w.Open(fork.Note))) {
						t.Fatal("the fork is consistent")
					}
					return w.Verdict(subject, w.Open(log.Sign(1000).Note)) == api.Consistent && w.logStatus(subject).Size == 1300
				})
				w.mustCosign(subject, log.Branch, 1400)
			})
		})
	}
}

func TestALieAtTheFirstPollAfterALostDiskIsTheFork(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000})
		w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log})
		w.BootAll()
		time.Sleep(5 * time.Second)
		cosigned, view := w.Open(log.Head().Note), log.Fork("view", 900).Lead(50)
		log.Show(view, w.auditors[0])
		w.wipe(w.auditors[0])
		w.exposed(30*time.Second, view.Head())
		time.Sleep(5 * time.Second)
		if own, lie := w.Verdict(w.auditors[0], cosigned), w.Verdict(w.auditors[0], w.Open(view.Head().Note)); own != api.Consistent || lie != api.Conflicting {
			t.Errorf("the head that it cosigned is %q, and the lie %q", own, lie)
		}
	})
}

// frontOf gives one auditor a front.
func (w *world) frontOf(auditor string, f front) *world {
	w.Prepare = func(env *host.Env) {
		if env.Self == auditor {
			env.LogClient.Transport = fronted{f, env.LogClient.Transport}
		}
	}
	return w
}

func TestAHomeThatCannotReachTheLogHidesNoForkAndGetsNoLogBlamed(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 3, simlog.Tiles)
		w.Amend(func(spec *directory.Spec) { spec.Timing.Withholding = time.Minute })
		w.frontOf(w.auditors[0], refusing(http.StatusForbidden, "", func(*http.Request) bool { return true })()).startBusy()
		time.Sleep(15 * time.Second)
		var forks []simlog.Head
		for i := range int64(20) {
			forks = append(forks, oldFork(log, 100_001+i*10_007))
			w.mustGive(w.relays[0], forks[i])
			w.mustGive(w.relays[0], signOld(log.Branch, 1_000_001+i*10_007))
		}
		time.Sleep(30 * time.Second)
		for _, fork := range forks {
			w.exposed(0, fork)
		}
		w.everyAuditor(0, "has a verdict on each head", func(name string) bool { return w.logStatus(name).Unresolved == 0 })
		w.notReported(time.Minute)
	})
}

func TestPollenFollowsACheckpointThatLagsBehindTheWitnessCalls(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const lag = 40
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 100})
		w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log, HeadsPerHour: 36000})
		// The log serves the tiles of heads that its checkpoint has not reached.
		var served atomic.Int64
		served.Store(100)
		w.behind(func() front { return servingHead(func() []byte { return log.Sign(served.Load()).Note }) }).BootAll()
		for range 2 * lag {
			size := log.Grow(1).Size
			for _, auditor := range w.auditors {
				w.mustCosign(auditor, log.Branch, size)
			}
			served.Store(max(size-lag, 100))
			time.Sleep(250 * time.Millisecond)
		}
		w.Within(10*time.Second, "the pollen is the head that the log serves", func() bool { return w.pollenOfFirstLog(w.relays[0]).Size() == served.Load() })
	})
}

// servingHead answers polls with the given checkpoint, unless that is nil.
func servingHead(note func() []byte) front {
	return func(r *http.Request) *http.Response {
		if !strings.HasSuffix(r.URL.Path, "/checkpoint") {
			return nil
		}
		body := note()
		if body == nil {
			return nil
		}
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(body))}
	}
}

func TestThePollenOfAnIdleCTLogIsRenewed(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", API: simlog.StaticCT, Size: 100})
		w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log})
		var served atomic.Pointer[simlog.Head]
		served.Store(new(log.SignAt(100, time.Now().Add(-13*day))))
		w.behind(func() front { return servingHead(func() []byte { return served.Load().Note }) }).BootAll()
		for range 2 {
			w.Within(20*time.Second, "the pollen is the head that the log serves", sim.Every(w.relays, func(name string) bool {
				return w.pollenOfFirstLog(name).ID() == w.Open(served.Load().Note).ID()
			}))
			served.Store(new(log.SignAt(100, time.Now())))
		}
	})
}

// replayedAfterStalePolls hands in the past of a slow log, whose first answers to a new auditor were a day old.
func replayedAfterStalePolls(t *testing.T, kind simlog.API, stale int64, header http.Header) (*world, *simlog.Log) {
	const interval = 10 * time.Minute
	log := simlog.New(simlog.Config{Origin: "example.com/log", API: kind, Size: 1e6, Rate: 0.02, Interval: interval})
	w := newWorld(t, 3, 1, directory.Timing{}, sim.Log{Log: log})
	var polls atomic.Int64
	cache := servingHead(func() []byte {
		if polls.Add(1) > stale {
			return nil
		}
		return log.HeadAt(time.Now().Add(-201 * interval)).Note
	})
	w.frontOf(w.auditors[0], func(r *http.Request) *http.Response {
		answer := cache(r)
		if answer != nil {
			answer.Header = header
		}
		return answer
	}).startBusy()
	time.Sleep(20 * time.Second)
	var history []head.Head
	for i := range 200 {
		history = append(history, w.Open(log.HeadAt(time.Now().Add(-time.Duration(i)*interval)).Note))
	}
	w.giveAll(w.relays[0], history)
	return w, log
}

func TestAStaleFirstAnswerDatesNoHead(t *testing.T) {
	for name, c := range map[string]struct {
		api    simlog.API
		polls  int64
		header http.Header
	}{
		"once":                              {simlog.Tiles, 1, nil},
		"for a while, with its signed time": {simlog.StaticCT, 5, nil},
		"for a while, with its age":         {simlog.Tiles, 5, http.Header{"Age": {"120000"}}},
		"for a while, with its date":        {simlog.Tiles, 5, http.Header{"Date": {"Thu, 30 Dec 1999 14:30:00 GMT"}}},
		"for a while, with its file's date": {simlog.Tiles, 5, http.Header{"Last-Modified": {"Thu, 30 Dec 1999 14:30:00 GMT"}}},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, _ := replayedAfterStalePolls(t, c.api, c.polls, c.header)
				w.notReported(30 * time.Second)
			})
		})
	}
}

func TestTilesThatComeBackInTimeAreNotWithheld(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000})
		w := newWorld(t, 3, 1, directory.Timing{Withholding: 110 * time.Second}, sim.Log{Log: log})
		w.BootAll()
		log.Set(simlog.Withhold)
		log.Grow(1000)
		w.notReported(104 * time.Second)
		log.Set()
		w.notReported(40 * time.Second)
	})
}

func TestALieAtTheFirstPollAfterARestoreIsTheFork(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000})
		w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log})
		w.BootAll()
		backup := w.Disk(w.auditors[0]).CrashImage()
		cosigned, view := w.Open(log.Grow(500).Note), log.Fork("view", 1200).Lead(50)
		time.Sleep(10 * time.Second)
		log.Show(view, w.auditors[0])
		w.SetDisk(w.auditors[0], backup)
		w.Boot(w.auditors[0])
		w.exposed(30*time.Second, view.Head())
		time.Sleep(15 * time.Second)
		if own, lie := w.Verdict(w.auditors[0], cosigned), w.Verdict(w.auditors[0], w.Open(view.Head().Note)); own != api.Consistent || lie != api.Conflicting {
			t.Errorf("the head that it cosigned is %q, and the lie %q", own, lie)
		}
	})
}

func TestALogThatGoesBackOnAnotherBranchIsProvenToHaveForked(t *testing.T) {
	for _, kind := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		t.Run(string(kind), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				log := simlog.New(simlog.Config{Origin: "example.com/log", API: kind, Size: 2000})
				w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log})
				w.BootAll()
				log.Grow(10)
				time.Sleep(5 * time.Second)
				back := log.Fork("back", 900).Lead(-510)
				log.Show(back)
				w.exposed(30*time.Second, back.Head())
			})
		})
	}
}

func TestTwoHeadsAboveABranchThatStandsStillAreProvenToConflict(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 2000})
		w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log})
		w.behind(func() front { return servingHead(func() []byte { return log.Sign(1000).Note }) }).startBusy()
		fork := log.Fork("victim", 1200).Sign(1500)
		w.mustGive(w.relays[0], fork)
		w.mustGive(w.relays[0], log.Sign(1600))
		w.exposed(30*time.Second, fork)
	})
}

func TestHeadsOfTheLargestSizesStopNoAuditor(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 3, simlog.Tiles)
		w.startBusy()
		w.mustGive(w.relays[0], log.SignRoot(1<<62-1, simlog.Hash{1}, time.Now()))
		body := fmt.Appendf(nil, "old %d\n\n%s", firstSize, log.SignRoot(1<<62, simlog.Hash{1}, time.Now()).Note)
		if got := w.Request(w.auditors[0], http.MethodPost, "/add-checkpoint", body).Code; got != http.StatusBadRequest {
			t.Errorf("size 2^62 got %d", got)
		}
		time.Sleep(time.Minute) // The simulated clock stands still while anything spins.
		fork := oldFork(log, 777_777)
		w.mustGive(w.relays[0], fork)
		w.exposed(10*time.Second, fork)
	})
}

func TestReplaysOfFoldedHeadsCountOnce(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000})
		w := newWorld(t, 3, 3, directory.Timing{Window: 10 * time.Second}, sim.Log{Log: log}).startBusy()
		time.Sleep(5 * time.Second)
		var heads []head.Head
		for range 50 {
			heads = append(heads, w.Open(log.Grow(1).Note))
		}
		log.Grow(100)
		for i := range 4 {
			w.notReported(25 * time.Second)
			if w.Verdict(w.auditors[0], heads[0]) != "" {
				t.Fatal("the heads are not folded")
			}
			w.giveAll(w.relays[i%3], heads)
		}
		if w.notReported(5 * time.Second); w.logStatus(w.auditors[0]).HeadsLastHour < len(heads) {
			t.Error("the heads were not counted at all")
		}
	})
}

func TestAReportOfTaggingOutlivesALostDisk(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := taggingLog(simlog.Tiles)
		g := newTagger(watching(t, 3, log), log, simlog.TagExtension)
		g.giveAll(g.relays[0], g.many(2*defaultBudget))
		g.everyAuditor(10*time.Second, "shows the rate", g.showsRate)
		g.wipe(g.auditors[0])
		g.Within(time.Minute, "the auditor is ready", func() bool { return g.Status(g.auditors[0]).Ready })
		g.everyAuditor(0, "shows the rate", g.showsRate)
	})
}

func TestPollenComesBackWhenALogSignsItsStandingTreeWithANewKey(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const origin = "example.com/log"
		before := simlog.New(simlog.Config{Origin: origin, Size: 1000, KeyOf: "example.com/old-key"})
		after := simlog.New(simlog.Config{Origin: origin, Size: 1000})
		var signer atomic.Pointer[simlog.Log]
		signer.Store(before)
		w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: before})
		w.behind(func() front { return servingHead(func() []byte { return signer.Load().Head().Note }) }).BootAll()
		hasPollen := sim.Every(w.relays, func(name string) bool {
			h := w.pollenOfFirstLog(name)
			_, err := w.Directory().Logs().Open(h.Bytes())
			return err == nil && w.logStatus(name).Size == 1000
		})
		w.Within(10*time.Second, "there is pollen", hasPollen)
		signer.Store(after)
		d := w.Amend(func(spec *directory.Spec) { spec.Logs[0].Key = after.Key() })
		for _, name := range w.all {
			_ = w.Node(name).Env.Directory.Offer(d.Bytes()) // Another node may have been faster.
		}
		w.Within(20*time.Second, "there is pollen under the new key", hasPollen)
		w.wipe(w.relays[0])
		w.Within(20*time.Second, "also at a new relay", hasPollen)
	})
}

// The calls have no signed time, and anyone can replay a log's past as the same calls.
func TestALogWithoutAURLThatCallsTooOftenIsNeverWithinItsBudget(t *testing.T) {
	for name, timestamped := range map[string]bool{"with signed times": true, "without": false} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000, Timestamped: timestamped})
				w := newWorld(t, 3, 1, directory.Timing{}, sim.Log{Log: log, NoURL: true})
				w.BootAll()
				for range 2 * defaultBudget {
					w.mustCosign(w.auditors[0], log.Branch, log.Grow(1).Size)
				}
				time.Sleep(10 * time.Second)
				if stored := len(w.public(w.relays[0])); stored > defaultBudget+1 {
					t.Errorf("a relay stores %d of its heads", stored)
				}
				// Without signed times, these are the very calls that anyone can replay from an honest log's past.
				w.wantRate(map[bool]api.Rate{true: api.RateProven, false: api.RateUnknown}[timestamped])
			})
		})
	}
}

// Without signed times or dates in its headers, this looks like a log that stood still and then signed a burst of tags.
func TestACacheThatStaysStaleGetsNoLogReported(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _ := replayedAfterStalePolls(t, simlog.Tiles, 5, nil)
		time.Sleep(30 * time.Second)
		var symptom error
		if w.logStatus(w.auditors[0]).OverBudget {
			symptom = errors.New("an honest log is reported as suspected")
			w.wantRate(api.RateSuspected)
		}
		knownbug.Expect(t, "K28", symptom)
	})
}

// Such a log's covered heads are refused, and that must cost neither a proof nor a fork.
func TestALogWhoseCacheFeignsABurstIsOnlySuspectedAndItsClientsLoseNothing(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := replayedAfterStalePolls(t, simlog.Tiles, 5, nil)
		time.Sleep(30 * time.Second)
		w.wantRate(api.RateSuspected)
		size := log.Size() - 100
		unseen := w.Open(log.Sign(size).Note)
		got := w.HandIn(w.relays[1], w.NewClient(), unseen)
		if got.Reason != api.HeadRate || head.CheckConsistency(unseen.Tree(), w.Open([]byte(got.Common)).Tree(), got.Proof) != nil {
			t.Errorf("a covered head gets %+v", got)
		}
		fork := log.Fork("victim", size-1).Sign(size)
		w.giveAmongCrowds(fork)
		w.exposed(20*time.Second, fork)
	})
}

func TestALogWhoseURLIsRemovedHasNoFailingPoll(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 1, simlog.Tiles)
		w.BootAll()
		log.Set(simlog.Dark)
		w.everyAuditor(10*time.Second, "shows the failure", func(name string) bool { return w.logStatus(name).PollError != "" })
		if err := w.Node(w.auditors[0]).Env.Directory.Offer(w.Amend(func(spec *directory.Spec) { spec.Logs[0].URL = "" }).Bytes()); err != nil {
			t.Fatal(err)
		}
		w.everyAuditor(10*time.Second, "shows none", func(name string) bool { return w.logStatus(name).PollError == "" })
	})
}

func TestAnAuditorOnAnEmptyDiskKeepsTheBranchOfARetiredLog(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 3000})
		w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log})
		w.BootAll()
		fork := log.Fork("victim", 70).Sign(77)
		w.mustGive(w.relays[0], log.Sign(77))
		w.mustGive(w.relays[0], fork)
		for range 10 {
			w.Crowd(w.relays[0], 60)
			time.Sleep(time.Second)
		}
		w.exposed(10*time.Second, fork)
		time.Sleep(5 * time.Second)
		for _, name := range w.all {
			w.Crash(name)
		}
		time.Sleep(150 * time.Minute) // The blocks leave the feeds, so records come by size.
		w.Amend(func(spec *directory.Spec) { spec.Logs[0].Retired = true })
		w.BootAll()
		time.Sleep(2 * time.Minute)
		for _, name := range w.auditors {
			w.wipe(name)
			time.Sleep(20 * time.Second)
			if size, verdict := w.logStatus(name).Size, w.Verdict(name, w.Open(fork.Note)); size != 3000 || verdict != api.Conflicting {
				t.Errorf("%s follows size %d, and finds the fork %q", name, size, verdict)
			}
		}
	})
}
