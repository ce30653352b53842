package sim_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/blobs"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
)

// matureWorld has a head in a page and a settled one, which its first relay acknowledges with no wait.
func matureWorld(t *testing.T) (*world, []head.Head) {
	w, log, paged := pagedWorld(t, 8, simlog.Tiles, func(w *world) { w.Net.Delay = 40 * time.Millisecond })
	w.Traffic(w.relays[3:], 60)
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
		w.Prepare = func(env *host.Env) { env.Pages = noRoom{blobs.In(env.Store)} }
		for _, name := range w.relays[1:] {
			w.wipe(name)
		}
		w.Within(time.Minute, "the others are back", sim.Every(w.relays[1:], func(name string) bool { return w.Node(name).Relay.Ready() }))
		receipts, mixed := w.counted(door, "treepollen_mix_receipts_total"), w.mixed(door)
		if got := w.HandIn(door, w.NewClient(), heads[0]).Status; got != api.Durable || w.mixed(door) == mixed {
			t.Fatalf("it gets %q, and %v heads are mixed", got, w.mixed(door)-mixed)
		}
		w.Within(time.Minute, "it has a receipt", func() bool { return w.counted(door, "treepollen_mix_receipts_total") > receipts })
	})
}

// noRoom is a disk that takes no page.
type noRoom struct{ blobs.Store }

func (noRoom) Put(string, []byte) error { return errors.New("no room") }
