package custody

import (
	"context"
	"fmt"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/kv"
)

func TestBackupsThatNoOwnerCanTellFromIntactDisksWaitForTheHeirs(t *testing.T) {
	for _, relays := range []int{3, 4, 9} {
		for _, othersRestart := range []bool{true, false} {
			t.Run(fmt.Sprint(relays, " relays, the others restart: ", othersRestart), func(t *testing.T) {
				simulateLease(t, relays, shortLease, func(w *world) {
					ring, backups := w.ring(first), map[string]*kv.Memory{}
					for _, name := range ring {
						backups[name] = w.Disk(name).CrashImage()
					}
					if othersRestart { // Else the backups are so new that they lack only the dead relay's parcel.
						time.Sleep(2 * shortLease)
					}
					heads := w.acknowledged(first, 1)
					w.wipe(first)
					for _, name := range ring {
						if w.SetDisk(name, backups[name]); othersRestart {
							w.crash(ring...)
							w.start(ring...)
						} else {
							w.start(name)
						}
						w.awaitReady(name, 2*shortLease)
					}
					time.Sleep(3 * shortLease)
					w.checkNotLost(heads)
				})
			})
		}
	}
}

func TestANewDiskWaitsForHeirsThatAreLate(t *testing.T) {
	for name, delay := range map[string]func(w *world, swapped, heir string){
		"the heir forgets a clean stop, and restarts again": func(w *world, swapped, heir string) {
			w.start(heir, swapped)
			time.Sleep(shortLease - time.Second)
			w.start(heir)
		},
		"the heir misses the first questions": func(w *world, swapped, heir string) {
			r, until := w.relay(heir), time.Now().Add(shortLease/2)
			Compare.Handle(r.env.Mux, func(ctx context.Context, from string, request CompareRequest) (CompareReply, error) {
				if time.Now().Before(until) {
					return CompareReply{}, errNotRunning
				}
				return r.vault.serveCompare(ctx, from, request)
			})
			w.start(swapped)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateLease(t, 3, shortLease, func(w *world) {
				ring, heads, leave := w.ring(first), w.acknowledged(first, 1), w.stopCleanly(first)
				w.wipe(first, ring[0])
				delay(w, ring[0], ring[1])
				w.awaitReady(ring[0], 2*leave)
				w.swap(ring[1], kv.NewMemory(), 2*leave)
				time.Sleep(2 * leave)
				w.checkNotLost(heads)
			})
		})
	}
}
