package pledge

import (
	"bytes"
	"context"
	"errors"

	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

// A key of which nobody has a pledge has never cosigned, or else every copy is lost. The auditor's mark of a
// new key tells which. Without it, only holders can: those whose disks are older than the key's listing.

// isUnused reports whether the holder has had its disk since the caller's key was listed, and has got no pledge.
const isUnused peer.Method[struct{}, bool] = "pledge.unused"

// unusedMark stands in the store until the key's first pledge replaces it.
var unusedMark = []byte("unused")

var errForgotten = errors.New("no node remembers what this auditor's key has cosigned: " +
	"give it a new key, or if this one has never cosigned, create the file data/new-key and restart")

// seesListing reports whether this disk was there before the keys that are new in d could pledge.
func (h *Holder) seesListing(d *directory.Directory) bool {
	if last := h.planned.Load(); last != nil {
		// A skipped edition may have listed them long ago.
		return d.Serial() == last.Serial()+1 && !d.WasSignedBefore(h.started)
	}
	self, _ := d.Node(h.env.Self)
	return self.Role == directory.Auditor && h.env.KeyIsNew && !d.NamesAncestors()
}

func (h *Holder) serveUnused(_ context.Context, from string, _ struct{}) (bool, error) {
	auditor, _ := h.env.Directory.Get().Node(from)
	stored, _ := h.env.Store.Get(storeKey(auditor.Key))
	return bytes.Equal(stored, unusedMark), nil
}

// mayBeForgotten reports whether a first search has found nothing of a key that may have cosigned.
// The search for a replaced key never says so, since a new key is the way out.
func (b *Book) mayBeForgotten(ctx context.Context, d *directory.Directory) bool {
	s := b.search
	if b.keyIsNew || !b.public.Equal(b.env.Key.Public()) || len(s.newest())+len(s.cosigned)+len(s.inherited) > 0 {
		return false
	}
	holders, vouching := holdersOf(d, b.env.Self), 0
	for _, unused := range replies(ctx, callAll(ctx, b.env.Net, b.closed, holders, isUnused, struct{}{})) {
		if unused {
			vouching++
		}
	}
	return vouching <= len(holders)-quorumOf(holders)
}
