package home

import (
	"slices"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/replica"
)

// The copies in a store of format 3 are records as they are. Its deposits and marks are converted here,
// in steps that a crash only repeats.

var (
	// upgradedKey marks a store that format 3 had taken over from format 2, and not yet restored.
	upgradedKey = noteKey("u")
	// unsegmentedKey has the time of an upgrade from format 5 or earlier. The heads from before it are in no segment.
	unsegmentedKey = noteKey("unsegmented")
	// unfilledKey marks a relay that was still waiting for its deposits.
	unfilledKey = kv.Key(kv.SpaceSafe, []byte{0})
)

// noteUnsegmented tells such a store by its records without listings, so it must come before the replica makes those.
func (k *Holder) noteUnsegmented() {
	if hasAny(k.disk.Scan) && !hasAny(k.disk.ScanListings) {
		writeNote(k.env.Store, unsegmentedKey, clock.Now().Unix()+1)
	}
	k.unsegmented = readNote[int64](k.env.Store, unsegmentedKey)
}

// offerUnsegmented widens a relay's fetch of segments, until the heads that are in none have been folded.
func (k *Holder) offerUnsegmented(to string, f *replica.Fetch) {
	l := k.layout()
	if f != nil && f.LongFloor > 0 && !l.isAuditor(to) && clock.Now().Add(-l.Timing().Window).Unix() < k.unsegmented {
		f.Exempt = k.unsegmented
	}
}

func hasAny(scan func(lo []byte, visit func(key, value []byte) bool)) (has bool) {
	scan(nil, func(_, _ []byte) bool {
		has = true
		return false
	})
	return has
}

// adoptMark keeps a restored store of format 3 from passing for an empty disk.
func (k *Holder) adoptMark() {
	store, l := k.env.Store, k.under
	_, adopted := store.Get(shardsKey)
	_, unfilled := store.Get(unfilledKey)
	serial, _ := store.Get(serialKey)
	// Beside few auditors, most relays had none of the proven heads that they are now counted on for.
	if !adopted && !unfilled && slices.Equal(serial, kv.Uint(l.Serial())) && (l.isAuditor(k.env.Self) || len(l.Auditors()) >= Copies || slices.Contains(l.spares(), k.env.Self)) {
		k.markComplete()
	}
}

func (k *Holder) markComplete() {
	m := replica.Mark{Serial: k.under.Serial()}
	for shard, holders := range k.under.edition.Holders {
		m.Complete[shard] = slices.Contains(holders.Present, k.env.Self) || slices.Contains(holders.Previous, k.env.Self)
	}
	k.disk.SetMark(m)
}

// adoptUpgrade does the same for an auditor's store of format 2, which has hashes and no copies.
func (k *Holder) adoptUpgrade() {
	if _, noted := k.env.Store.Get(upgradedKey); !noted && !k.Auditor.Upgraded {
		return
	}
	k.noteFolded()
	writeNote(k.env.Store, markKey, mark{Roster: 1})
	k.locked(func() {
		k.markComplete()
		k.replica.SetEdition(k.under.edition)
	})
	var b kv.Batch
	b.Delete(upgradedKey)
	k.env.Store.WriteSync(&b)
}

// moveSafe makes records of a relay's deposits. It must come before the room has its limits.
func (k *Holder) moveSafe() {
	const pageBytes = 1 << 20
	for from := kv.Key(kv.SpaceSafe); ; {
		var moved kv.Batch
		var offers []replica.Offer
		size := 0
		k.env.Store.Scan(from, kv.End(kv.Key(kv.SpaceSafe)), func(key, checkpoint []byte) bool {
			from, size = slices.Clone(key), size+len(checkpoint)
			if moved.Delete(from); len(key) == 1+keySize {
				r := record{time: clock.Now().Unix(), body: body{Checkpoint: checkpoint}}
				offers = append(offers, replica.Offer{Record: replica.Record{Key: from[1:], Value: r.value()}})
			}
			return size < pageBytes
		})
		if moved.Len() == 0 {
			return
		}
		k.replica.Put(offers)
		k.env.Store.Write(&moved)
	}
}
