package road

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
)

func TestAHomeIsPassedByWhileItGivesNoReceipts(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := ranking{}
		want := func(when, home string) {
			t.Helper()
			if got := r.draw([]string{"a", "b"}, 0); got != home {
				t.Errorf("%s, %s is drawn", when, got)
			}
			r.ended("b", true)
		}
		want("at first", "a")
		time.Sleep(time.Duration(silentTime) * tick)
		want("while it waits for a log", "a")
		time.Sleep(silentAfter)
		want("once it is silent", "b")
		r.ended("a", true)
		want("after a late receipt", "a")
		r.ended("a", false)
		want("after it has dropped a head", "b")
		time.Sleep(passedByFor)
		want("much later", "a")
	})
}
