package custody

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
)

// leaveOnStandIns has the first relay's heads depend on its stand-ins at new disks, and returns the relays with those.
func (w *world) leaveOnStandIns() []string {
	ring, left := w.ring(first), w.sizes().Threshold
	if len(ring) < 6 {
		left = 1
	}
	w.wipe(ring[left:]...)
	time.Sleep(2 * lease)
	for _, name := range ring[:left] {
		w.swap(name, kv.NewMemory(), lease+2*epoch)
	}
	return ring[:left]
}

// checkHeldThroughout fails if a custodian's disk lacks one of the first relay's heads at any moment of a time.
func (w *world) checkHeldThroughout(span time.Duration, heads []head.Head, custodians []string) {
	w.t.Helper()
	for began := time.Now(); time.Since(began) < span; time.Sleep(paceOf(w.relay(first).env).step / 2) {
		for _, name := range custodians {
			var held []byte
			for _, p := range parcelsOn(w.Disk(name), first) {
				held = append(held, must.Get(p.openAsOwner(hosttest.Key(first)))...)
			}
			for _, h := range heads {
				if !bytes.Contains(held, h.Bytes()) {
					w.t.Fatalf("after %v, %s lacks head %d", time.Since(began), name, h.Size())
				}
			}
		}
	}
}

func TestStandInsOutlastARestartOfTheirCustodian(t *testing.T) {
	for _, relays := range []int{3, 4, 8} {
		t.Run(fmt.Sprint(relays, " relays"), func(t *testing.T) {
			simulate(t, relays, func(w *world) {
				heads := w.acknowledged(first, 1)
				custodians := w.leaveOnStandIns()
				before := w.bytesAt(first, first)
				for _, down := range []time.Duration{epoch / 2, epoch, 3 * epoch / 2, 20 * epoch} {
					w.crash(custodians[0])
					time.Sleep(down)
					if got := w.bytesAt(first, first); got > 4*before {
						w.t.Errorf("the owner's parcels grew from %d to %d bytes", before, got)
					}
					w.start(custodians[0])
					w.checkHeldThroughout(2*epoch, heads, custodians)
					w.awaitReady(custodians[0], lease)
				}
			})
		})
	}
}

func TestACustodianWithRoomForOneSetOfStandInsKeepsIt(t *testing.T) {
	simulate(t, 3, func(w *world) {
		var heads []head.Head
		for w.bytesAt(first, first) < 6*maxContents {
			heads = append(heads, w.acknowledged(first, 30, bulky)[0])
		}
		w.configure = func(env *host.Env) { env.DiskBudget = 16 << 20 }
		custodians := w.leaveOnStandIns()
		for range 3 {
			w.checkHeldThroughout(2*epoch, heads, custodians)
			w.start(custodians...)
			w.awaitReady(custodians[0], lease+2*epoch)
		}

		w.configure = nil
		w.start(w.ring(first)[1])
		recovered := false
		for range 2 * lease / time.Second {
			time.Sleep(time.Second)
			recovered = recovered || !w.relay(first).ShortOfCopies()
		}
		if !recovered {
			w.t.Error("all relays are back, and no epoch has made its copies")
		} else if w.relay(first).ShortOfCopies() {
			w.t.Error("beside a crowded custodian, the owner is short of copies again")
		}

		w.start(custodians...) // Now with the usual budget.
		time.Sleep(2 * lease)
		if w.relay(first).ShortOfCopies() {
			w.t.Error("all relays have room, and the owner is still short of copies")
		}
	})
}
