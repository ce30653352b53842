package custody

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/must"
)

// sharesWithin returns all the shares of p that a relay has on its disk or can unmask.
func (w *world) sharesWithin(name string, p parcel) (shares []Share) {
	if value := openShelf(w.Disk(name)).get(label{p.name, first}); value != nil {
		shares = append(shares, Share(value))
	}
	with := must.Get(pairWith(hosttest.Key(name), p.owner[:], first))
	for masked := range slices.Chunk(p.header[p.escrowAt():], valueSize) {
		for slot := range byte(p.slots) {
			shares = append(shares, Share(append([]byte{slot}, with.mask(p.raw, masked)...)), Share(append([]byte{slot}, masked...)))
		}
	}
	return shares
}

func TestFromFourRelaysOnItTakesTwoToOpenAParcel(t *testing.T) {
	for relays := 4; relays <= 7; relays++ {
		simulate(t, relays, func(w *world) {
			ring := w.ring(first)
			w.acknowledged(first, 1)
			w.crash(ring[0]) // Its share must not walk on to a relay that has one.
			for range 3 {
				w.acknowledged(first, 1)
			}
			for _, p := range parcelsOn(w.Disk(first), first) {
				for _, name := range ring {
					if _, err := p.openWithShares(w.sharesWithin(name, p)); err == nil {
						t.Errorf("%s of %d relays opens a parcel alone", name, relays)
					}
				}
				if _, err := p.openWithShares(append(w.sharesWithin(ring[1], p), w.sharesWithin(ring[2], p)...)); err != nil {
					t.Errorf("two of %d relays cannot open a parcel: %v", relays, err)
				}
			}
		})
	}
}

// Only two custodians are up for the acknowledgement. One is then lost for good with the
// owner, and just one of the others comes back, with an empty disk.
func TestOneCopyAndAnySecondRelayLoseNothing(t *testing.T) {
	for relays := 4; relays <= 6; relays++ {
		for turn := range 2 * (relays - 1) {
			t.Run(fmt.Sprint(relays, " relays, turn ", turn), func(t *testing.T) {
				simulate(t, relays, func(w *world) {
					ring := w.ring(first)
					ring = slices.Concat(ring[turn/2:], ring[:turn/2])
					w.wipe(ring[2:]...)
					heads := w.acknowledged(first, 3)
					w.wipe(first, ring[turn%2])
					time.Sleep(3 * lease)
					w.checkPendingAt(heads)
					w.start(ring[2])
					time.Sleep(2*lease + handover)
					w.checkNotLost(heads)
					w.settle(heads)
					time.Sleep(3 * lease)
					if size := w.bytesAt(ring[1-turn%2], first) + w.bytesAt(ring[2], first); size > 0 {
						t.Errorf("%d bytes are left when all is safe", size)
					}
				})
			})
		}
	}
}

func TestACustodianCannotHaveALivingOwnersParcelOpened(t *testing.T) {
	simulate(t, 5, func(w *world) {
		ring := w.ring(first)
		curious, dead := ring[1], ring[0] // The one is the other's heir.
		w.wipe(dead)
		heads := w.acknowledged(first, 1)
		var copies [][]byte
		for _, p := range parcelsOn(w.Disk(curious), first) {
			copies = append(copies, p.raw)
		}
		time.Sleep(2 * epoch) // The others have let go of those parcels.
		for _, to := range ring[2:] {
			for _, name := range []string{first, dead, "nobody", ""} {
				if _, err := Entrust.Call(w.t.Context(), w.Endpoint(curious), to, EntrustRequest{name, copies}); (err == nil) != (name == first) {
					t.Errorf("as parcels of %q: %v", name, err)
				}
			}
		}
		time.Sleep(3 * lease)
		w.checkPendingAt(heads, first)
	})
}

func TestMadeUpOwnersTakeBoundedRoom(t *testing.T) {
	simulate(t, 4, func(w *world) {
		taken := 0
		for i := range 10 {
			name := fmt.Sprint("made-up-", i)
			with := must.Get(pairWith(hosttest.Key(name), hosttest.Node(first, "").Key, name))
			p, _ := sealParcel(hosttest.Key(name), 1, 1, make([]byte, minContents), with)
			if _, err := Entrust.Call(w.t.Context(), w.Endpoint("relay-1"), first, EntrustRequest{name, [][]byte{p.raw}}); err == nil {
				taken++
			}
		}
		if taken != maxUnlisted {
			t.Errorf("the custodian took on %d owners", taken)
		}
	})
}
