package custody

import (
	"fmt"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/kv"
)

// Stand-ins are freed once their successors have reached f+1 custodians, even if they had more.
// The gap can be shorter than the time between two looks.
func TestAStandInsThirdCopyOutlastsARestartOfItsCustodian(t *testing.T) {
	simulate(t, 8, func(w *world) {
		h, ring, left := w.acknowledged(first, 1)[0], w.ring(first), w.sizes().Threshold+1
		w.wipe(ring[left:]...)
		time.Sleep(2 * lease)
		for _, name := range ring[:left] {
			w.swap(name, kv.NewMemory(), lease+2*epoch)
		}
		before := len(w.copies(first, h))
		var symptom error
		for _, down := range []time.Duration{epoch / 2, epoch, 3 * epoch / 2} {
			w.crash(ring[0])
			time.Sleep(down)
			w.start(ring[0])
			for began := time.Now(); time.Since(began) < epoch && symptom == nil; time.Sleep(paceOf(w.relay(first).env).step / 2) {
				if got := len(w.copies(first, h)); got < left {
					w.t.Fatalf("the head has %d copies", got)
				} else if got < before {
					symptom = fmt.Errorf("the head has %d copies of its %d, though no disk is lost", got, before)
				}
			}
		}
		knownbug.Allow(w.t, "C14", symptom)
	})
}
