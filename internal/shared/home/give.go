package home

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// giveArc is give for all the copies of an arc.
func (k *Keeper) giveArc(ctx context.Context, holders []string, arc, auditors int) (failed []string) {
	from, end := spotKey(arcStart(arc, auditors), nil), kv.End(kv.Key(kv.SpaceHome))
	if arc+1 < auditors {
		end = spotKey(arcStart(arc+1, auditors), nil)
	}
	for len(holders) > 0 {
		var names []name
		k.scan(from, end, func(e feed.Entry) bool {
			names = append(names, nameOf(e))
			return len(names) < siftedAtOnce
		})
		if len(names) == 0 {
			break
		}
		from = keyAfter(names[len(names)-1].Key)
		keys, err := k.sift(ctx, holders, names)
		if err != nil {
			return append(failed, holders...)
		}
		// An empty disk has several givers. In one order they would all send the same.
		parts := slices.Collect(slices.Chunk(keys, namesAtOnce))
		rand.Shuffle(len(parts), func(i, j int) { parts[i], parts[j] = parts[j], parts[i] })
		for _, part := range parts {
			failed = append(failed, k.give(ctx, holders, part)...)
			holders = slices.DeleteFunc(holders, func(name string) bool { return slices.Contains(failed, name) })
		}
	}
	return failed
}

// sift leaves out the copies that a sole holder has. Both nodes only read a run of their stores for
// that, so a disk that lacks little costs no look-up for each of its copies.
func (k *Keeper) sift(ctx context.Context, holders []string, names []name) (keys []feed.Key, err error) {
	var wanted []bool
	if len(holders) == 1 {
		if k.isServed(holders[0]) { // Any other waits for this, to be ready.
			defer k.takeTurn(ctx, holders, len(names))()
		}
		if wanted, err = k.lacking(ctx, holders[0], names); err != nil {
			return nil, err
		}
	}
	for i, n := range names {
		if wanted == nil || wanted[i] {
			keys = append(keys, n.Key)
		}
	}
	return keys, nil
}

// give sends each holder the copies that it lacks, and names those for which that failed. A relay
// then drops what three auditors have.
func (k *Keeper) give(ctx context.Context, holders []string, keys []feed.Key) (failed []string) {
	d := k.env.Directory.Get()
	for keys := range slices.Chunk(keys, namesAtOnce) {
		leave := k.takeTurn(ctx, holders, len(keys))
		var copies []feed.Entry
		for _, key := range keys {
			if e, held := k.Get(key); held {
				copies = append(copies, e)
			}
		}
		unsent := map[feed.Key]bool{}
		for _, to := range holders {
			if slices.Contains(failed, to) {
				continue
			}
			if err := k.offer(ctx, to, copies, unsent); err != nil {
				failed = append(failed, to)
			}
		}
		if len(holders) == Copies && len(failed) == 0 && !isAuditor(d, k.env.Self) {
			k.drop(slices.DeleteFunc(copies, func(e feed.Entry) bool { return unsent[e.Key] }))
		}
		leave()
	}
	return failed
}

// offer leaves unsent the copies that this node cannot verify, and those under former keys that the keeper refuses.
func (k *Keeper) offer(ctx context.Context, to string, copies []feed.Entry, unsent map[feed.Key]bool) error {
	names := make([]name, len(copies))
	for i, e := range copies {
		names[i] = nameOf(e)
	}
	wanted, err := k.lacking(ctx, to, names)
	if err != nil {
		return err
	}
	var lacking, former, withheld []feed.Entry
	// Each copy was verified when it came, so one shows for all of its signer that the key is still listed.
	d, listed := k.env.Directory.Get(), map[string]bool{}
	for i, e := range copies {
		if !wanted[i] {
			continue
		}
		if signer, sole := signerOf(e); !sole || !listed[signer] {
			if _, _, err := entry.Open(d.Logs(), e); err != nil {
				if _, _, err := entry.Open(d.Known(), e); err == nil {
					former = append(former, e)
				} else {
					withheld = append(withheld, e)
				}
				continue
			}
			listed[signer] = sole
		}
		lacking = append(lacking, e)
	}
	var sending errgroup.Group // Parts that come together share a sync.
	for part := range slices.Chunk(lacking, copiesAtOnce) {
		sending.Go(func() error { return k.send(ctx, to, part, mendLimit) })
	}
	refused, err := k.sendFormer(ctx, to, former)
	for _, e := range append(withheld, refused...) {
		unsent[e.Key] = true
		k.noteWithheld(d, to, e)
	}
	return errors.Join(err, sending.Wait())
}

// signerOf names the log of a stored head, and the name and ID of its key if it has only one.
func signerOf(e feed.Entry) (signer string, sole bool) {
	const keyIDInBase64 = 5
	body, _ := entry.Decode(e.Body)
	_, lines, _ := bytes.Cut(body.Checkpoint, []byte("\n\n"))
	end, log := bytes.LastIndexByte(lines, ' ')+1+keyIDInBase64, entry.LogOf(e.Key)
	if end > len(lines) || bytes.Count(lines, []byte("\n")) != 1 {
		return "", false
	}
	return string(log[:]) + string(lines[:end]), true
}
