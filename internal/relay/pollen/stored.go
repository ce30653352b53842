package pollen

import (
	"bytes"
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// A relay that starts while auditors are away goes on with its last pollen, as it would have without the restart.
// With none it could prove no head, and all would go up.

func storeKey(log head.LogID) []byte { return kv.Key(kv.SpacePollen, log[:]) }

// store keeps the key of a grain's head, and then its cosignatures. It needs no sync: older pollen is as true.
func (g *Gatherer) store(grain intake.Grain) {
	key := entry.HeadKey(grain.Head)
	var b kv.Batch
	b.Set(storeKey(grain.Head.LogID()), slices.Concat(key[:], grain.Note[len(grain.Head.Bytes()):]))
	g.env.Store.Write(&b)
}

// fallBack has the stored grains stand in until a quorum of auditors has answered, and reports whether that changes any.
func (g *Gatherer) fallBack() (changed bool) {
	answered := 0
	for _, s := range g.sources {
		if s.hasAnswered {
			answered++
		}
	}
	if g.quorum == nil || answered >= g.directory.Quorum() {
		changed = len(g.standIns) > 0
		clear(g.standIns)
		return changed
	}
	for _, log := range g.directory.Logs().All() {
		if _, has := g.standIns[log.ID()]; has {
			continue
		}
		if grain, ok := g.load(log.ID()); ok {
			g.standIns[log.ID()], changed = grain, true
		}
	}
	return changed
}

// load fails unless a grain would be chosen again, under the present directory.
func (g *Gatherer) load(log head.LogID) (intake.Grain, bool) {
	stored, _ := g.env.Store.Get(storeKey(log))
	if len(stored) < feed.KeySize {
		return intake.Grain{}, false
	}
	h, ok := g.public.Common(feed.Key(stored))
	if !ok {
		return intake.Grain{}, false
	}
	note, met := g.cosigned(h, slices.Collect(bytes.Lines(stored[feed.KeySize:])))
	return intake.Grain{Head: h, Note: note}, met
}
