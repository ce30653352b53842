package sim_test

import (
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/rig/frames"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/flow/runner"
	"keelstone.example/treepollen/internal/shared/home"
	"keelstone.example/treepollen/internal/shared/receipt"
)

// slowProofs delays each request for a proof, and counts them.
type slowProofs struct {
	mu                         sync.Mutex
	asked, abandoned, mostOpen int
}

func (s *slowProofs) front() front {
	open := 0
	return func(r *http.Request) *http.Response {
		if !strings.Contains(r.URL.Path, "consistency") {
			return nil
		}
		s.mu.Lock()
		open++
		s.asked, s.mostOpen = s.asked+1, max(s.mostOpen, open)
		s.mu.Unlock()
		waited := clock.Sleep(r.Context(), 3*time.Second)
		s.mu.Lock()
		defer s.mu.Unlock()
		if open--; !waited {
			s.abandoned++
		}
		return nil
	}
}

func TestASlowLogGetsEachQuestionOnceAndFewAtATime(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const heads, inBulk, inReview = 400, 64, 16
		var slow slowProofs
		w, log := oldWorld(t, 5, 3, simlog.RFC6962)
		w.behind(slow.front).BootAll()
		exit, fork := w.bareExit(w.relays[0]), oldFork(log, 5_000_000)
		for _, h := range append(w.oldHeads(log, 1000, 3001, heads-1), w.Open(fork.Note)) {
			exit.Offer(w.auditors[0], frames.Lane{At: runner.Entry}, frames.Item{Offer: frames.OfferOf(h.Bytes())})
		}
		held := w.held(5*time.Second, fork)
		decided := w.everyAuditor(2*time.Minute, "has decided all heads", func(name string) bool { return w.logStatus(name).Unresolved == 0 })
		w.exposed(5*time.Second, fork)
		slow.mu.Lock()
		defer slow.mu.Unlock()
		t.Logf("held after %v, all decided %v later; %d requests", held, decided, slow.asked)
		if slow.asked > heads || slow.abandoned > 0 || slow.mostOpen > inBulk+inReview {
			t.Errorf("%d heads cost %d requests; %d were abandoned, and one auditor had %d open", heads, slow.asked, slow.abandoned, slow.mostOpen)
		}
	})
}

func TestALogThatFailsEveryLinkIsNotAskedForMore(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const heads, triesEach = 400, 12 // as many as the growing pauses leave room for in two minutes
		var isDown atomic.Bool
		var asked atomic.Int64
		w, log := oldWorld(t, 5, 1, simlog.RFC6962)
		w.behind(func() front {
			return func(r *http.Request) *http.Response {
				if !isDown.Load() || !strings.Contains(r.URL.Path, "consistency") {
					return nil
				}
				asked.Add(1)
				return &http.Response{StatusCode: http.StatusBadGateway, Body: http.NoBody}
			}
		}).BootAll()
		isDown.Store(true)
		exit, fork := w.bareExit(w.relays[0]), oldFork(log, 5_000_000)
		for _, h := range append(w.oldHeads(log, 1000, 3001, heads-1), w.Open(fork.Note)) {
			exit.Offer(w.auditors[0], frames.Lane{At: runner.Entry}, frames.Item{Offer: frames.OfferOf(h.Bytes())})
		}
		w.held(10*time.Second, fork)
		if time.Sleep(2 * time.Minute); asked.Load() > heads*triesEach {
			t.Errorf("%d heads cost %d requests", heads, asked.Load())
		}
		isDown.Store(false)
		w.everyAuditor(2*time.Minute, "has decided all heads", func(name string) bool { return w.logStatus(name).Unresolved == 0 })
		w.exposed(5*time.Second, fork)
	})
}

func TestHeadsThatOnlyWaitTheirTurnAtALogStayAtTheirHomes(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const heads = 1200 // Three auditors need three seconds for them.
		w, log := oldWorld(t, 5, 3, simlog.RFC6962)
		w.behind(refusing(0, "", func(r *http.Request) bool {
			return strings.Contains(r.URL.Path, "consistency") && !clock.Sleep(r.Context(), 450*time.Millisecond)
		})).BootAll()
		var proven atomic.Int64
		exit := w.bareExit(w.relays[0])
		for _, h := range w.oldHeads(log, 1000, 3001, heads) {
			exit.Offer(w.auditors[0], frames.Lane{At: runner.Entry}, frames.Item{Offer: frames.OfferOf(h.Bytes()), Done: func(encoded []byte) {
				if r, err := peer.Decode[receipt.Receipt](encoded); err == nil && r.Bridge != nil {
					proven.Add(1)
				}
			}})
		}
		w.Within(time.Minute, "every head has a receipt with its proof", func() bool { return proven.Load() == heads })
	})
}

func TestAFloodAtASilentLogIsHeldEverywhereAndHoldsUpNoOtherLog(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const auditors, heads = 16, 3000
		silent := simlog.New(simlog.Config{Origin: "example.com/silent", Size: firstSize})
		prompt := simlog.New(simlog.Config{Origin: "example.com/prompt", Size: firstSize})
		w := newWorld(t, 5, auditors, directory.Timing{}, sim.Log{Log: silent}, sim.Log{Log: prompt})
		var hangs atomic.Bool
		w.behind(refusing(http.StatusBadGateway, "", func(r *http.Request) bool {
			return hangs.Load() && r.URL.Host == "log-0.test" && !clock.Sleep(r.Context(), time.Hour)
		})).BootAll()
		hangs.Store(true)
		ofOneHome := func(log *simlog.Log, count int) (found []head.Head) {
			id := w.oldHeads(log, 1, 1, 1)[0].LogID()
			for size := int64(1000); len(found) < count; size += 131 {
				if home.Of(w.Directory(), home.SpotOf(id, size), 1, func(string) bool { return true })[0] == w.auditors[0] {
					found = append(found, w.oldHeads(log, size, 1, 1)...)
				}
			}
			return found
		}
		exit := w.bareExit(w.relays[0])
		for _, h := range ofOneHome(silent, heads) {
			exit.Offer(w.auditors[0], frames.Lane{At: runner.Entry}, frames.Item{Offer: frames.OfferOf(h.Bytes())})
		}
		began := time.Now()
		if r, _ := w.receiptFor(exit, ofOneHome(prompt, 1)[0]); r.Bridge == nil || time.Since(began) >= 4*time.Second {
			t.Errorf("after %v: %+v", time.Since(began), r)
		}
		t.Log("the other log's head took", time.Since(began))
		w.everyAuditor(2*time.Minute, "holds every head", func(name string) bool {
			return slices.ContainsFunc(w.Status(name).Logs, func(l api.LogStatus) bool { return l.Unresolved == heads })
		})
	})
}
