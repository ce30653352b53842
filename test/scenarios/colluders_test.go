package scenarios_test

import (
	"strings"
	"testing"

	"keelstone.example/treepollen/internal/rig/check"
)

// A run also passes if its blow missed, so each of these checks that it hit.
func TestLiarsInTheWorstPlaces(t *testing.T) {
	q := newQueue(t)
	defer q.Wait()
	for _, name := range []string{"colluders-lose", "two-cores/lying-heirs"} {
		q.run(name, coresFor(name), func(t *testing.T) {
			if r := mustPass(t, name); len(r.Check.Forks) != 1 || r.Check.Forks[0].Proving == 0 {
				t.Errorf("want the dead relay's fork proven, got: %v", r.Check)
			}
		})
	}
	const readers = "colluders-read"
	q.run(readers, coresFor(readers), func(t *testing.T) {
		if v := mustPass(t, readers).Check.Promises[3]; v.State != check.Held || v.Excused[check.SeenByAnHeir] == 0 {
			t.Errorf("want the promise held, with liars that read what they inherit, got: %+v", v)
		}
	})
	const tooMany = "two-cores/too-many-readers"
	q.run(tooMany, coresFor(tooMany), func(t *testing.T) {
		if r := mustFail(t, tooMany); r.Check.Promises[3].State != check.Violated || !strings.Contains(r.Text(true), "was read in its parcel") {
			t.Errorf("want the colluders caught, got: %v", r.Check)
		}
	})
}
