package home

import (
	"context"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/entry"
)

func (h *homes) bootUpgraded(name string) {
	h.Start(name, func(env host.Env) func(context.Context) {
		h.holders[name] = NewHolder(env)
		h.holders[name].Auditor.Upgraded = true
		return h.holders[name].Run
	})
}

func TestARelayIsRestoredByAnUpgradedAuditorWhileAnotherHolderIsDown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 4, 1)
		spares := newLayout(h.Directory(), "").spares()
		for _, name := range append([]string{"auditor-0"}, spares...) {
			h.lose(name)
		}
		h.bootUpgraded("auditor-0")
		h.boot(spares[1])
		h.awaitRestored(2*lostAfter, "auditor-0", spares[1])
		time.Sleep(time.Minute)
		h.boot("auditor-0")
		h.awaitRestored(2*lostAfter, "auditor-0")
	})
}

func TestAnUpgradedAuditorIsRestoredAfterARestartWhileAHolderIsDown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 3)
		ring := h.ring(3)
		for _, name := range ring {
			h.lose(name)
		}
		h.bootUpgraded(ring[0])
		h.bootUpgraded(ring[1])
		h.awaitRestored(2*lostAfter, ring[0], ring[1])
		h.boot(ring[0])
		h.awaitRestored(2*lostAfter, ring[0])

		h.Crash(ring[1])
		h.lose(ring[0]) // An empty disk is no upgraded one.
		h.boot(ring[0])
		time.Sleep(time.Minute)
		if k := h.holders[ring[0]]; k.Restored() || !strings.Contains(k.Problem(), ring[2]) {
			t.Errorf("an empty disk says %q", k.Problem())
		}
	})
}

// dyingStore ends its node at one of its writes.
type dyingStore struct {
	kv.Store
	left *int
}

func (s dyingStore) Write(b *kv.Batch) {
	if *s.left--; *s.left < 0 {
		runtime.Goexit()
	}
	s.WriteSync(b)
}

func TestDepositsOfFormat3BecomeRecordsThoughTheRelayDiesMeanwhile(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const many = 50_000
		h := newHomes(t, 3, 1)
		h.Crash("auditor-0")
		var common, later kv.Batch
		common.Set(markKey, peer.Encode(mark{Roster: 7}))
		common.Set(serialKey, kv.Uint(h.Directory().Serial()))
		for _, r := range unsigned(many) { // These would not verify, and need not.
			common.Set(kv.Key(kv.SpaceSafe, r.Key), parse(r.Value).Checkpoint)
		}
		for size := range int64(20) {
			signed := log.Head(head.Tree{N: 1 + 1000*size})
			h.keys = append(h.keys, entry.HeadKey(signed))
			later.Set(kv.Key(kv.SpaceSafe, recordKey(entry.HeadKey(signed))), signed.Bytes())
		}
		relays := namesOf(h.Directory().Relays())
		for i, name := range relays {
			disk, env := kv.NewMemory(), h.holders[name].env
			if disk.WriteSync(&common); i > 0 {
				disk.WriteSync(&later)
			}
			h.SetDisk(name, disk)
			for writes := range 6 {
				var dying sync.WaitGroup
				env.Store = dyingStore{disk, &writes}
				dying.Go(func() { NewHolder(env) })
				dying.Wait()
			}
		}
		for _, name := range relays {
			h.boot(name)
		}
		h.awaitRestored(15*time.Second, relays[0])
		for _, name := range relays {
			k, count := h.holders[name], 0
			(&disk{store: h.Disk(name).CrashImage()}).Scan(nil, func(_, _ []byte) bool { count++; return true })
			if count != many+len(h.keys) || len(k.env.Bans.Forgers()) > 0 {
				t.Errorf("%s has %d deposits, and has verified those of %v again", name, count, k.env.Bans.Forgers())
			}
		}
	})
}
