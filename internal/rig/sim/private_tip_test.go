package sim_test

import (
	"errors"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

// Of a log over its budget, a polled head that a public one covers stays with its auditor.
func TestAProofToAnUnpublishedTipCountsAtEveryAuditor(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, lead, subject := provenToAnUnpublishedTip(t)
		time.Sleep(10 * time.Minute)

		for _, name := range w.auditors {
			if verdict := w.Verdict(name, w.Open(subject.Note)); verdict != api.Consistent {
				t.Errorf("%s calls the head %q ten minutes after %s proved it", name, verdict, lead)
			}
		}
	})
}

// provenToAnUnpublishedTip has a head whose first home has linked it to a tip that no other auditor had.
func provenToAnUnpublishedTip(t *testing.T) (*world, string, simlog.Head) {
	log := logOfSize(simlog.RFC6962, 4900)
	w := newWorld(t, 3, 4, directory.Timing{}, sim.Log{Log: log})
	subject := log.Sign(5043)
	lead := w.homesOf(w.Open(subject.Note))[0]
	w.startBusy()
	time.Sleep(10 * time.Second)
	w.pollenReaches(time.Minute, log.Grow(100).Size)
	newTagger(w, log, simlog.TagTimestamp).overspend(w.relays)

	// Both views are of the true history, which they leave only far above these sizes.
	fresh, stale := log.Fork("fresh", 1e6).Lead(100), log.Fork("stale", 1e6).Lead(47)
	log.Show(fresh, without(w.auditors, lead)...)
	w.held(time.Minute, fresh.Head())
	log.Show(stale, lead)
	w.Within(time.Minute, "the lead has a tip of its own", func() bool { return w.logStatus(lead).Size == 5047 })
	w.mustGive(w.relays[0], subject)
	w.Within(2*time.Minute, "the lead proves the head", func() bool { return w.Verdict(lead, w.Open(subject.Note)) == api.Consistent })
	log.Show(fresh, lead)
	return w, lead, subject
}

func TestAProofToAnUnpublishedTipCountsWhileItsHomeIsDown(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, lead, subject := provenToAnUnpublishedTip(t)
		time.Sleep(time.Minute)
		w.Crash(lead)
		time.Sleep(time.Minute)
		var symptom error
		for _, name := range without(w.auditors, lead) {
			symptom = errors.Join(symptom, w.callsUnresolved(name, w.Open(subject.Note)))
		}
		knownbug.Expect(t, "K100", symptom)
	})
}
