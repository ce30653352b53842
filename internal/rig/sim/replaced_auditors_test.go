package sim_test

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestAReportOfWithholdingOutlivesASoleAuditorsDisk(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 1, simlog.RFC6962)
		w.Amend(func(spec *directory.Spec) { spec.Timing.Withholding = 2 * time.Minute })
		w.behind(refusing(http.StatusInternalServerError, "", func(r *http.Request) bool { return r.URL.Query().Get("first") == "777777" })).startBusy()
		w.mustGive(w.relays[0], signOld(log.Branch, 777_777))
		w.reportedAsWithholding(4 * time.Minute)
		time.Sleep(10 * time.Second)
		w.wipe(w.auditors[0])
		w.everyAuditor(time.Minute, "is ready", func(name string) bool { return w.Status(name).Ready })
		var symptom error
		if !w.logStatus(w.auditors[0]).Withholding {
			symptom = errors.New("the auditor is ready, and has taken its report back")
		}
		knownbug.Expect(t, "K941", symptom)
		w.reportedAsWithholding(4 * time.Minute)
	})
}

func TestThePollenOfARetiredLogOutlivesAuditorsThatLeaveWhileItIsUnlisted(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := endedWorld(t, 3)
		logs, leavers := w.Directory().Spec().Logs, w.auditors
		w.amend(w.relays[0], removeLogs)
		w.awaitEdition()
		w.succeed(leavers, true)
		w.dismiss(leavers)
		w.amend(w.relays[0], func(spec *directory.Spec) { spec.Logs = logs })
		w.awaitEdition()
		var symptom error
		if time.Sleep(2 * time.Minute); w.pollenOfFirstLog(w.relays[0]).Size() < endedSize {
			symptom = errors.New("the log is listed again, and has no pollen")
		}
		knownbug.Expect(t, "K942", symptom)
	})
}
