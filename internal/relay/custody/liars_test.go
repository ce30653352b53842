package custody

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/host/hosttest"
)

// simulateNear runs only the first relay and so many after it, of a network that may be large.
func simulateNear(t *testing.T, relays, running int, story func(*world)) {
	t.Helper()
	simulateSome(t, relays, running, shortLease, story)
}

// sharesAt returns what some relays' disks have of a parcel's key.
func (w *world) sharesAt(p parcel, relays []string) (shares []Share) {
	for _, name := range relays {
		for _, kept := range []Name{p.name, p.keyName} {
			if value := openShelf(w.Disk(name)).get(label{kept, first}); value != nil {
				shares = append(shares, Share(value))
			}
		}
	}
	return shares
}

func TestTheMostLiarsThatTheRuleAllowsAndTwoCrashesLoseNothing(t *testing.T) {
	for i, relays := range []int{20, 60, 400, 1000} {
		t.Run(fmt.Sprint(relays, " relays"), func(t *testing.T) {
			s := SizesFor(relays)
			simulateNear(t, relays, s.Holders, func(w *world) {
				ring := w.ring(first)
				for _, name := range slices.Concat(ring[:s.LyingCustodians()], ring[s.Custodians:][:s.LyingHolders()-s.LyingCustodians()]) {
					w.lie(name, i%heirLies)
				}
				// Only as many honest relays keep anything as the acknowledgement waited for.
				w.forgetful(ring[s.Copies:s.Custodians], ring[s.Shares+2:s.Holders])
				time.Sleep(15 * time.Second)
				heads := w.acknowledged(first, 3)
				w.wipe(first, ring[s.LyingCustodians()])
				time.Sleep(shortLease + handover)
				w.checkPendingAt(heads, ring[s.LyingCustodians()+1:s.Copies]...)
			})
		})
	}
}

// forgetful stands for honest relays whose syncs come too late to count.
func (w *world) forgetful(lists ...[]string) {
	for _, name := range slices.Concat(lists...) {
		alwaysAnswer(w.relay(name).env, Store, StoreReply{})
	}
}

func TestNoNumberOfLiarsMakesACustodianDeleteItsCopy(t *testing.T) {
	simulateNear(t, 60, 12, func(w *world) {
		ring, heads := w.ring(first), w.acknowledged(first, 1)
		honest := ring[5]
		w.wipe(first)
		for _, name := range slices.Concat(ring[:5], ring[6:12]) {
			w.lie(name, givesWrongShares)
		}
		time.Sleep(time.Minute)
		if !slices.Contains(w.copies(first, heads[0]), honest) {
			w.t.Fatal("the last honest copy is gone")
		}
		w.start(first)
		w.checkPendingAt(heads, first)
	})
}

func TestTheMostLiarsThatTheRuleAllowsOpenNothing(t *testing.T) {
	for relays, liars := range map[int]int{20: 1, 60: 3, 400: 8, 1000: 10} {
		simulateNear(t, relays, SizesFor(relays).Holders, func(w *world) {
			w.acknowledged(first, 1)
			holders := namesOf(KeyHolders(w.Directory(), first))
			parcels := parcelsOn(w.Disk(holders[0]), first)
			p := parcels[len(parcels)-1]
			shares := w.sharesAt(p, holders[:liars])
			w.crash(first) // For less than its lease.
			for range 8 {
				time.Sleep(time.Second)
				shares = append(shares, w.askAll(holders[0], p.keyName)...)
			}
			if _, err := p.openWithShares(shares); err == nil {
				t.Errorf("%d of %d relays open a parcel", liars, relays)
			}
			if _, err := p.openWithShares(w.sharesAt(p, holders[:liars+1])); err != nil {
				t.Errorf("%d of %d relays cannot open a parcel: %v", liars+1, relays, err)
			}
		})
	}
}

// askAll returns the shares of one of the first relay's keys that its holders give a relay.
func (w *world) askAll(asker string, key Name) (shares []Share) {
	for _, node := range KeyHolders(w.Directory(), first) {
		if node.Name == asker {
			continue
		}
		reply, _ := Reveal.Call(w.t.Context(), w.Endpoint(asker), node.Name, RevealRequest{Name: first, Owner: ownerKeyOf(hosttest.Key(first)), Keys: []Name{key}})
		for _, s := range reply.Shares {
			shares = append(shares, s.Share)
		}
	}
	return shares
}

// Any relay can get itself a link to an owner, and report parcels that it will never return.
func TestFarLiarsCannotEndARestartedOwnersLease(t *testing.T) {
	simulateNear(t, 400, 24, func(w *world) {
		for _, name := range w.ring(first)[12:18] {
			w.lie(name, givesNoShares)
		}
		heads := w.acknowledged(first, 1)
		key := parcelsOn(w.Disk(first), first)[0].keyName
		w.start(first)
		time.Sleep((stalledLeases + 3) * shortLease)
		if w.checkPendingAt(heads, first); len(w.askAll(w.ring(first)[12], key)) > 0 {
			t.Error("a living owner's shares are given out")
		}
	})
}
