package custody

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/shared/directory"
)

func TestAnOwnerHasItsHeadsBackWhenItIsReady(t *testing.T) {
	eachSize(t, func(w *world) {
		early := w.acknowledged(first, 2)
		backup := w.Disk(first).CrashImage()
		heads := slices.Concat(early, w.acknowledged(first, 2))
		for _, restart := range []func(){
			func() { w.crash(first) },
			func() { w.SetDisk(first, backup) },
			func() { w.wipe(first, w.ring(first)[0]) },
		} {
			restart()
			w.start(first)
			w.checkPendingAt(heads, first)
			time.Sleep(epoch)
		}
	})
}

func TestAllRelaysRestartAtOnce(t *testing.T) {
	simulate(t, 9, func(w *world) {
		heads := w.acknowledged(first, 3)
		all := namesOf(w.Directory().Relays())
		w.crash(all...)
		w.wipe(first)
		time.Sleep(10 * lease)
		if took := timed(func() { w.start(all...) }); took > sealTimeout {
			w.t.Errorf("the relays were ready after %v", took)
		}
		time.Sleep(2 * lease)
		w.checkPendingAt(heads, first)
	})
}

func TestAWipedOwnerRecoversFromCustodiansThatReturnLate(t *testing.T) {
	simulate(t, 20, func(w *world) {
		heads := w.acknowledged(first, 3)
		holders := w.ring(first)[:w.sizes().Custodians]
		w.wipe(first)
		w.crash(holders[1:]...)
		w.Endpoint(holders[0]).Pause()
		if took := timed(func() { w.start(first) }); took > sealTimeout {
			w.t.Errorf("ready after %v", took)
		}
		w.settle(w.acknowledged(first, 1))
		time.Sleep(3 * lease)
		w.checkPendingAt(heads)
		w.Endpoint(holders[0]).Resume()
		time.Sleep(lease / 2)
		w.checkPendingAt(heads, first)
	})
}

func TestAWipedOwnerRecoversFromFarRoundTheRing(t *testing.T) {
	simulate(t, 20, func(w *world) {
		near := w.ring(first)[:10]
		w.crash(near...)
		heads := w.acknowledged(first, 3)
		w.wipe(first)
		w.start(near...)
		w.start(first)
		time.Sleep(2 * lease)
		w.checkPendingAt(heads, first)
		for _, far := range w.ring(first)[10:] {
			if size := w.bytesAt(far, first); size > 0 {
				w.t.Errorf("%s still holds %d bytes", far, size)
			}
		}
	})
}

func TestLostCopiesAreReplaced(t *testing.T) {
	faults := map[string]func(w *world, custodian string) time.Duration{
		"wiped": func(w *world, custodian string) time.Duration {
			w.wipe(custodian)
			w.start(custodian)
			return 3 * time.Second
		},
		"dead": func(w *world, custodian string) time.Duration {
			w.wipe(custodian)
			return 3 * epoch
		},
		"removed": func(w *world, custodian string) time.Duration {
			w.remove(custodian)
			return 3 * time.Second
		},
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			simulate(t, 16, func(w *world) {
				heads := append(w.acknowledged(first, 1), w.acknowledged(first, 60, bulky)...)
				for _, custodian := range w.ring(first)[:7] {
					time.Sleep(fault(w, custodian))
					for _, i := range []int{0, 60} {
						if got := w.copies(first, heads[i]); len(got) < 1+w.sizes().Copies {
							w.t.Fatalf("after %s, head %d is only at %v", custodian, i, got)
						}
					}
				}
			})
		})
	}
}

// remove takes a relay out of everyone's directory. It runs on, but can no longer connect.
func (w *world) remove(name string) {
	all := namesOf(w.Directory().Relays())
	w.offer(w.Amend(func(spec *directory.Spec) {
		spec.Nodes = slices.DeleteFunc(slices.Clone(spec.Nodes), func(n directory.Node) bool { return n.Name == name })
	}), all...)
	d := w.Directory()
	w.Net.Partition(func(from, to string) bool {
		_, a := d.Node(from)
		_, b := d.Node(to)
		return !a || !b
	})
}
