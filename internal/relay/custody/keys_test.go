package custody

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
)

const shortLease = 12 * time.Second

// lastParcel is the latest that the first relay has sealed.
func (w *world) lastParcel() parcel {
	parcels := parcelsOn(w.Disk(first), first)
	return parcels[len(parcels)-1]
}

func TestSharesAreErasedOnceTheirParcelsAreFreed(t *testing.T) {
	for name, meanwhile := range map[string]func(*world){
		"in one life":     func(*world) {},
		"after a restart": func(w *world) { w.start(first) },
		"on a new disk":   func(w *world) { w.wipe(first); w.start(first) },
	} {
		t.Run(name, func(t *testing.T) {
			simulateNear(t, 60, 10, func(w *world) {
				w.acknowledged(first, 1)
				kept, holders := w.lastParcel(), w.ring(first)[:10] // A lying custodian keeps it.
				meanwhile(w)
				time.Sleep(2 * shortLease)
				if left := w.sharesAt(kept, holders); len(left) > 0 {
					t.Errorf("%d shares are left", len(left))
				}
				live := w.lastParcel()
				w.crash(first)
				time.Sleep(shortLease + handover)
				if key, err := live.combine(w.askAll(holders[0], live.keyName)); err != nil {
					t.Error("after a lapse, the last key is not given out")
				} else if _, err := kept.open(key); err == nil {
					t.Error("the last key opens a freed parcel")
				}
			})
		})
	}
}

func TestAnErasedShareLeavesTheRawFiles(t *testing.T) {
	if err := eraseShareBeside(t, 100); err != nil {
		t.Error(err)
	}
}

func TestAnErasedShareLeavesTheRawFilesBesideABacklog(t *testing.T) {
	if err := eraseShareBeside(t, maxContents); err != nil {
		t.Error(err)
	}
}

// eraseShareBeside says if a share is left on a disk that keeps so many other bytes.
func eraseShareBeside(t *testing.T, kept int) error {
	dir := t.TempDir()
	disk := must.Get(kv.OpenDisk(dir, slog.New(slog.DiscardHandler)))
	p, shares := sealParcel(hosttest.Key(first), 2, 6, new(load).encode(1))
	s, l := openShelf(disk), label{p.name, first}
	s.put(t.Context(), l, slices.Concat(shares[0][:], p.raw), false)
	s.put(t.Context(), label{}, make([]byte, kept), false)
	var erasure kv.Batch
	s.remove(l, &erasure)
	s.store.WriteSync(&erasure)
	if openShelf(disk).get(l) != nil {
		t.Error("the store still gives the share")
	}
	must.Do(disk.Close())
	return searchFiles(dir, shares[0])
}

func TestAShareThatAnEarlierReleaseErasedLeavesTheStoresFiles(t *testing.T) {
	dir := t.TempDir()
	_, shares := newLock(hosttest.Key(first), layout{}, 2, 6)
	var kept, erasure kv.Batch
	kept.Set(label{Name{1}, first}.key(1), shares[0][:])
	kept.Set(label{Name{2}, first}.key(2), shares[1][:])
	erasure.Delete(label{Name{1}, first}.key(1))
	for _, life := range []func(*kv.Disk){
		func(disk *kv.Disk) { disk.WriteSync(&kept) },
		func(disk *kv.Disk) { disk.WriteSync(&erasure) },
		func(disk *kv.Disk) { openShelf(disk) },
	} {
		disk := must.Get(kv.OpenDisk(dir, slog.New(slog.DiscardHandler)))
		life(disk)
		must.Do(disk.Close())
	}
	if err := searchFiles(dir, shares[0]); err != nil {
		t.Error(err)
	}
}

func searchFiles(dir string, share Share) (left error) {
	for _, file := range must.Get(os.ReadDir(dir)) {
		if bytes.Contains(must.Get(os.ReadFile(filepath.Join(dir, file.Name()))), share[:]) {
			left = fmt.Errorf("%s still has the share", file.Name())
		}
	}
	return left
}

func TestAKeyThatWasGivenOutSealsNothingMore(t *testing.T) {
	simulateLease(t, 9, shortLease, func(w *world) {
		w.acknowledged(first, 1)
		before := w.lastParcel()
		w.isolate(first)
		time.Sleep(shortLease + handover)
		given := must.Get(before.combine(w.askAll(w.ring(first)[0], before.keyName)))
		w.Net.Partition(nil)
		time.Sleep(hedgeAfter)
		w.acknowledged(first, 1)
		if _, err := w.lastParcel().open(given); err == nil {
			t.Error("the heirs can open what was sealed after the lapse")
		}
	})
}

