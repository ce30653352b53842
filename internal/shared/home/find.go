package home

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// find gives a keeper's copies of one size, in order.
const find peer.Method[search, found] = "home.find/1"

const (
	// FoundAtOnce bounds the result of a Find.
	FoundAtOnce = 32
	// Searched is how many of a spot's auditors may have its copies: the homes, and stand-ins.
	Searched  = Copies + 2
	findLimit = 1500 * time.Millisecond
)

type search struct {
	_     struct{} `cbor:",toarray"`
	Log   head.LogID
	Size  int64
	After feed.Key
}

type found struct {
	_      struct{} `cbor:",toarray"`
	Copies []feed.Entry
	// Restored is set if the keeper had all its copies before it looked.
	Restored bool
}

func (k *Keeper) search(s search) found {
	restored := k.Restored()
	return found{Copies: k.OfSize(s.Log, max(s.Size, 0), s.After, FoundAtOnce), Restored: restored}
}

func (k *Keeper) serveFind(_ context.Context, _ string, s search) (found, error) {
	return k.search(s), nil
}

// Find returns the first copies of one size after a key, wherever they are kept. The list is
// complete if one of their homes has answered, and is restored, unless so few answer that this node may be cut off.
func (k *Keeper) Find(ctx context.Context, log head.LogID, size int64, after feed.Key) (copies []feed.Entry, complete bool) {
	ctx, cancel := context.WithTimeout(ctx, findLimit)
	defer cancel()
	d, spot, s := k.env.Directory.Get(), SpotOf(log, size), search{Log: log, Size: size, After: after}
	own := k.search(s)
	copies, complete = own.Copies, own.Restored && Among(d, spot, Copies, k.env.Self)
	answers := 1
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, name := range k.searched(d, spot) {
		if name == k.env.Self {
			continue
		}
		asking.Go(func() {
			theirs, err := find.Call(ctx, k.env.Net, name, s)
			if err != nil && !errors.Is(err, peer.ErrRefused) && !errors.Is(err, context.Canceled) {
				k.Failed(name)
			}
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				answers++
			}
			copies, complete = append(copies, theirs.Copies...), complete || theirs.Restored && Among(d, spot, Copies, name)
		})
	}
	asking.Wait()
	// Of two copies, the one with a bridge is longer.
	slices.SortFunc(copies, func(a, b feed.Entry) int {
		if order := bytes.Compare(a.Key[:], b.Key[:]); order != 0 {
			return order
		}
		return len(b.Body) - len(a.Body)
	})
	copies = slices.CompactFunc(copies, func(a, b feed.Entry) bool { return a.Key == b.Key })
	return copies[:min(len(copies), FoundAtOnce)], complete && answers >= min(Copies, (len(d.Auditors())+1)/2)
}

// searched names the auditors that may have a spot's copies. Enough of them to make a receipt
// may have been on the other side of a partition, and then all of those are asked.
func (k *Keeper) searched(d *directory.Directory, spot Spot) []string {
	names := Of(d, spot, Searched, k.Up)
	if back := Of(d, spot, len(d.Auditors()), func(name string) bool { return k.Up(name) && k.isBack(name) }); len(back) >= Copies {
		names = append(names, back...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// FindOne is Find for one head.
func (k *Keeper) FindOne(ctx context.Context, key feed.Key) (e feed.Entry, kept, complete bool) {
	before := key
	for i := feed.KeySize - 1; i >= 0; i-- {
		if before[i]--; before[i] != 0xff {
			break
		}
	}
	copies, complete := k.Find(ctx, entry.LogOf(key), entry.SizeOf(key), before)
	if len(copies) > 0 && copies[0].Key == key {
		return copies[0], true, complete
	}
	return e, false, complete
}
