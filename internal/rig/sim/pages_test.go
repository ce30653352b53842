package sim_test

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keelstone.example/treepollen/internal/relay/relaypage"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

func textOf(page http.HandlerFunc) string {
	out := httptest.NewRecorder()
	page(out, httptest.NewRequest(http.MethodGet, "/", nil))
	return out.Body.String()
}

func (w *world) publicPage(relay string) string {
	return textOf(relaypage.Public(w.Node(relay).Relay.Status, w.Node(relay).Env.Log))
}

// saysAll is an error if a page has all the phrases.
func saysAll(page string, phrases ...string) error {
	if slices.ContainsFunc(phrases, func(phrase string) bool { return !strings.Contains(page, phrase) }) {
		return nil
	}
	return fmt.Errorf("the page says %q", phrases)
}

// timedWorld has canaries that come out of every relay.
func timedWorld(t *testing.T, relays int) *doors {
	w, log := quietWorld(t, relays, 1, directory.Timing{})
	w.mustGive(w.relays[0], signOld(log.Branch, 500))
	w.Traffic(w.relays, 10)
	d := w.sendCanaries()
	w.Within(2*time.Minute, "all relays are on time", w.allSee(api.OnTime, w.relays...))
	return d
}

func TestARelayWithoutAuditorsDoesNotSayThatHeadsGetOut(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := timedWorld(t, 3)
		relay := w.relays[0]
		w.Within(time.Minute, "the page says that heads get out", func() bool { return strings.Contains(w.publicPage(relay), "Heads get out") })
		w.stop[w.auditors[0]]()
		w.Crash(w.auditors[0])
		w.Within(2*time.Minute, "the page misses the auditors", func() bool { return strings.Contains(w.publicPage(relay), "No auditor answers") })
		if err := saysAll(w.publicPage(relay), "Heads get out", "No auditor answers"); err != nil {
			t.Error(err)
		}
	})
}

func TestARelaysPageIsNotGreenForLongOnceItsURLIsShut(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := timedWorld(t, 3)
		relay := w.relays[0]
		claims := []string{"Heads get out", "This relay takes heads", `"banner good"`, `<h2 class="good"`}
		w.Within(time.Minute, "the page is green", func() bool { return saysAll(w.publicPage(relay), claims...) != nil })
		w.manners.Store(relay, shutDoor)
		time.Sleep(80 * time.Second)
		for _, claim := range claims {
			if err := saysAll(w.publicPage(relay), claim); err != nil {
				t.Error(err)
			}
		}
	})
}

func TestWithoutClientsNoHeadsAreSaidToGetOutAndNoDeadRelayIsOnTime(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := quietWorld(t, 4, 1, directory.Timing{})
		w.mustGive(w.relays[0], signOld(log.Branch, 500))
		d := w.sendCanaries()
		for range 12 {
			for _, relay := range w.relays {
				w.Crowd(relay, 200)
			}
			time.Sleep(5 * time.Second)
		}
		w.Within(time.Second, "all relays are on time", w.allSee(api.OnTime, w.relays...))
		time.Sleep(110 * time.Second)
		if err := saysAll(w.publicPage(w.relays[0]), "Heads get out"); err != nil {
			t.Error(err)
		}
		d.manners.Store(w.relays[3], shutDoor)
		w.Crash(w.relays[3])
		w.Within(45*time.Second, "only the living are on time", w.allSee(api.OnTime, w.relays[:3]...))
	})
}

func TestAnAuditorWarnsOfRelaysThatTakeNoHandIns(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := timedWorld(t, 7)
		auditor, dropping, shut := w.auditors[0], w.relays[2], w.relays[3:]
		for _, name := range shut {
			w.manners.Store(name, shutDoor)
		}
		time.Sleep(5 * time.Minute)
		w.Within(time.Second, "only the open relays are on time", w.allSee(api.OnTime, w.relays[:3]...))
		var silence, omission error
		if len(w.Status(auditor).Warnings(time.Now())) == 0 {
			silence = fmt.Errorf("%d of %d relays have refused canaries for five minutes, with no warning", len(shut), len(w.relays))
		}
		if silence != nil {
			t.Error(silence)
		}

		w.manners.Store(dropping, swallows)
		w.Within(5*time.Minute, "the relay that drops is named", func() bool { return slices.Contains(w.Status(auditor).Relays(api.Dropping), dropping) })
		ofOneRelay := regexp.MustCompile(`at ` + dropping + ` would not come out\. Elsewhere it would take (about|at least) \d+ s\.$`)
		if answer := w.Status(auditor).Answer(); ofOneRelay.MatchString(answer) {
			omission = fmt.Errorf("the answer leaves them out: %q", answer)
		}
		if omission != nil {
			t.Error(omission)
		}
	})
}

func TestARelayThatNeverHadAClientTellsOfNoCrowd(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _ := quietWorld(t, 3, 1, directory.Timing{})
		node := w.Node(w.relays[0])
		page := textOf(relaypage.Private(node.Relay.PrivateStatus, node.Env.Metrics.(prometheus.Gatherer), node.Env.Log))
		if err := saysAll(page, "The last crowd was"); err != nil {
			t.Error(err)
		}
	})
}

func TestNoLogIsShownBothAsAnsweringAndAsSilent(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := quietWorld(t, 3, 1, directory.Timing{})
		log.Set(simlog.Withhold)
		log.Grow(10)
		time.Sleep(time.Minute)
		if got := w.logStatus(w.auditors[0]); got.Size == log.Size() || time.Since(got.LastPoll) > 50*time.Second {
			t.Fatalf("the log should serve its head and no tiles: %+v", got)
		}
		page := w.Request(w.auditors[0], http.MethodGet, "/", nil).Body.String()
		if err := saysAll(page, ">answered ", ">does not answer<"); err != nil {
			t.Error(err)
		}
	})
}

func TestTheNameOfAnEvidenceFileStaysWithItsLog(t *testing.T) {
	fileOf := func(origin string, logs ...api.LogStatus) string {
		page := textOf(relaypage.Public(func() api.Status { return api.Status{Role: "relay", Logs: logs} }, slog.Default()))
		link := regexp.MustCompile(`origin=` + origin + `" download="([^"]+)"`).FindStringSubmatch(page)
		if link == nil {
			t.Fatalf("the page offers no evidence of %s:\n%s", origin, page)
		}
		return link[1]
	}
	first, second := api.LogStatus{Origin: "a", Forks: 1, FirstFork: time.Unix(1e9, 0)}, api.LogStatus{Origin: "b", Forks: 1, FirstFork: time.Unix(1e9+60, 0)}
	var symptom error
	if name := fileOf("a", first); name == fileOf("b", first, second) {
		symptom = fmt.Errorf("%s has become another log's evidence", name)
	}
	if symptom != nil {
		t.Error(symptom)
	}
}

func TestTheHeadlineSaysWhenTenMinutesAreMissed(t *testing.T) {
	wording := func(waited time.Duration) string {
		status := api.Status{Exposure: api.Timed(0, waited, 4*time.Minute)}
		return strings.Replace(status.Answer(), status.Exposure.Time(), "some time", 1)
	}
	var symptom error
	if missed := wording(2 * api.ExposureGoal); missed == wording(api.ExposureGoal/2) {
		symptom = fmt.Errorf("both within the goal and past it, the headline is %q", missed)
	}
	if symptom != nil {
		t.Error(symptom)
	}
}
