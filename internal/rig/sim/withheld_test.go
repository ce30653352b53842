package sim_test

import (
	"net/http"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestAReportOfWithholdingSpreadsThoughItsAuditorStopsAtOnce(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 3, simlog.RFC6962)
		w.Amend(func(spec *directory.Spec) { spec.Timing.Withholding = time.Minute })
		w.behind(refusing(http.StatusInternalServerError, "", func(r *http.Request) bool { return r.URL.Query().Get("first") == "777777" })).startBusy()
		old := signOld(log.Branch, 777_777)
		h := w.Open(old.Note)
		lead := w.homesOf(h)[0]
		w.mustGive(w.relays[0], old)
		w.held(10*time.Second, old)
		others := without(w.auditors, lead)
		for _, name := range others { // So that their own reports come much later.
			w.Crash(name)
		}
		time.Sleep(45 * time.Second)
		for _, name := range others {
			w.Boot(name)
		}
		for began := time.Now(); len(w.Node(lead).Auditor.Judge.Withheld(h.LogID())) == 0; time.Sleep(time.Millisecond) {
			if time.Since(began) > 2*time.Minute {
				t.Fatal("the log is not reported")
			}
		}
		w.Crash(lead)
		w.Boot(lead)
		w.reportedAsWithholding(20 * time.Second)
	})
}
