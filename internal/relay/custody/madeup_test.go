package custody

import (
	"bytes"
	"fmt"
	"math"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
)

// shrinkDisks restarts all relays with a budget that a test soon fills.
func (w *world) shrinkDisks() {
	w.configure = func(env *host.Env) { env.DiskBudget = 16 << 20 }
	w.start(namesOf(w.Directory().Relays())...)
}

// junkFor is a parcel without heads, of an owner with any name and a made-up key, that has escrow for one heir.
func junkFor(heir, owner, keySeed string, size int) parcel {
	return junkUnder(1, heir, owner, keySeed, size)
}

func junkUnder(serial uint64, heir, owner, keySeed string, size int) parcel {
	key := hosttest.Key(keySeed)
	l := load{cargo: cargo{dormant: [][]byte{bytes.Repeat([]byte("x"), size-serialSize-6)}}, size: size - serialSize}
	p, _ := sealParcel(key, 1, 1, l.encode(serial), must.Get(pairWith(key, hosttest.Node(heir, "").Key, owner)))
	return p
}

func (w *world) entrust(from, to, owner string, raw []byte) error {
	_, err := Entrust.Call(w.t.Context(), w.Endpoint(from), to, EntrustRequest{Owner: owner, Parcels: [][]byte{raw}})
	return err
}

func TestWhatALiarBequeathsDisplacesNoDormantHead(t *testing.T) {
	for _, log := range []string{origin, "never.example/log"} {
		simulate(t, 7, func(w *world) {
			w.shrinkDisks()
			other, signer := headtest.NewSigner("other.example/log"), w.signer
			list := func(logs ...head.LogConfig) {
				w.offer(w.Amend(func(spec *directory.Spec) { spec.Logs = logs }), namesOf(w.Directory().Relays())...)
			}
			heads := w.acknowledged(first, 3)
			list(other.Config())
			if log != origin {
				w.signer = headtest.NewSigner(log)
			}
			for range 10 {
				must.Do(w.bequeath(w.ring(first)[0], first, "made-up", w.newHeads(20, bulky)))
				time.Sleep(2 * epoch)
			}
			time.Sleep(steadyEpochs * epoch)
			w.start(first)
			list(other.Config(), signer.Config())
			time.Sleep(lease)
			w.checkPendingAt(heads, first)
		})
	}
}

func TestJunkInARelaysNameSpendsNoneOfItsEstatesAllowance(t *testing.T) {
	simulate(t, 7, func(w *world) {
		w.shrinkDisks()
		heads, ring := w.acknowledged(first, 30, bulky), w.ring(first)
		liar, heirs := ring[0], ring[1:]
		w.wipe(first, liar)
		w.start(liar)
		for began := time.Now(); time.Since(began) < lease+handover; time.Sleep(2 * time.Second) {
			for _, heir := range heirs {
				_ = w.entrust(liar, heir, first, junkFor(heir, first, "straw", maxContents/2).raw) // In the end there is no room.
			}
		}
		w.checkNotLost(heads)
	})
}

func TestOwnersThatOneRelayMakesUpShareOnePool(t *testing.T) {
	simulate(t, 7, func(w *world) {
		w.shrinkDisks()
		ring, taken := w.ring(first), int64(0)
		liar, regular := ring[0], ring[len(ring)-1]
		for i := range 10 {
			_ = w.entrust(liar, first, regular, junkFor(first, regular, fmt.Sprint(i), minContents).header) // It is meant to open an account.
		}
		for i := range 40 {
			if w.entrust(liar, first, regular, junkFor(first, regular, fmt.Sprint(i%10), maxContents).raw) == nil {
				taken += maxContents
			}
		}
		if pool := w.relay(first).env.Budget() / 8; taken == 0 || taken > pool {
			t.Errorf("the custodian took %d bytes, and its pool has %d", taken, pool)
		}
		if err := w.entrust(ring[1], first, "removed", junkFor(first, "removed", "removed", minContents).raw); err != nil {
			t.Errorf("the liar has left another relay no room: %v", err)
		}
	})
}

func TestAForgeryBesideATrueHeadKeepsNoRelayUnready(t *testing.T) {
	simulateLease(t, 9, shortLease, func(w *world) {
		var l load
		heads, liar, straw := w.newHeads(2), w.ring(first)[0], hosttest.Key("nobody")
		forged := bytes.Replace(heads[1].Bytes(), []byte(origin+"\n"), []byte(origin+"\n1"), 1)
		l.add(heads[0])
		l.put(unplaced{raw: forged, id: copyOf(forged)})
		p, _ := sealParcel(straw, 1, 1, l.encode(math.MaxUint64), must.Get(pairWith(straw, hosttest.Node(first, "").Key, "nobody")))
		must.Do(w.entrust(liar, first, "nobody", p.raw))
		w.sign(change{removed: []string{liar}})
		time.Sleep(shortLease)
		w.awaitReady(first, shortLease)
	})
}

func TestRestartsGiveMadeUpOwnersNoMoreRoom(t *testing.T) {
	simulateLease(t, 7, shortLease, func(w *world) {
		w.shrinkDisks()
		liar := w.ring(first)[0]
		for life := range 12 {
			for i := range 5 { // Of each, the share stays.
				_ = w.entrust(liar, first, "nobody", junkFor(first, "nobody", fmt.Sprint(life, i), minContents).raw)
				time.Sleep(shortLease / 4)
			}
			w.acknowledged(first, 1) // This syncs the disk.
			w.start(first)
			for i := range 5 {
				junk := junkUnder(math.MaxUint64, first, "nobody", fmt.Sprint(life, i), maxContents)
				_ = w.entrust(liar, first, "nobody", junk.raw) // Most are refused.
			}
		}
		if held, pool := w.relay(first).vault.size(), w.relay(first).env.Budget()/8; held > 2*pool {
			t.Errorf("the custodian holds %d bytes, and its pool has %d", held, pool)
		}
	})
}

// Any heir learns a key of an owner that lapses.
func TestWhatALiarSealsUnderAnOwnersOldKeyDisplacesNoDormantHead(t *testing.T) {
	simulate(t, 7, func(w *world) {
		w.shrinkDisks()
		other, unknown := headtest.NewSigner("other.example/log").Config(), headtest.NewSigner("never.example/log")
		lock, _ := newLock(hosttest.Key(first), layout{}, 1, 1)
		heads := w.acknowledged(first, 1, bulky)
		w.listLogs(other)
		for range 10 {
			var l load
			for range 20 {
				l.add(unknown.Head(head.Tree{N: w.serial.Add(1)}, bulky))
			}
			w.relay(first).owner.reclaim(lock.seal(lock.keyOf(hosttest.Key(first)), l.encode(1)))
			time.Sleep(2 * epoch)
		}
		time.Sleep(steadyEpochs * epoch)
		if r := w.relay(first); r.owner.size() > 3*diskShare(r.env)/dormantShare {
			w.t.Errorf("%d bytes are kept", r.owner.size())
		}
		w.start(first)
		w.listLogs(other, w.signer.Config())
		time.Sleep(lease)
		w.checkNotLost(heads)
	})
}
