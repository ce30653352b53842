package clock

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
)

// startedWrong runs a test as if the wall clock had been wrong at the start.
func startedWrong(t *testing.T, by time.Duration, test func(*testing.T)) {
	right := wallAtStart
	defer func() {
		wallAtStart = right
		slewing.Store(nil)
	}()
	wallAtStart = right.Add(by)
	bubble.Test(t, test)
}

// pass lets time go by, and checks that the clock keeps its pace meanwhile.
func pass(t *testing.T, span time.Duration) {
	t.Helper()
	for range span / (100 * time.Second) {
		before := Now()
		time.Sleep(100 * time.Second)
		if passed := Now().Sub(before); passed < 99*time.Second || passed > 105*time.Second {
			t.Fatalf("100 s took %v", passed)
		}
	}
}

func TestAClockThatIsCorrectedAfterTheStartIsFollowed(t *testing.T) {
	for by, within := range map[time.Duration]time.Duration{-time.Hour: 24 * time.Hour, time.Hour: 101 * time.Hour} {
		startedWrong(t, by, func(t *testing.T) {
			if Lag() != -by {
				t.Errorf("the lag is %v", Lag())
			}
			if pass(t, within); time.Since(Now()) != 0 {
				t.Errorf("after %v, the node is %v behind", within, time.Since(Now()))
			}
		})
	}
}

func TestAWildClockThatIsSoonMendedLeavesNoTrace(t *testing.T) {
	s := (*slew)(nil).towards(365*24*time.Hour, 0).towards(0, 10*time.Minute)
	if worst, left := s.at(10*time.Minute), s.at(time.Hour); worst != 30*time.Second || left != 0 {
		t.Errorf("the node was %v ahead, and is %v an hour later", worst, left)
	}
}

func TestAClockThatWasAYearBehindAtTheStartIsFollowed(t *testing.T) {
	startedWrong(t, -365*24*time.Hour, func(t *testing.T) {
		pass(t, 24*time.Hour)
		if gained := 365*24*time.Hour - Lag(); gained < 70*time.Minute {
			t.Fatalf("the node has gained %v in a day", gained)
		}
		if Step(); Lag() != 0 {
			t.Errorf("the next life begins %v behind", Lag())
		}
		if pass(t, time.Hour); time.Since(Now()) != 0 {
			t.Errorf("an hour later it is %v behind", time.Since(Now()))
		}
	})
}
