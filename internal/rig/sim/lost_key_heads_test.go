package sim_test

import (
	"fmt"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/rig/simlog"
)

func TestANewDiskGetsTheHeadsUnderAKeyThatTheDirectoryHasLost(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 3, simlog.Tiles)
		w.startBusy()
		old, name := signOld(log.Branch, 123_457), w.auditors[0]
		opened := w.Open(old.Note)
		w.mustGive(w.relays[0], old)
		w.Within(time.Minute, "every auditor has the head", func() bool { return w.copies(opened) == 3 })
		log.Set(simlog.Dark)
		w.amend(w.relays[0], forgetLogs)
		time.Sleep(20 * time.Second)
		w.wipeInTurn([]string{name})
		time.Sleep(5 * time.Minute)
		var symptom error
		switch copies := w.copies(opened); {
		case copies < 2:
			t.Errorf("an auditor that kept its disk has lost the head: %d copies are left", copies)
		case copies == 2:
			symptom = fmt.Errorf("%s is ready on its new disk, and lacks the head", name)
		}
		knownbug.Allow(t, "I6", symptom)
	})
}
