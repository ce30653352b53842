package sim_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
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
			knownbug.Expect(t, "K267", excessInTwoHalves(t, func(w *world) { w.wipeInTurn(w.auditors) }))
		})
	})
}

func excessInTwoHalves(t *testing.T, between func(*world)) error {
	const half = defaultBudget/2 + 5
	w, log := oldWorld(t, 3, 3, simlog.StaticCT)
	w.BootAll()
	hour := time.Now().Add(-3 * time.Hour).Truncate(time.Hour)
	var heads []head.Head
	for i := range int64(2 * half) {
		heads = append(heads, w.Open(log.SignAt(1000+i, hour.Add(time.Duration(60+i)*time.Second)).Note))
	}
	handIn := func(part []head.Head) {
		if got := w.giveAll(w.relays[0], part); got[api.Durable] != len(part) {
			t.Fatal(got)
		}
		w.Crowd(w.relays[0], 200)
		time.Sleep(20 * time.Second)
	}
	handIn(heads[:half])
	between(w)
	handIn(heads[half:])
	w.allFound(time.Minute, heads)
	if got := w.logStatus(w.auditors[0]).Rate; got == api.RateWithin {
		return fmt.Errorf("a log with %d heads in an hour, of %d, is %s", len(heads), defaultBudget, got)
	}
	w.wantRate(api.RateProven)
	return nil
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
		knownbug.Expect(t, "K268", symptom)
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
		knownbug.Expect(t, "K415", symptom)
	})
}
