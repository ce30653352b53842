package custody

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/shared/directory"
)

// divide gives the first relay's group the worst places, those next after it, and returns three groups.
func (w *world) divide(byOperator bool) (groups [][]string) {
	ring := append([]string{first}, w.ring(first)...)
	groups = slices.Collect(slices.Chunk(ring, len(ring)/3))
	w.offer(w.Amend(func(spec *directory.Spec) {
		spec.Nodes = slices.Clone(spec.Nodes)
		for i, node := range spec.Nodes {
			if group := fmt.Sprint("group-", slices.Index(ring, node.Name)/len(groups[0])+1); byOperator {
				spec.Nodes[i].Operator = group
			} else {
				spec.Nodes[i].Zone = group
			}
		}
	}), ring...)
	if !slices.Equal(w.ring(first), ring[1:]) {
		w.t.Fatal("the places have changed")
	}
	return groups
}

func eachDivision(t *testing.T, story func(w *world, groups [][]string)) {
	t.Helper()
	for relays, byOperator := range map[int]bool{6: true, 9: false, 21: false, 24: true} {
		t.Run(fmt.Sprint(relays, " relays"), func(t *testing.T) {
			simulateLease(t, relays, shortLease, func(w *world) { story(w, w.divide(byOperator)) })
		})
	}
}

func TestAHeadSurvivesItsRelaysZoneOrOperator(t *testing.T) {
	eachDivision(t, func(w *world, groups [][]string) {
		heads := w.acknowledged(first, 1)
		w.wipe(groups[0]...)
		time.Sleep(3 * shortLease)
		w.checkNotLost(heads)
		w.acknowledged(groups[1][0], 1)
		w.acknowledged(groups[2][0], 1)
	})
}

func TestAZoneThatIsCutOffAcknowledgesNothing(t *testing.T) {
	eachDivision(t, func(w *world, groups [][]string) {
		w.isolate(groups[0]...)
		for range 3 {
			if err := w.handIn(w.relay(first), w.newHeads(1)); !errors.Is(err, ErrTooFewCopies) {
				w.t.Errorf("err = %v", err)
			}
		}
	})
}
