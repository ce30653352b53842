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
	"keelstone.example/treepollen/internal/shared/replica"
)

// find gives a node's copies of one size, in order.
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
	Records []replica.Record
	// Sure is set if the node had all its copies before it looked.
	Sure bool
	// Empty has the shards that the node promises.
	Empty shardSet `cbor:",omitzero"`
}

func (k *Holder) search(s search) found {
	l, sure := k.layout(), k.isSure()
	if l.isAuditor(k.env.Self) && !k.Auditor.Founder() { // Relays may lack the oldest and the newest heads.
		k.handover.with(func() {
			sure = sure && k.handover.roster == l.roster && len(k.needs(l, SpotOf(s.Log, s.Size).Shard())) == 0
		})
	}
	return found{Records: k.recordsOfSize(s.Log, max(s.Size, 0), s.After, FoundAtOnce), Sure: sure}
}

func (k *Holder) serveFind(_ context.Context, _ string, s search) (found, error) {
	answer, l := k.search(s), k.layout()
	if answer.Sure && l.isAuditor(k.env.Self) {
		answer.Empty = k.promiseEmpty(l)
	}
	return answer, nil
}

// Find returns the first copies of one size after a key, wherever they are kept. Any auditor may
// have stood in for the homes, so all are asked that have not promised otherwise. The list is complete unless
// the nodes that cannot tell are enough to have made a receipt among themselves, as beyond a partition.
func (k *Holder) Find(ctx context.Context, log head.LogID, size int64, after feed.Key) (copies []feed.Entry, complete bool) {
	l, s, shard := k.layout(), search{Log: log, Size: size, After: after}, SpotOf(log, size).Shard()
	copies, unsure := k.ask(ctx, k.promises.spare(l.auditors(), shard), s)
	if unsure > 0 {
		atRelays, unsureRelays := k.ask(peer.Brief(ctx), l.Shards(directory.Relay)[shard].Present, s)
		copies, unsure = append(copies, atRelays...), unsure+unsureRelays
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

// ask gathers some nodes' copies, and counts the nodes that are silent or not restored.
func (k *Holder) ask(ctx context.Context, names []string, s search) (copies []feed.Entry, unsure int) {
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
		for _, r := range answer.Records {
			copies = append(copies, k.entryOf(r.Key, r.Value))
		}
		if !answer.Sure {
			unsure++
		}
	}
	return copies, unsure
}

// askOne believes a relay only as far as its records verify.
func (k *Holder) askOne(ctx context.Context, name string, s search) found {
	l, asked := k.layout(), time.Now()
	answer, err := find.Call(ctx, k.env.Net, name, s)
	if err != nil {
		if !errors.Is(err, peer.ErrRefused) && !errors.Is(err, context.Canceled) {
			k.peers.fail(name, !l.isAuditor(name))
		}
		return found{}
	}
	if l.isAuditor(name) {
		k.promises.note(name, promise{answer.Empty, asked})
	}
	if l.isAuditor(name) && !slices.ContainsFunc(answer.Records, func(r replica.Record) bool { return len(r.Key) != keySize || len(r.Value) < timeSize }) {
		return answer
	}
	var verified []replica.Record
	for _, r := range answer.Records[:min(len(answer.Records), FoundAtOnce)] {
		c, err := k.check(l, name, r)
		if err == nil && bytes.HasPrefix(r.Key[spotSize:], entry.SizePrefix(entry.KindHead, s.Log, s.Size)) && bytes.Compare(r.Key[spotSize:], s.After[:]) > 0 {
			verified = append(verified, replica.Record{Key: r.Key, Value: c.value()})
		}
	}
	return found{Records: verified, Sure: answer.Sure}
}

// FindOne is Find for one head.
func (k *Holder) FindOne(ctx context.Context, key feed.Key) (e feed.Entry, kept, complete bool) {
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
