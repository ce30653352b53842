package home

import (
	"context"
	"errors"
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// Copies and deposits under a key that has left the directory still go to new disks, since it may be listed again.
// It may also have left because it was stolen, so a relay's word brings in only few of them.

// keepFormer is keep for such copies.
const keepFormer peer.Method[[]feed.Entry, struct{}] = "home.former"

// errUnstamped is final, unlike the keeper's other errors.
const errUnstamped peer.Code = "a copy under a former key has no stamp"

func (k *Keeper) serveKeepFormer(ctx context.Context, from string, copies []feed.Entry) (struct{}, error) {
	d := k.env.Directory.Get()
	// A new disk may succeed the auditor whose stamps they have.
	doubtful := func(e feed.Entry) bool {
		return !k.isStamped(d, e) && (k.lastMark().Roster != 0 || d.Lists(entry.LogOf(e.Key)))
	}
	if !isAuditor(d, from) && slices.ContainsFunc(copies, doubtful) {
		return struct{}{}, errUnstamped
	}
	heads, copies, err := k.take(ctx, from, d.Known(), copies)
	for i, h := range heads { // This node may be the first to hear that the key is back.
		if h, err := k.env.Directory.Get().Logs().Open(h.Bytes()); err == nil && k.kept != nil {
			k.kept(h, nameOf(copies[i]).Bridged)
		}
	}
	return struct{}{}, err
}

// sendFormer returns the copies that the keeper refuses. They must not spoil its pass.
func (k *Keeper) sendFormer(ctx context.Context, to string, copies []feed.Entry) (refused []feed.Entry, err error) {
	err = k.inParts(to, copies, func(part []feed.Entry) error {
		call, cancel := context.WithTimeout(ctx, mendLimit)
		defer cancel()
		_, err := keepFormer.Call(call, k.env.Net, to, part)
		if errors.Is(err, errUnstamped) {
			refused = append(refused, part...)
			return nil
		}
		return err
	})
	return refused, err
}

// putFormer replaces no deposit, and leaves a listed log the room for those under its present keys.
func (s *Safe) putFormer(d *directory.Directory, h head.Head, fits roomRule) bool {
	if _, held := s.env.Store.Get(safeKey(entry.HeadKey(h))); held {
		return true
	}
	return s.put(h, func(log head.LogID, size int64) bool {
		return (!d.Lists(log) || s.byLog[log]+size <= s.spareRoom()) && fits(log, size)
	})
}
