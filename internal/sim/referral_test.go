package sim_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/host"
	"keelstone.example/treepollen/internal/mix"
	"keelstone.example/treepollen/internal/sim"
	"keelstone.example/treepollen/internal/simlog"
)

// withheldSize is the one size for which the log of a referralWorld serves no proof.
const withheldSize, withheldQuery = 777_777, "777777"

type withholder struct{ next http.RoundTripper }

func (w withholder) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Query().Get("first") == withheldQuery {
		return nil, http.ErrHandlerTimeout
	}
	return w.next.RoundTrip(r)
}

// referralWorld has an RFC 6962 log, so that each question is one request.
func referralWorld(t *testing.T) (*world, *simlog.Log) {
	return referralWorldBehind(t, func(next http.RoundTripper) http.RoundTripper { return withholder{next} })
}

// referralWorldBehind calls wrap for each node's way to the log.
func referralWorldBehind(t *testing.T, wrap func(http.RoundTripper) http.RoundTripper) (*world, *simlog.Log) {
	log := simlog.New(simlog.Config{Origin: "example.com/log", Size: mirroredFrom, API: simlog.RFC6962})
	w := newWorld(t, 4, 2, directory.Timing{}, sim.Log{Log: log})
	w.Prepare = func(env *host.Env) { env.LogClient.Transport = wrap(env.LogClient.Transport) }
	return w.startBusy(), log
}

func (w *world) refer(relay string, heads ...simlog.Head) {
	w.t.Helper()
	var part mix.Part
	for _, h := range heads {
		part.Heads = append(part.Heads, h.Note)
	}
	if _, err := mix.Refer.Call(w.t.Context(), w.Node(relay).Env.Net, w.auditors[0], part); err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) heldEverywhere(limit time.Duration, h simlog.Head) {
	w.t.Helper()
	w.Within(limit, "every auditor holds the head", sim.Every(w.auditors, func(name string) bool {
		return w.Verdict(name, w.Open(h.Note)) != ""
	}))
}

func oldHeads(log *simlog.Log, count int64) (heads []simlog.Head) {
	for i := range count {
		heads = append(heads, signOld(log.Branch, 1001+38*i))
	}
	return heads
}

func questionsTo(log *simlog.Log) (count int) {
	for _, request := range log.Requests() {
		if strings.Contains(request.URI, "get-sth-consistency") {
			count++
		}
	}
	return count
}

func TestAReferredReplayCostsOneQuestionAndNoDisk(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := referralWorld(t)
		heads, asked := oldHeads(log, 200), questionsTo(log)
		w.refer(w.relays[0], heads...)
		w.refer(w.relays[1], heads[:100]...)
		time.Sleep(5 * time.Second)
		if got := questionsTo(log) - asked; got > 3+30*5 {
			t.Errorf("%d questions in 5 s", got)
		}
		time.Sleep(time.Minute)
		asked = questionsTo(log)
		w.refer(w.relays[2], heads...)
		if time.Sleep(time.Minute); questionsTo(log) != asked {
			t.Errorf("repeats cost %d questions", questionsTo(log)-asked)
		}
		mirror := w.Node(w.auditors[0]).Auditor.Ledger.Mirrors.Of(w.Open(heads[0].Note).LogID())
		for _, h := range heads {
			if _, kept := mirror.RootAt(w.Open(h.Note).Size()); kept || w.Verdict(w.auditors[0], w.Open(h.Note)) != "" {
				t.Fatal("the auditor has stored a replayed head, or its proof")
			}
		}
	})
}

func TestALiarsReferralsDelayNeitherAnothersNorAPublicHead(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := referralWorld(t)
		w.refer(w.relays[0], oldHeads(log, 1000)...)
		referred, public := oldFork(log, 500_001), oldFork(log, 600_001)
		w.refer(w.relays[1], referred)
		w.exposed(2*time.Second, referred)
		w.give(w.relays[2], public)
		if w.exposed(4*time.Second, public); w.stampedByAnAuditor(public) {
			t.Error("the second fork was referred too")
		}
	})
}

func TestAReferredHeadWithoutAProofIsHeldByEveryAuditor(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := referralWorld(t)
		forks := []simlog.Head{oldFork(log, withheldSize), oldFork(log, mirroredFrom+5)}
		w.refer(w.relays[0], append(oldHeads(log, 100), forks...)...)
		for _, fork := range forks {
			w.heldEverywhere(time.Minute, fork)
		}
		w.Within(12*time.Minute, "the log is reported", func() bool { return w.logStatus(w.auditors[1]).Withholding })
	})
}

func TestADarkLogGetsABoundedNumberOfReferredHeadsPublished(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := referralWorld(t)
		log.Set(simlog.Dark)
		w.refer(w.relays[0], oldHeads(log, 700)...)
		time.Sleep(2 * time.Minute)
		// Each of two auditors may publish 512 at once, and as many again in an hour.
		if held := w.logStatus(w.auditors[1]).Unresolved; held < 512 || held > 512+512/30 {
			t.Errorf("%d heads became public", held)
		}
	})
}

func TestAReferredHeadOfALogWithoutAURLIsHeld(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: mirroredFrom})
		w, fork := newWorld(t, 4, 2, directory.Timing{}, sim.Log{Log: log, NoURL: true}).startBusy(), oldFork(log, 500_001)
		w.refer(w.relays[0], fork)
		w.heldEverywhere(time.Minute, fork)
	})
}
