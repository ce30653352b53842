package home

import (
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/replica"
)

// writeUnlisted adds records, and leaves the store without listings, as format 5 has it.
func writeUnlisted(store kv.Store, records []replica.Record) {
	(&disk{store: store}).Write(records, nil)
	var b kv.Batch
	b.DeleteRange(kv.Key(kv.SpaceListing), kv.End(kv.Key(kv.SpaceListing)))
	store.Write(&b)
}
