package custody

import (
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/shared/directory"
)

func (w *world) listLogs(logs ...head.LogConfig) {
	w.offer(w.Amend(func(spec *directory.Spec) { spec.Logs = logs }), w.running()...)
}

func (w *world) leave(name string) {
	w.sign(change{leaving: []string{name}})
	w.awaitAll()
	w.sign(change{removed: []string{name}})
}

func TestDormantHeadsOutliveTheirSoleHeir(t *testing.T) {
	for name, end := range map[string]func(*world, string){
		"it leaves":  (*world).leave,
		"it crashes": func(w *world, heir string) { w.wipe(heir) },
	} {
		t.Run(name, func(t *testing.T) {
			simulateLease(t, 3, shortLease, func(w *world) {
				other := headtest.NewSigner("other.example/log").Config()
				ring, fresh, heads := w.ring(first), newNames(4), w.acknowledged(first, 1)
				w.listLogs(other)
				w.sign(change{removed: []string{first, ring[0]}, joining: fresh})
				w.start(fresh...)
				w.awaitAll()
				end(w, ring[1])
				for _, name := range fresh {
					w.awaitAll()
					w.wipe(name)
					w.start(name)
				}
				w.listLogs(other, w.signer.Config())
				time.Sleep(2 * shortLease)
				w.checkNotLost(heads)
			})
		})
	}
}

func TestAnEstateThatNobodyCanAdoptOutlivesItsSoleHeirsLeaving(t *testing.T) {
	simulateLease(t, 6, shortLease, func(w *world) {
		w.checkNotLost(w.renewDisksAfterSoleHeir(w.leave))
	})
}

func TestAnEstateThatNobodyCanAdoptOutlivesItsSoleHeirsCrash(t *testing.T) {
	simulateLease(t, 6, shortLease, func(w *world) {
		heads := w.renewDisksAfterSoleHeir(func(heir string) { w.wipe(heir); time.Sleep(2 * shortLease) })
		w.checkNotLost(heads)
	})
}

// renewDisksAfterSoleHeir returns the heads of an estate that one crowded heir passed on to other crowded relays before its end.
func (w *world) renewDisksAfterSoleHeir(end func(heir string)) []head.Head {
	heads, ring := w.crowdAll(), w.ring(first)
	w.dropCopiesAt(ring[1:])
	w.wipe(first)
	time.Sleep(2 * shortLease)
	w.sign(change{removed: []string{first}})
	w.awaitAll()
	end(ring[0])
	for _, name := range ring[1:] {
		w.awaitAll()
		w.wipe(name)
		w.start(name)
		w.spendTrickle(name)
	}
	time.Sleep(2 * shortLease)
	return heads
}
