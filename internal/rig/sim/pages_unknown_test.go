package sim_test

import (
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestWithoutACrowdAShutRelayDoesNotSayThatItTakesHeads(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _ := quietWorld(t, 3, 1, directory.Timing{})
		d, relay := w.sendCanaries(), w.relays[0]
		const claim = "This relay takes heads"
		w.Within(time.Minute, "a canary waits for a crowd", func() bool { return strings.Contains(w.publicPage(relay), claim) })
		time.Sleep(20 * time.Second)
		for range 150 {
			time.Sleep(time.Second)
			if !w.Status(relay).GetsCanaries {
				t.Fatal("a relay whose URL works does not know that")
			}
		}
		d.manners.Store(relay, shutDoor)
		time.Sleep(61 * time.Second)
		if !strings.Contains(w.Request(w.auditors[0], http.MethodGet, "/", nil).Body.String(), "Some relays take no hand-ins") {
			t.Error("the auditor has not noticed")
		}
		for second := range 600 {
			if second == 100 { // The old canaries then get out, which says nothing of the URL.
				for _, name := range w.relays {
					w.Crowd(name, 200)
				}
			}
			if page := w.publicPage(relay); strings.Contains(page, claim) || w.Status(relay).Exposure.State == api.OnTime {
				t.Fatalf("after %d s it is %v, and its page is:\n%s", 61+second, w.Status(relay).Exposure, page)
			}
			time.Sleep(time.Second)
		}
	})
}

func TestARelayWithoutAuditorsDoesNotBlameItsURL(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := timedWorld(t, 3)
		w.stop[w.auditors[0]]()
		time.Sleep(2 * time.Minute)
		if got := w.Status(w.relays[0]).Exposure; got.State != api.Unknown || !strings.Contains(got.Detail, "cannot tell") {
			t.Errorf("while the auditor answers and sends no canaries, the relay is %v", got)
		}
		w.Crash(w.auditors[0])
		time.Sleep(2 * time.Minute)
		if got := w.Status(w.relays[0]).Exposure; got.State != api.Unknown || got.Detail != "no auditor answers" {
			t.Errorf("with no auditor, the relay is %v", got)
		}
	})
}

func TestAnAuditorDoesNotFileAShutRelayAmongTheWell(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := timedWorld(t, 14)
		shut := w.relays[13]
		w.manners.Store(shut, shutDoor)
		w.Within(time.Minute, "the others are on time", w.allSee(api.OnTime, w.relays[:13]...))
		_, nodes, _ := strings.Cut(w.Request(w.auditors[0], http.MethodGet, "/", nil).Body.String(), `<section id="nodes">`)
		card := regexp.MustCompile(`<b>` + shut + `</b></a><span class="badge warn">takes no hand-ins</span>.*connection refused`)
		if !card.MatchString(nodes) || !strings.Contains(nodes, "those that are well") {
			t.Errorf("the list of nodes is:\n%s", nodes)
		}
	})
}
