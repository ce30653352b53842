package home

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/note"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/replica"
)

// unsigned makes copies for tests that never send one.
func unsigned(count int) (copies []replica.Record) {
	value := recordOf(proven(log.Head(head.Tree{N: 1}))).Value
	for i := range count {
		var key feed.Key
		copy(key[:], entry.SizePrefix(entry.KindHead, head.LogID{}, int64(1+100*i)))
		copies = append(copies, replica.Record{Key: recordKey(key), Value: value})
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
				h.holders[name] = NewHolder(env)
				return h.holders[name].Run
			})
		}
		for name, k := range h.holders {
			writeUnlisted(k.disk.store, copies)
			h.Disk(name).WriteSync(&kv.Batch{})
		}
		for name := range h.holders {
			boot(name)
		}
		time.Sleep(time.Minute)
		h.Crash("auditor-0")
		missed := must.Get(h.put("auditor-1", 2))
		lookUps.Store(0)
		boot("auditor-0")
		h.awaitRestored(callLimit, "auditor-0")
		if _, held := h.holders["auditor-0"].Get(missed); !held || lookUps.Load() > int64(len(copies)/100) {
			t.Errorf("it has the copy that it missed: %v, after %d look-ups", held, lookUps.Load())
		}
	})
}

func TestAHolderThatTakesItsCopiesSlowlyDelaysNoOther(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 3)
		must.Do(h.store())
		h.lose("auditor-0")
		giver := h.holders["auditor-2"]
		pull.Handle(giver.env.Mux, func(ctx context.Context, from string, request replica.Request) (replica.Reply, error) {
			if from == "auditor-0" {
				clock.Sleep(ctx, 8*time.Second)
			}
			return giver.servePull(ctx, from, request)
		})
		h.boot("auditor-0")
		time.Sleep(time.Second)
		h.boot("auditor-1")
		h.awaitRestored(time.Second, "auditor-1")
		h.awaitRestored(time.Minute, "auditor-0", "auditor-1")
		h.expectAtHomes()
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
			k := h.holders["auditor-1"]
			k.locked(func() { k.replica.Put([]replica.Offer{{Record: recordOf(Judged{Head: signed})}}) })
		}
		h.lose("auditor-2")
		h.lose("auditor-0")
		h.boot("auditor-0")
		h.awaitRestored(2*lostAfter, "auditor-0")
		for _, key := range h.keys {
			if _, held := h.holders["auditor-0"].Get(key); !held {
				t.Fatalf("size %d is missing", entry.SizeOf(key))
			}
		}
	})
}
