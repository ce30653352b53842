package feed

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/bubble"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/host/hosttest"
)

func TestEachPairMeetsOnceATourAndVisitsAreSpreadFromTheStart(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const nodes, steps = 120, int(tourTime / stepTime)
		d, tours := hosttest.New(t, nodes, 0).Directory(), map[string]*tour{}
		for _, node := range d.Relays() {
			tours[node.Name] = &tour{self: node.Name}
		}
		const mean = nodes * (nodes - 1) / 2 / steps
		for step := range 3 * steps {
			var visits [][2]string
			for name, own := range tours {
				for _, other := range own.step(d) {
					visits = append(visits, [2]string{name, other})
				}
			}
			for _, visit := range visits {
				tours[visit[1]].putOff(visit[0])
			}
			if len(visits) < mean/2 || len(visits) > 3*mean/2 {
				t.Errorf("step %d has %d visits, want about %d", step, len(visits), mean)
			}
			time.Sleep(stepTime)
		}
	})
}

func TestEveryNodeIsDueWithinFourMinutesWhateverTheDirectoryDoes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := hosttest.New(t, 100, 10)
		own, last := &tour{self: "relay-0"}, map[string]time.Time{}
		for step := range 400 {
			if step%20 == 0 {
				c.Amend(func(spec *directory.Spec) {
					spec.Salt += "."
					spec.Nodes = append(slices.Delete(spec.Nodes, 1, 2), hosttest.Node("new-"+string(rune('a'+step/20)), directory.Relay))
				})
			}
			for _, name := range own.step(c.Directory()) {
				last[name] = time.Now()
			}
			if step%150 == 0 {
				own.putOff("auditor-0")
				last["auditor-0"] = time.Now()
			}
			for _, node := range c.Directory().Spec().Nodes[1:] {
				if last[node.Name].IsZero() {
					last[node.Name] = time.Now()
				} else if gap := time.Since(last[node.Name]); gap >= 197*time.Second {
					t.Fatalf("%s has waited for %v", node.Name, gap)
				}
			}
			time.Sleep(stepTime)
		}
	})
}

func TestAStarvedNodeToursSlowlyButWithinTwiceTheTime(t *testing.T) {
	own := &tour{stops: make([]stop, tourTime/stepTime+1)}
	steps := func(ticks int, delay time.Duration) (taken int) {
		for range ticks {
			if !own.rests(delay) {
				taken++
			}
		}
		return taken
	}
	if got := steps(100, starvedDelay); got != 100 {
		t.Errorf("a node with a core took %d steps in 100 ticks", got)
	}
	if got := steps(1, time.Hour) + steps(99, 0); got != 94 {
		t.Errorf("after one pause it took %d steps in 100 ticks, want 94", got)
	}
	if got := steps(60, time.Second); got != 15 {
		t.Errorf("a starved node took %d steps in 60 ticks, want 15", got)
	}
	// Promise 2 needs one hop of a tour to fit in ten minutes, whenever it begins.
	for calm := range 200 {
		if steps(calm, 0); steps(2*own.length(), time.Second) < own.length() {
			t.Fatalf("after %d calm ticks, a tour took over twice its time", calm)
		}
	}
	own = &tour{stops: own.stops[1:]}
	if got := steps(100, time.Second); got != 100 {
		t.Errorf("with one visit a step it took %d steps in 100 ticks", got)
	}
}
