package custody

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/host"
	"keelstone.example/treepollen/internal/host/hosttest"
	"keelstone.example/treepollen/internal/peer"
)

func TestNoRequestRevealsAShareOrFreesAnothersParcel(t *testing.T) {
	simulate(t, 9, func(w *world) {
		ring, ctx := w.ring(first), w.t.Context()
		w.acknowledged(first, 1)
		custodian, held := ring[1], parcelsOn(w.Disk(ring[1]), first)
		var wanted []Name
		for _, p := range held {
			wanted = append(wanted, p.name)
		}
		for _, caller := range []string{ring[0], "auditor-0"} {
			for _, key := range []OwnerKey{held[0].owner, ownerKeyOf(hosttest.Key(caller))} {
				if got, _ := Fetch.Call(ctx, w.Endpoint(caller), custodian, FetchRequest{key, wanted}); len(got.Parcels) > 0 {
					w.t.Errorf("%s fetched another relay's parcel", caller)
				}
				_, _ = Lease.Call(ctx, w.Endpoint(caller), custodian, LeaseRequest{key, wanted})
			}
		}
		got, err := Fetch.Call(ctx, w.Endpoint(first), custodian, FetchRequest{held[0].owner, wanted})
		if err != nil || len(got.Parcels) != len(held) {
			w.t.Fatalf("the owner fetched %d of %d parcels: %v", len(got.Parcels), len(held), err)
		}
		record := openShelf(w.Disk(custodian)).get(label{wanted[0], first})
		if bytes.Contains(peer.Encode(got), record[1:len(Share{})]) {
			w.t.Error("a reply holds a share")
		}
	})
}

func TestEachOwnerHasABoundedShareOfTheDisk(t *testing.T) {
	const budget = 24 << 20
	simulate(t, 16, func(w *world) {
		w.configure = func(env *host.Env) { env.DiskBudget = budget }
		w.start(first)
		ring, share := w.ring(first), int(diskShare(w.relay(first).env))
		honest := []string{ring[0], ring[len(ring)-1]} // One far owner, and one regular.
		total := 0
		for _, name := range ring[1 : len(ring)-1] {
			w.Start(name, func(host.Env) func(context.Context) { return nil })
			for size := maxContents; size >= minContents; {
				if store(w, name, size) != nil {
					size /= 2
				}
			}
			if size := w.bytesAt(first, name); size > share {
				w.t.Errorf("%s stored %d bytes, past its share of %d", name, size, share)
			}
			total += w.bytesAt(first, name)
		}
		if total > budget*3/4 {
			w.t.Errorf("floods took %d of %d bytes", total, budget)
		}
		for _, name := range honest {
			if err := store(w, name, 16*minContents); err != nil {
				w.t.Errorf("floods left no room for %s: %v", name, err)
			}
		}
	})
}

func store(w *world, owner string, size int) error {
	p, shares := sealParcel(hosttest.Key(owner), 2, 6, make([]byte, size))
	_, err := Store.Call(w.t.Context(), w.Endpoint(owner), first, StoreRequest{Parcel: p.raw, Share: shares[0], Reseal: true})
	return err
}

func TestAnHeirsMemoryIsBoundedAndFreed(t *testing.T) {
	simulate(t, 4, func(w *world) {
		h := w.relay(first).heir
		for round := range 3 {
			bequests := make([]Bequest, maxParcels/2)
			for i := range bequests {
				bequests[i].Name = Name{byte(round), byte(i), byte(i >> 8)}
			}
			if _, err := h.serveBequeath(w.t.Context(), "relay-1", BequeathRequest{bequests}); err != nil {
				w.t.Fatal(err)
			}
		}
		kept := func() (shares int) {
			h.mu.Lock()
			defer h.mu.Unlock()
			for _, g := range h.givers {
				shares += len(g.shares)
			}
			return shares
		}
		if got := kept(); got != maxParcels {
			w.t.Errorf("one relay made the heir keep %d shares", got)
		}
		time.Sleep((shareLeases + 2) * lease)
		if got := kept(); got != 0 {
			w.t.Errorf("%d shares are never forgotten", got)
		}
	})
}

func TestAMadeUpEstateShutsOutNeitherClientsNorHonestCustodians(t *testing.T) {
	simulate(t, 5, func(w *world) {
		ring := w.ring(first)
		heir, liar := ring[0], ring[3]
		w.configure = func(env *host.Env) { env.DiskBudget = 32 << 20 }
		w.start(heir)
		for range 20 {
			var l load
			for _, h := range w.newHeads(60, bulky) {
				l.add(h)
			}
			p, shares := sealParcel(hosttest.Key("nobody"), 1, 1, l.encode(1))
			_, _ = Bequeath.Call(w.t.Context(), w.Endpoint(liar), heir, BequeathRequest{[]Bequest{{p.name, shares[0], 1}}})
			_, _ = Deliver.Call(w.t.Context(), w.Endpoint(liar), heir, Parcels{[][]byte{p.raw}})
			time.Sleep(2 * time.Second)
		}
		w.acknowledged(heir, 1)
		heads := w.acknowledged(first, 3)
		w.crash(first)
		time.Sleep(lease + handover)
		w.checkPendingAt(heads, heir)
	})
}

func TestAnHeirTakesOldHeadsFromOneCustodianAtATrickle(t *testing.T) {
	simulate(t, 5, func(w *world) {
		g, err := newHeir(w.Start(first, func(host.Env) func(context.Context) { return nil }), nil).giverNamed(first)
		if err != nil {
			t.Fatal(err)
		}
		heads := w.newHeads(3 * oldPerHour)
		isOld := func(h head.Head) bool { return h.ID() != heads[0].ID() }
		for range 2 {
			taken := g.ration(slices.Clone(heads), isOld)
			if len(taken) != oldPerHour+1 || !slices.ContainsFunc(taken, func(h head.Head) bool { return !isOld(h) }) {
				t.Errorf("%d heads were taken, want the current one and an hour's worth of the old", len(taken))
			}
			time.Sleep(time.Hour)
		}
	})
}