// A large parcel stays where it is, and so would its key.
func TestLostSharesAreReplaced(t *testing.T) {
	simulateNear(t, 200, 18, func(w *world) {
		heads := w.acknowledged(first, 60, bulky)
		for _, name := range w.ring(first)[8:18] {
			w.swap(name, kv.NewMemory(), 2*shortLease)
		}
		w.wipe(first)
		time.Sleep(shortLease + handover)
		w.checkNotLost(heads)
	})
}

func TestHeirsFindTheKeyHoldersAfterAllPlacesHaveChanged(t *testing.T) {
	simulateLease(t, 30, shortLease, func(w *world) {
		ring := w.ring(first)
		w.crash(ring[:12]...) // So the holders are none of the usual ones.
		time.Sleep(shortLease)
		heads := w.acknowledged(first, 1)
		w.wipe(first)
		w.offer(w.Amend(func(spec *directory.Spec) { spec.Salt = "another" }), ring...)
		time.Sleep(3 * shortLease)
		w.checkPendingAt(heads, ring[12:][:w.sizes().Custodians]...)
	})
}

func TestKeyHoldersEndTheLeaseOfAnOwnerThatCannotFetchItsParcels(t *testing.T) {
	simulateNear(t, 200, 18, func(w *world) {
		heads := w.acknowledged(first, 1)
		for _, name := range w.heirs(first) {
			alwaysAnswer(w.relay(name).env, Fetch, Parcels{})
		}
		w.wipe(first)
		w.start(first)
		time.Sleep((stalledLeases + 4) * shortLease)
		w.checkNotLost(heads)
	})
}

func TestHeadsGetOutThoughTheirOwnerCannotFetchThemFromTheLastFewCustodians(t *testing.T) {
	simulateNear(t, 80, 12, func(w *world) {
		heads, emptied := w.acknowledged(first, 1), w.ring(first)[:4]
		w.wipe(first)
		w.wipe(emptied...)
		w.start(emptied...)
		for _, name := range w.heirs(first) {
			alwaysAnswer(w.relay(name).env, Fetch, Parcels{})
		}
		w.start(first)
		time.Sleep((stalledLeases + 4) * shortLease)
		w.checkPendingAt(heads, first)
		w.crash(first)
		time.Sleep(shortLease + handover)
		w.checkNotLost(heads)
	})
}

// sealAsBefore makes a parcel of version 1 or 2, as stores of formats 2 and 3 have them.
func sealAsBefore(threshold, slots int, contents []byte, escrow []pairing) (parcel, []Share) {
	private := hosttest.Key(first)
	l, shares := makeLock(private, 1, layoutMark{}, threshold, slots, escrow)
	raw := l.keyOf(private).cipher().Seal(slices.Clone(l.header), make([]byte, nonceSize), contents, l.header)
	return must.Get(parseParcel(raw)), shares
}

func TestParcelsOfFormerReleasesStillOpen(t *testing.T) {
	for _, c := range []struct {
		relays, threshold, slots, copies int
		escrow                           bool
	}{{5, 1, 4, 1, false}, {5, 2, 4, 1, true}, {9, 2, 6, 2, false}} {
		for _, ownerReturns := range []bool{true, false} {
			t.Run(fmt.Sprint(c, ownerReturns), func(t *testing.T) {
				simulate(t, c.relays, func(w *world) {
					heads, custodians := w.newHeads(1), w.ring(first)[:c.copies]
					var l load
					var escrow []pairing
					if l.add(heads[0]); c.escrow {
						escrow = w.relay(first).owner.pairings(w.Directory())
					}
					p, shares := sealAsBefore(c.threshold, c.slots, l.encode(1), escrow)
					w.wipe(first)
					w.wipe(custodians...)
					for slot, name := range custodians {
						openShelf(w.Disk(name)).put(t.Context(), label{p.name, first}, slices.Concat(shares[slot][:], p.raw), false)
					}
					if w.start(custodians...); ownerReturns {
						w.start(first)
					}
					if time.Sleep(2 * lease); c.escrow { // The relay that is entrusted counts a lease of its own.
						time.Sleep(2 * lease)
					}
					w.checkNotLost(heads)
					for _, name := range w.ring(first) {
						if openShelf(w.Disk(name)).get(label{p.name, first}) != nil {
							t.Errorf("%s still has the old parcel", name)
						}
					}
				})
			})
		}
	}
}
