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
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// find gives a keeper's copies of one size, in order.
const find peer.Method[search, found] = "home.find"

const (
	// FoundAtOnce bounds the result of a Find.
	FoundAtOnce = 32
	// Searched is how many of a spot's auditors may have its copies: the homes, and stand-ins.
	Searched  = Copies + 2
	findLimit = 1500 * time.Millisecond
)

type search struct {
	Log   head.LogID
	Size  int64
	After feed.Key
}

type found struct {
	Copies []feed.Entry
	// Restored is set if the keeper had all its copies before it looked.
	Restored bool
}

func (k *Keeper) search(s search) found {
	restored := k.sure.Load() == k.dutyOf(k.env.Directory.Get())
	return found{Copies: k.OfSize(s.Log, max(s.Size, 0), s.After, FoundAtOnce), Restored: restored}
}

func (k *Keeper) serveFind(_ context.Context, _ string, s search) (found, error) {
	return k.search(s), nil
}

// Find returns the first copies of one size after a key, wherever they are kept. Any auditor may
// have stood in for the homes, so all are asked. The list is complete unless the keepers that
// cannot tell are enough to have made a receipt among themselves, as beyond a partition.
func (k *Keeper) Find(ctx context.Context, log head.LogID, size int64, after feed.Key) (copies []feed.Entry, complete bool) {
	d, s := k.env.Directory.Get(), search{Log: log, Size: size, After: after}
	copies, unsure := k.ask(ctx, auditorsFrom(d, 0, len(d.Auditors()), anyone), s)
	if 0 < unsure && unsure < Copies {
		spare, unsureRelays := k.ask(ctx, spareRelays(d, maxSpare, anyone), s)
		copies, unsure = append(copies, spare...), unsure+unsureRelays
	}
	// Of two copies, the one with a bridge is longer.
	slices.SortFunc(copies, func(a, b feed.Entry) int {
		if order := bytes.Compare(a.Key[:], b.Key[:]); order != 0 {
			return order
		}
		return len(b.Body) - len(a.Body)
	})
	copies = slices.CompactFunc(copies, func(a, b feed.Entry) bool { return a.Key == b.Key })
	return copies[:min(len(copies), FoundAtOnce)], unsure < Copies
}

// ask gathers some keepers' copies, and counts the keepers that are silent or not restored.
func (k *Keeper) ask(ctx context.Context, names []string, s search) (copies []feed.Entry, unsure int) {
	ctx, cancel := context.WithTimeout(ctx, findLimit)
	defer cancel()
	answers := make([]found, len(names))
	var asking sync.WaitGroup
	for i, name := range names {
		if name == k.env.Self {
			answers[i] = k.search(s)
		} else if k.Up(name) {
			asking.Go(func() { answers[i] = k.askOne(ctx, name, s) })
		}
	}
	asking.Wait()
	for _, answer := range answers {
		if copies = append(copies, answer.Copies...); !answer.Restored {
			unsure++
		}
	}
	return copies, unsure
}

// askOne believes a relay only as far as serveKeep does.
func (k *Keeper) askOne(ctx context.Context, name string, s search) found {
	answer, err := find.Call(ctx, k.env.Net, name, s)
	if err != nil {
		if !errors.Is(err, peer.ErrRefused) && !errors.Is(err, context.Canceled) {
			k.Failed(name)
		}
		return found{}
	}
	d := k.env.Directory.Get()
	if isAuditor(d, name) {
		return answer
	}
	var verified []feed.Entry
	for _, e := range answer.Copies[:min(len(answer.Copies), FoundAtOnce)] {
		h, bridge, err := entry.Open(d.Logs(), e)
		if err != nil || h.LogID() != s.Log || h.Size() != s.Size || e.Key != entry.HeadKey(h) || bytes.Compare(e.Key[:], s.After[:]) <= 0 {
			continue
		}
		if !k.isStamped(d, e) {
			bridge = nil
		}
		verified = append(verified, feed.Entry{Key: e.Key, Time: e.Time, Body: entry.Encode(h, bridge)})
	}
	return found{Copies: verified, Restored: answer.Restored}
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
