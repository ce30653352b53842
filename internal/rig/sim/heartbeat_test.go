package sim_test

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
)

// matureWorld has a head in a page and a settled one, which its first relay acknowledges with no wait.
func matureWorld(t *testing.T) (*world, []head.Head) {
	w, log, paged := pagedWorld(t, 8, simlog.Tiles, func(w *world) { w.Net.Delay = 40 * time.Millisecond })
	heads := []head.Head{paged[0], w.Open(log.Head().Note)}
	w.Within(10*time.Minute, "the heads end at the door", func() bool { return w.isAnsweredAtOnce(w.relays[0], heads) })
	return w, heads
}

// isAnsweredAtOnce shows that no other node was waited for, since each message takes time.
func (w *world) isAnsweredAtOnce(relay string, heads []head.Head) bool {
	began := time.Now()
	results := w.HandInAll(relay, w.NewClient(), heads...)
	return time.Since(began) < w.Net.Delay && !slices.ContainsFunc(results, func(r api.Result) bool { return r.Status != api.Durable })
}

func (w *world) mixed(relay string) float64 { return w.counted(relay, "treepollen_mix_heads_total") }

func TestPublicHeadsAreAnsweredAsBeforeWhileAllAuditorsAreStopped(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, heads := matureWorld(t)
		for _, name := range w.auditors {
			w.Crash(name)
		}
		mixed := w.mixed(w.relays[0])
		for began := time.Now(); time.Since(began) < 5*time.Minute; time.Sleep(700 * time.Millisecond) {
			if !w.isAnsweredAtOnce(w.relays[0], heads) {
				t.Fatalf("after %v they are not durable at once", time.Since(began))
			}
			w.endAtTheDoor(w.relays[0], heads)
		}
		if w.mixed(w.relays[0]) != mixed {
			t.Error("some have gone up")
		}
	})
}

func TestAPublicHeadIsSealedOnceItsHoldersFallSilent(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, heads := matureWorld(t)
		door := w.relays[0]
		w.Net.Partition(func(a, b string) bool { return a == door || b == door })
		time.Sleep(2 * time.Second)
		mixed := w.mixed(door)
		for _, h := range heads {
			if got := w.HandIn(door, w.NewClient(), h).Status; got != api.Retry {
				t.Errorf("a relay that reaches nobody says %q to %v", got, h)
			}
		}
		if w.mixed(door) != mixed+float64(len(heads)) {
			t.Error("they have not been mixed")
		}
	})
}

func TestAPublicHeadThatNeighboursHaveLostIsSealedAndGoesUp(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, heads := matureWorld(t)
		door := w.relays[0]
		w.stallPages(door, time.Hour)
		for _, name := range w.relays[1:] {
			w.wipe(name)
		}
		mixed := w.mixed(door)
		for w.HandIn(door, w.NewClient(), heads[0]).Status != api.Durable {
			time.Sleep(100 * time.Millisecond)
		}
		if holders := w.pageHolders(heads[0], w.relays); len(holders) < 4 && w.mixed(door) == mixed {
			t.Errorf("it is durable without a seal, though only %v have it", holders)
		}
	})
}
