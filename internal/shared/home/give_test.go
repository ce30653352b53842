package home

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/note"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/mirror"
)

// unsigned makes copies for tests that never send one.
func unsigned(count int) (copies []feed.Entry) {
	body := entry.Encode(log.Head(head.Tree{N: 1}), nil)
	for i := range count {
		var key feed.Key
		copy(key[:], entry.SizePrefix(entry.KindHead, head.LogID{}, int64(1+100*i)))
		copies = append(copies, feed.Entry{Key: key, Body: body})
	}
	return copies
}

type countedStore struct {
	kv.Store
	lookUps *atomic.Int64
}

func (s countedStore) Get(key []byte) ([]byte, bool) {
	s.lookUps.Add(1)
	return s.Store.Get(key)
}

func TestARestartCostsNoLookUpForEachCopy(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h, copies := newDistantHomes(t, 3, 3, 100*time.Millisecond), unsigned(30_000)
		var lookUps atomic.Int64
		boot := func(name string) {
			h.Start(name, func(env host.Env) func(context.Context) {
				env.Store = countedStore{env.Store, &lookUps}
				h.keepers[name] = NewKeeper(env, nil)
				return h.keepers[name].Run
			})
		}
		for _, name := range h.ring(3) {
			h.keepers[name].write(copies, false)
			h.Disk(name).WriteSync(&kv.Batch{})
		}
		for _, name := range h.ring(3) {
			boot(name)
		}
		time.Sleep(time.Minute)
		h.Crash("auditor-0")
		missed := must.Get(h.put("auditor-1", 2))
		lookUps.Store(0)
		boot("auditor-0")
		h.awaitRestored(callLimit, "auditor-0")
		if _, held := h.keepers["auditor-0"].Get(missed); !held || lookUps.Load() > int64(len(copies)/100) {
			t.Errorf("it has the copy that it missed: %v, after %d look-ups", held, lookUps.Load())
		}
	})
}

func TestAKeeperThatTakesItsCopiesSlowlyDelaysNoOther(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 3)
		must.Do(h.store())
		h.lose("auditor-0")
		h.boot("auditor-0")
		slow := h.keepers["auditor-0"]
		keep.Handle(slow.env.Mux, func(ctx context.Context, from string, copies []feed.Entry) (uint64, error) {
			time.Sleep(8 * time.Second)
			return slow.serveKeep(ctx, from, copies)
		})
		time.Sleep(time.Second)
		h.boot("auditor-1")
		restarted := h.keepers["auditor-1"]
		time.Sleep(time.Second)
		if answer, _ := h.keepers["auditor-2"].serveMended(t.Context(), "auditor-1", newcomer{Life: restarted.life, Roster: rosterOf(h.Directory())}); !answer.Done {
			t.Error("a restarted auditor waits for the copies of another")
		}
		h.awaitRestored(time.Minute, "auditor-0", "auditor-1")
		h.expectAtHomes()
	})
}

func TestReadingAlongTheStoreWantsWhatLookUpsWant(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		signed, r := log.Head(head.Tree{N: 1}), rand.New(rand.NewPCG(1, 1))
		bridged := entry.Encode(signed, &mirror.Bridge{From: signed.Tree(), To: signed.Tree()})
		h := newHomes(t, 3, 1)
		h.Close()
		k := h.keepers["auditor-0"]
		for round := range 24 {
			k.env.Store = kv.NewMemory()
			var names []name
			for _, e := range unsigned(3000) {
				if r.IntN(8) <= round%8 {
					names = append(names, name{Key: e.Key, Bridged: r.IntN(2) == 0})
				}
				if r.IntN(2) == 0 {
					e.Body = bridged
				}
				if r.IntN(3) <= round%3 {
					k.write([]feed.Entry{e}, false)
				}
			}
			slices.SortFunc(names, func(a, b name) int { return slices.Compare(storeKey(a.Key), storeKey(b.Key)) })
			if round%2 == 0 {
				names = slices.Concat(names[:100], names[99:], names)
			}
			for i, wanted := range k.wantsEach(names) {
				if wanted != k.wants(names[i]) {
					t.Fatalf("round %d: name %d is wanted: %v", round, i, wanted)
				}
			}
		}
	})
}

func TestCopiesUnderARemovedKeyKeepNoOthersFromANewDisk(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 3)
		private, public, err := note.GenerateKey(nil, log.Config().Origin)
		must.Do(err)
		former := must.Get(head.NewLogs([]head.LogConfig{{Origin: log.Config().Origin, Key: public}}))
		for size := int64(2); size < 40; size += 2 {
			h.keys = append(h.keys, must.Get(h.put("auditor-1", size)))
			signed := must.Get(former.Open(must.Get(note.Sign(&note.Note{Text: string(log.Head(head.Tree{N: size + 1}).Text())}, must.Get(note.NewSigner(private))))))
			h.keepers["auditor-1"].write([]feed.Entry{{Key: entry.HeadKey(signed), Body: entry.Encode(signed, nil)}}, true)
		}
		h.lose("auditor-2")
		h.lose("auditor-0")
		h.boot("auditor-0")
		h.awaitRestored(2*lostAfter, "auditor-0")
		for _, key := range h.keys {
			if _, held := h.keepers["auditor-0"].Get(key); !held {
				t.Fatalf("size %d is missing", entry.SizeOf(key))
			}
		}
	})
}
