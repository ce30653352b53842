package round

import (
	"math"
	"testing"
	"time"
)

var (
	rules = Rules{Need: 2, Lull: time.Minute}
	start = time.Unix(1e9, 0)
)

func at(seconds int) time.Time { return start.Add(time.Duration(seconds) * time.Second) }

// say reports a crowd of the present round, which is held unless r says when it left.
func say(t *Tally, relay string, now int, r Report) {
	r.Round, r.Crowd = t.round, true
	if r.Until == 0 {
		r.Until = time.Hour
	}
	t.Add(relay, r, at(now))
}

func wantRound(t *testing.T, tally *Tally, now, cutoff int) {
	t.Helper()
	if !tally.Close(rules, at(now)) {
		t.Fatalf("no round at %d s", now)
	}
	if got := start.Add(tally.News(start).Cutoff); !got.Equal(at(cutoff)) {
		t.Fatalf("the cutoff is at %v, want %d s", got.Sub(start), cutoff)
	}
}

func wantNoRound(t *testing.T, tally *Tally, now int) {
	t.Helper()
	if tally.Close(rules, at(now)) {
		t.Fatalf("a round at %d s", now)
	}
}

func TestEachCrowdCountsOnceAndInOneRound(t *testing.T) {
	tally := NewTally(start)
	say(tally, "a", 0, Report{})
	say(tally, "a", 1, Report{})
	wantNoRound(t, tally, 1)
	if tally.News(at(1)).Frees {
		t.Fatal("heads are free before any round")
	}
	say(tally, "b", 2, Report{})
	late := Report{Round: tally.round, Crowd: true, Until: time.Hour}
	wantRound(t, tally, 2, 2)
	tally.Add("a", late, at(3))
	say(tally, "b", 3, Report{})
	wantNoRound(t, tally, 3)
}

func TestACrowdThatHasLeftFreesOnlyEarlierHeads(t *testing.T) {
	tally := NewTally(start)
	say(tally, "a", 10, Report{Until: 5 * time.Second})
	say(tally, "a", 20, Report{Until: 4 * time.Second}) // a replay
	say(tally, "liar", 20, Report{})
	wantRound(t, tally, 20, 5)
}

func TestASilentRelaysCrowdLapses(t *testing.T) {
	tally := NewTally(start)
	say(tally, "a", 0, Report{})
	say(tally, "liar", 100, Report{})
	wantRound(t, tally, 100, int(Lease/time.Second))
}

func TestALiarCannotSliceARoundWhileThereAreRounds(t *testing.T) {
	tally := NewTally(start)
	say(tally, "a", 0, Report{})
	say(tally, "b", 0, Report{})
	wantRound(t, tally, 0, 0)
	say(tally, "a", 10, Report{})
	say(tally, "liar", 10, Report{Until: time.Second})
	wantNoRound(t, tally, 10)
}

func TestSpreadIsAskedForOnlyWhileClientsHaveIt(t *testing.T) {
	tally := NewTally(start)
	both := func(now int, r Report) {
		say(tally, "a", now, r)
		say(tally, "b", now, r)
	}
	both(0, Report{})
	wantRound(t, tally, 0, 0)
	both(1, Report{Spread: true})
	wantRound(t, tally, 1, 1)
	both(60, Report{})
	wantNoRound(t, tally, 60)
	wantRound(t, tally, 61, 61)
}

func TestASmallerDirectoryClosesNoRoundOnOldClaims(t *testing.T) {
	tally := NewTally(start)
	say(tally, "liar", 0, Report{})
	say(tally, "another", 0, Report{})
	if tally.Close(Rules{Need: 4}, at(0)) {
		t.Fatal("two crowds closed a round of four")
	}
	wantNoRound(t, tally, 1)
}

func TestACrowdOfAnyDateGivesACutoffInThePast(t *testing.T) {
	for until := time.Duration(math.MinInt64); until < 0; until /= 2 {
		tally := NewTally(start)
		say(tally, "honest", 1, Report{})
		say(tally, "liar", 1, Report{Until: until})
		tally.Close(rules, at(1))
		if late := tally.News(at(1)).Cutoff - time.Hour; late > 0 {
			t.Fatalf("after a crowd dated %v, a relay that asks an hour later frees the heads of the next %v", until, late)
		}
	}
}
