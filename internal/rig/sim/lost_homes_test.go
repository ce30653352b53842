package sim_test

import (
	"errors"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
)

func TestAProvenHeadOutlivesHomesThatAreLostAtItsReceipt(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 5, 3, simlog.Tiles)
		w.BootAll()
		time.Sleep(10 * time.Second)
		exit, heads := w.bareExit(w.relays[0]), w.oldHeads(log, 12_345, 1, 2)
		for _, h := range heads { // The second meets the pause between two pushes.
			if got, _ := w.receiptFor(exit, h); got.Bridge == nil || got.Undeposited {
				t.Fatalf("the receipt is %+v", got)
			}
		}
		log.Set(simlog.Dark)
		for _, name := range w.auditors {
			w.SetDisk(name, kv.NewMemory())
		}
		for _, name := range w.all {
			w.Boot(name)
		}
		var symptom error
		if !comesTrue(time.Minute, func() bool { return w.Verdict(w.auditors[0], heads[1]) == api.Consistent }) {
			symptom = errors.New("a receipt has freed a head that no relay had")
		}
		knownbug.Expect(t, "K174", symptom)
	})
}
