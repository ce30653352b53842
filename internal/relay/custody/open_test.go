package custody

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/knownbug"
)

func TestNoOtherRelayReadsTheHeadsOfOneThatIsOnlyCutOff(t *testing.T) {
	simulate(t, 9, func(w *world) {
		heads := w.acknowledged(first, 1)
		w.isolate(first)
		time.Sleep(lease + handover)
		w.checkNotLost(heads)
		var symptom error
		if at := w.pendingAt(heads[0]); !slices.Equal(at, []string{first}) {
			symptom = fmt.Errorf("the head is in the clear at %v", at)
		}
		knownbug.Expect(w.t, "K38", symptom)
	})
}

func TestNoneOfThreeRelaysOpensAnothersParcel(t *testing.T) {
	simulate(t, 3, func(w *world) {
		w.acknowledged(first, 1)
		disk := w.Disk(w.ring(first)[0])
		p := parcelsOn(disk, first)[0]
		var symptom error
		if _, err := p.openWithShares([]Share{Share(openShelf(disk).get(label{p.name, first}))}); err == nil {
			symptom = fmt.Errorf("%s opens it from its own disk", w.ring(first)[0])
		}
		knownbug.Expect(w.t, "K38", symptom)
	})
}
