package custody

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/peer"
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
				_, _ = Lease.Call(ctx, w.Endpoint(caller), custodian, LeaseRequest{Owner: key, Free: wanted})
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

func TestMadeUpEstatesTakeBoundedRoom(t *testing.T) {
	simulate(t, 4, func(w *world) {
		w.configure = func(env *host.Env) { env.DiskBudget = 16 << 20 }
		w.start(first)
		r, heads, refused := w.relay(first), w.newHeads(60, bulky), false
		before := r.vault.size()
		for i := range 20 {
			refused = w.bequeath("relay-1", first, fmt.Sprint("made-up-", i), heads) != nil
		}
		if got := r.vault.size() - before; !refused || got > diskShare(r.env) {
			w.t.Errorf("one relay made the heir keep %d bytes", got)
		}
		w.settle(heads)
		if time.Sleep(lease); r.vault.size() >= maxContents {
			w.t.Errorf("%d bytes are never freed", r.vault.size())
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
			_ = w.bequeath(liar, heir, "nobody", w.newHeads(60, bulky))
			time.Sleep(2 * time.Second)
		}
		w.acknowledged(heir, 1)
		heads := w.acknowledged(first, 3)
		w.crash(first)
		time.Sleep(lease + handover)
		w.checkPendingAt(heads, w.heirs(first)...)
	})
}

func TestOneCustodianCannotMakeAnHeirVerifyWithoutEnd(t *testing.T) {
	simulate(t, 5, func(w *world) {
		heir, liar := w.ring(first)[0], w.ring(first)[3]
		w.configure = func(env *host.Env) { env.DiskBudget = 16 << 20 }
		w.start(heir)
		var l load
		for _, h := range w.newHeads(30, bulky) {
			l.add(h)
		}
		w.settle(l.heads) // So they take no room.
		allowed := diskShare(w.relay(heir).env) / int64(l.size)
		for range 2 * allowed {
			_ = w.bequeath(liar, heir, "nobody", l.heads)
			time.Sleep(2 * time.Second)
		}
		if got := w.relay(heir).heir.inherited.Load(); got < allowed || got > allowed*5/4 {
			t.Errorf("the heir verified %d parcels, want about %d", got, allowed)
		}
	})
}

func TestAnHeirTakesABusyRelaysEstateAtOnce(t *testing.T) {
	simulate(t, 5, func(w *world) {
		var heads []head.Head
		for range 50 {
			heads = append(heads, w.acknowledged(first, 200)...)
		}
		w.wipe(first)
		time.Sleep(lease + handover)
		w.checkPendingAt(heads, w.heirs(first)...)
	})
}

func TestUnsafeHeadsAreOfferedAgainEachEpoch(t *testing.T) {
	simulate(t, 5, func(w *world) {
		r, heads := w.relay(first), w.acknowledged(first, 2)
		forget := func() {
			w.mu.Lock()
			defer w.mu.Unlock()
			clear(r.pending)
		}
		forget()
		time.Sleep(epoch - time.Second)
		w.checkPendingAt(heads)
		time.Sleep(epoch + time.Second)
		w.checkPendingAt(heads, first)
		w.settle(heads[:1])
		for range 3 {
			forget()
			time.Sleep(epoch)
			w.checkPendingAt(heads[:1])
			w.checkPendingAt(heads[1:], first)
		}
	})
}
