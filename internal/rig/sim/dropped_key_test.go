package sim_test

import (
	"fmt"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
)

func TestHeadsUnderADroppedKeyExposeRivalsAfterANewDisk(t *testing.T) {
	for _, wiped := range []bool{false, true} {
		t.Run(fmt.Sprint("wiped=", wiped), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w := newRekeyedWorld(t)
				heads := w.oldHeads(w.before, 1001, 9001, 24)
				w.giveAll(w.relays[0], heads)
				w.everyAuditor(5*time.Minute, "the heads are proven", func(name string) bool {
					return w.countVerdicts(name, heads)[api.Consistent] == len(heads)
				})
				time.Sleep(time.Minute)
				w.signer.Store(w.after)
				if w.listNewKey(); wiped {
					w.wipeInTurn(w.auditors[:1])
				}
				w.before.Set(simlog.Dark)
				for _, h := range heads {
					w.mustGive(w.relays[0], oldFork(w.after, h.Size()))
				}
				time.Sleep(3 * time.Minute)
				for _, h := range heads {
					rival := w.Open(oldFork(w.after, h.Size()).Note)
					if !sim.Every(w.auditors, func(name string) bool { return w.Proves(name, rival) })() {
						t.Errorf("the rival of size %d is not proven", h.Size())
					}
				}
			})
		})
	}
}

func TestAnHonestHeadThatIsOpenWhenItsKeyIsDroppedGetsItsVerdict(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := newRekeyedWorld(t)
		w.before.Set(simlog.Dark)
		old := signOld(w.before.Branch, 234_567)
		w.mustGive(w.relays[0], old)
		w.held(5*time.Minute, old)
		w.signer.Store(w.after)
		w.listNewKey()
		w.before.Set()
		time.Sleep(10 * time.Minute)
		for _, name := range w.auditors {
			if open := w.logStatus(name).Unresolved; open != 0 {
				t.Errorf("%s counts %d unresolved heads", name, open)
			}
		}
	})
}
