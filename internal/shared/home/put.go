package home

import (
	"slices"
	"time"

	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/replica"
)

// Put adds an auditor's record of a head to a batch, for a store that no node has open.
func Put(b *kv.Batch, j Judged, came time.Time) {
	r := replica.Record{Key: recordKey(entry.HeadKey(j.Head)), Value: slices.Concat(kv.Uint(came.Unix()), entry.Encode(j.Head, j.Bridge))}
	b.Set(kv.Key(kv.SpaceHome, r.Key), r.Value)
	b.Set(kv.Key(kv.SpaceListing, r.Key), replica.ListingFor(rules{}, r))
}

// PutKeys notes that a directory's keys verify all the records, which a node would else read to find out.
func PutKeys(b *kv.Batch, d *directory.Directory) {
	b.Set(verifiedUnderKey, peer.Encode(d.KnownKeys()))
}
