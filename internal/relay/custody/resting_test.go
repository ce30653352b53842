package custody

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/shared/receipt"
)

type fate struct{ mixed, receipted bool }

// withRestingHeads gives the first relay 6 MB of heads that its mix has.
func withRestingHeads(t *testing.T, story func(w *world, heads []head.Head, set func([]head.Head, fate))) {
	simulate(t, 5, func(w *world) {
		var fates sync.Map
		set := func(heads []head.Head, f fate) {
			for _, h := range heads {
				fates.Store(receipt.SubjectOf(h), f)
			}
		}
		w.crash(first)
		w.fate = func(subject head.ID) (mixed, receipted bool) {
			found, _ := fates.Load(subject)
			f, _ := found.(fate)
			return f.mixed, f.receipted
		}
		w.start(first)
		var heads []head.Head
		for range 30 {
			heads = append(heads, w.acknowledged(first, 20, strings.Repeat("x", 10_000))...)
		}
		set(heads, fate{mixed: true})
		if time.Sleep(3 * epoch); w.inMemory() > len(heads)/10 {
			t.Fatalf("%d of %d heads are in memory", w.inMemory(), len(heads))
		}
		story(w, heads, set)
	})
}

func (w *world) inMemory() int {
	return len(slices.Concat(w.relay(first).owner.pendingSince(time.Now())...))
}

func TestRestingHeadsAreFreedByReceiptsAndMixedAgainIfTheMixLetsGo(t *testing.T) {
	withRestingHeads(t, func(w *world, heads []head.Head, set func([]head.Head, fate)) {
		r := w.relay(first)
		w.mu.Lock()
		clear(r.pending)
		w.mu.Unlock()
		set(heads[:1], fate{})
		time.Sleep(3 * epoch)
		w.checkPendingAt(heads[:1], first)

		set(heads[1:], fate{receipted: true})
		w.settle(heads)
		time.Sleep(3 * epoch)
		r.owner.mu.Lock()
		defer r.owner.mu.Unlock()
		if left := r.owner.byLog[logSumOf(heads[0].LogID())]; left != 0 || r.owner.bytes > manyHeads {
			t.Errorf("the log counts for %d bytes, of %d", left, r.owner.bytes)
		}
	})
}

func TestRestingHeadsOutliveTheirParcelsAndCustodians(t *testing.T) {
	withRestingHeads(t, func(w *world, heads []head.Head, set func([]head.Head, fate)) {
		open := slices.Clone(heads[300:])
		for some := range slices.Chunk(heads[:300], 5) {
			set(some[1:], fate{receipted: true})
			w.settle(some[1:])
			open = append(open, some[0])
		}
		for _, custodian := range w.heirs(first) {
			time.Sleep(3 * epoch)
			w.wipe(custodian)
			w.start(custodian)
		}
		time.Sleep(3 * epoch)
		w.wipe(first)
		w.start(first)
		time.Sleep(epoch)
		w.checkPendingAt(open, first)
	})
}

func TestALongBacklogIsNeverInMemoryAtOnce(t *testing.T) {
	for name, fault := range map[string]func(*world){
		"at a start":               func(w *world) { w.start(first) },
		"on a new disk":            func(w *world) { w.wipe(first); w.start(first) },
		"when its copies are lost": func(w *world) { w.wipe(w.ring(first)...); w.start(w.ring(first)...) },
		"with too few custodians":  func(w *world) { w.wipe(w.ring(first)[1:]...) },
	} {
		t.Run(name, func(t *testing.T) {
			withRestingHeads(t, func(w *world, heads []head.Head, _ func([]head.Head, fate)) {
				fault(w)
				most := (w.relay(first).env.MemoryFor(host.Road)/8 + maxContents) / len(heads[0].Bytes())
				for range 2 * epoch / resealPause {
					if time.Sleep(resealPause); w.inMemory() > most {
						w.t.Fatalf("%d of %d heads are in memory", w.inMemory(), len(heads))
					}
				}
				w.wipe(first)
				w.start(first)
				time.Sleep(epoch)
				w.checkPendingAt(heads, first)
			})
		})
	}
}

func TestRestingHeadsOutlastADiskThatStalls(t *testing.T) {
	withRestingHeads(t, func(w *world, heads []head.Head, _ func([]head.Head, fate)) {
		w.configure = func(env *host.Env) { env.Store = slowDisk{env.Store, 2 * epoch} }
		w.start(first)
		time.Sleep(3 * epoch)
		w.configure = nil
		w.wipe(first)
		w.start(first)
		time.Sleep(2 * epoch)
		w.checkPendingAt(heads, first)
	})
}

func TestAHeadWithAReceiptIsNotOfferedAgainThoughItsParcelStays(t *testing.T) {
	simulate(t, 5, func(w *world) {
		var receipts sync.Map
		w.crash(first)
		w.fate = func(subject head.ID) (mixed, receipted bool) {
			_, receipted = receipts.Load(subject)
			return false, receipted
		}
		w.start(first)
		heads := w.acknowledged(first, 10, strings.Repeat("x", 5000))
		for _, h := range heads[:5] {
			receipts.Store(receipt.SubjectOf(h), true)
		}
		time.Sleep(3 * epoch)
		receipts.Clear()
		r := w.relay(first)
		w.mu.Lock()
		clear(r.pending)
		w.mu.Unlock()
		time.Sleep(3 * epoch)
		w.checkPendingAt(heads[:5])
		w.checkPendingAt(heads[5:], first)
	})
}
