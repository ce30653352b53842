package blobs

import (
	"maps"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
)

var somePlaces = maps.All(map[string]int64{"a": 0, "b": 0, "c": 0, "d": 0, "e": 0, "f": 0})

// diskTaking has nothing in the cache.
func diskTaking(read time.Duration) func(string, int64) bool {
	return func(string, int64) bool {
		time.Sleep(read)
		return false
	}
}

func TestTheVeilHidesWhetherASlowDiskWasRead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var v veil
		answerTime := func(read time.Duration) time.Duration {
			began, lift := time.Now(), sleepingVeil(v.length(1))
			time.Sleep(read)
			lift()
			return time.Since(began)
		}
		if cached, fast := answerTime(0), answerTime(time.Millisecond); fast != cached {
			t.Errorf("an answer takes %v from a fast disk, and %v from the cache", fast, cached)
		}
		for _, usual := range []time.Duration{5 * time.Millisecond, 8 * time.Millisecond} {
			v.survey(somePlaces, diskTaking(usual))
			if cached, slow := answerTime(0), answerTime(8*time.Millisecond); slow != cached {
				t.Errorf("an answer takes %v, and %v if somebody has brought a nearby head", slow, cached)
			}
		}
	})
}

func TestTheVeilGoesOnlyWhileSurveysFindAllInTheCache(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var v veil
		if v.IsQuick() {
			t.Error("there is no veil before the first survey")
		}
		v.survey(somePlaces, func(string, int64) bool { return true })
		if !v.IsQuick() || v.length(4) != 0 {
			t.Errorf("with all in the cache, a veil takes %v", v.length(4))
		}
		v.survey(somePlaces, func(name string, _ int64) bool { return name != "f" })
		if v.IsQuick() || v.length(4) != 5*leastReadTime {
			t.Errorf("after one read from a fast disk, a veil takes %v", v.length(4))
		}
		v.survey(somePlaces, diskTaking(time.Minute))
		if v.length(4) != 5*mostReadTime {
			t.Errorf("after a stall, a veil takes %v", v.length(4))
		}
	})
}
