package library

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/home"
)

// neighbourLimit bounds how long a silent neighbour delays a start.
const neighbourLimit = 2 * time.Second

// restore fetches the pages that the relay has promised and lost, and reports whether it has all that may yet be had, and whether any is missing.
// It goes by contents without a lease too: auditors forget that at a start, and other relays may still have it.
func (s *stock) restore(ctx context.Context, c *catalog, heard []almanac.Volume) (whole, missing bool) {
	for _, log := range c.Logs().All() {
		heard = append(heard, s.volumes.Of(log.ID()))
	}
	roster, whole := almanac.RosterOf(c.Directory), true
	for _, v := range heard {
		if v.Contents == nil || v.Roster != roster {
			continue
		}
		if log, listed := c.Logs().ByID(v.Log); listed && v.HasKeysOf(log) {
			for i := range slices.Backward(v.Labels) {
				if label := &v.Labels[i]; isHolder(c.place, label) && s.shelf.get(label.Digest) == nil && ctx.Err() == nil {
					whole = s.restorePage(ctx, c, item{Label: label, log: log}) && whole
					missing = missing || s.shelf.get(label.Digest) == nil
				}
			}
		}
	}
	return whole, missing
}

// restorePage fails while a holder that may have the page is silent, or this disk takes none.
func (s *stock) restorePage(ctx context.Context, c *catalog, it item) bool {
	if !s.fetch(ctx, c, it) {
		return !slices.ContainsFunc(it.HoldersIn(c.Directory), s.shuns)
	}
	s.shelf.promise(almanac.Request{Log: it.log.ID(), Pages: []almanac.Wanted{{Digest: it.Digest}}}, math.MaxInt64)
	return true
}

// askNeighbours returns the contents that they have, unless an auditor has just given a lease: auditors may be out of reach, or have lost theirs.
// The door never sees those.
func (l *Library) askNeighbours(ctx context.Context, d *directory.Directory, current bool) []almanac.Volume {
	logs := slices.DeleteFunc(slices.Clone(d.Logs().All()), func(log *head.Log) bool { return current && l.volumes.Of(log.ID()).IsLeased() })
	neighbours := d.After(l.env.Self, directory.Relay)
	heard := make([][]almanac.Volume, min(len(neighbours), home.Copies+d.Sizing().F))
	var asking sync.WaitGroup
	for i := range heard {
		asking.Go(func() {
			for _, log := range logs {
				call, cancel := context.WithTimeout(peer.Brief(ctx), neighbourLimit)
				volumes, _, err := l.volumes.Ask(call, neighbours[i].Name, []*head.Log{log})
				if cancel(); err != nil {
					return
				}
				heard[i] = append(heard[i], volumes...)
			}
		})
	}
	asking.Wait()
	all := slices.Concat(heard...)
	for _, v := range all { // The next new disk may ask here.
		if own := l.volumes.Of(v.Log); !own.IsLeased() && (own.Contents == nil || own.Version.Serial < v.Version.Serial) {
			l.adopt(almanac.Volume{Contents: v.Contents})
		}
	}
	return all
}
