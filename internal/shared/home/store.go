package home

import (
	"bytes"
	"math"
	"slices"
	"sync/atomic"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/placement"
	"keelstone.example/treepollen/internal/shared/replica"
)

// Keys of any other length than a record's or a segment's are notes.
func noteKey(name string) []byte { return kv.Key(kv.SpaceHome, []byte(name)) }

// readNote gives the zero value for a note that is missing.
func readNote[T any](store kv.Store, key []byte) T {
	value, _ := store.Get(key)
	note, _ := peer.Decode[T](value)
	return note
}

func writeNote(store kv.Store, key []byte, note any) {
	var b kv.Batch
	b.Set(key, peer.Encode(note))
	store.Write(&b)
}

var shardsKey = noteKey("shards")

// disk is the replica's way to the node's store. Its counts need the Holder's lock.
type disk struct {
	store           kv.Store
	written, synced uint64
	// empty is set only for shards that have no record. A look-up reads it without the lock.
	empty [placement.Shards]atomic.Bool
}

func (d *disk) Get(key []byte) ([]byte, bool) { return d.store.Get(kv.Key(kv.SpaceHome, key)) }

func (d *disk) Scan(lo []byte, visit func(key, value []byte) bool) {
	d.store.Scan(kv.Key(kv.SpaceHome, lo), kv.End(kv.Key(kv.SpaceHome)), func(key, value []byte) bool {
		return len(key) != 1+keySize && !isSegment(key[1:]) || len(value) < timeSize || visit(key[1:], value)
	})
}

func (d *disk) ScanListings(lo []byte, visit func(key, value []byte) bool) {
	d.store.Scan(kv.Key(kv.SpaceListing, lo), kv.End(kv.Key(kv.SpaceListing)), func(key, value []byte) bool { return visit(key[1:], value) })
}

func (d *disk) Write(records, listings []replica.Record) {
	var b kv.Batch
	for _, r := range records {
		d.empty[r.Key[0]].Store(false)
		b.Set(kv.Key(kv.SpaceHome, r.Key), r.Value)
	}
	for _, l := range listings {
		b.Set(kv.Key(kv.SpaceListing, l.Key), l.Value)
	}
	d.store.Write(&b)
	d.written++
}

func (d *disk) Delete(keys [][]byte) {
	var b kv.Batch
	for _, key := range keys {
		b.Delete(kv.Key(kv.SpaceHome, key))
		b.Delete(kv.Key(kv.SpaceListing, key))
	}
	d.store.Write(&b)
}

func (d *disk) Mark() replica.Mark { return readNote[replica.Mark](d.store, shardsKey) }

func (d *disk) SetMark(m replica.Mark) {
	writeNote(d.store, shardsKey, m)
	d.written++
}

// sync makes durable all that the replica has written. It holds no lock meanwhile, so callers share it.
func (k *Holder) sync() {
	var written, synced uint64
	if k.locked(func() { written, synced = k.disk.written, k.disk.synced }); synced < written {
		k.env.Store.WriteSync(&kv.Batch{})
		k.locked(func() { k.disk.synced = max(k.disk.synced, written) })
	}
}

// surelyLacks spares the disk a search for a size that has no copy. A look-up never waits for the lock.
func (k *Holder) surelyLacks(key []byte) bool {
	if !k.mu.TryLock() {
		return false
	}
	defer k.mu.Unlock()
	return !k.replica.MayHave(key)
}

// Get returns this node's copy of a head.
func (k *Holder) Get(key feed.Key) (feed.Entry, bool) {
	at := recordKey(key)
	if k.surelyLacks(at) {
		return feed.Entry{}, false
	}
	if value, _ := k.disk.Get(at); len(value) >= timeSize {
		return k.entryOf(at, value), true
	}
	return feed.Entry{}, false
}

// OfSize returns up to limit of this node's copies of one size, after a key.
func (k *Holder) OfSize(log head.LogID, size int64, after feed.Key, limit int) (copies []feed.Entry) {
	for _, r := range k.recordsOfSize(log, size, after, limit) {
		copies = append(copies, k.entryOf(r.Key, r.Value))
	}
	return copies
}

func (k *Holder) recordsOfSize(log head.LogID, size int64, after feed.Key, limit int) (records []replica.Record) {
	spot := kv.Uint(SpotOf(log, size))
	prefix := slices.Concat(spot, entry.SizePrefix(entry.KindHead, log, size))
	if k.surelyLacks(prefix) {
		return nil
	}
	k.disk.Scan(slices.MaxFunc([][]byte{prefix, slices.Concat(spot, after[:], []byte{0})}, bytes.Compare), func(key, value []byte) bool {
		if !bytes.HasPrefix(key, prefix) {
			return false
		}
		records = append(records, replica.Record{Key: slices.Clone(key), Value: slices.Clone(value)})
		return len(records) < limit
	})
	return records
}

// sweep shows goes each record of a wanted height in turn, and deletes those for which it returns true. It reads no others.
// It calls rest after each page, and stops if that returns false.
func (k *Holder) sweep(wanted func(height int64) bool, goes func(key, value []byte) bool, rest func() bool) {
	// A page has so many listings, of which one whose record is read counts for readCost, and a segment for more.
	const pageSize, readCost, bytesForOne = 8192, 32, 256
	for unread := true; unread; {
		k.locked(func() { unread = k.replica.Prepare() })
	}
	for from := []byte{}; ; {
		var going []replica.Record
		seen, more := 0, false
		k.disk.ScanListings(from, func(key, listing []byte) bool {
			if seen >= pageSize {
				from, more = slices.Clone(key), true
				return false
			}
			if seen++; !wanted(replica.HeightIn(listing)) {
				return true
			}
			seen += readCost
			if value, held := k.disk.Get(key); held && goes(key, value) {
				going, seen = append(going, replica.Record{Key: slices.Clone(key), Value: value}), seen+len(value)/bytesForOne
			}
			return true
		})
		if len(going) > 0 {
			k.locked(func() { k.replica.Drop(going) })
		}
		if !more || !rest() {
			return
		}
	}
}

// Fold shows folds each copy in turn, a page at a time, and deletes those for which it returns true.
// It calls rest after each page, and stops if that returns false. Relays keep no hashes of old
// heads, so with under three auditors it deletes none.
func (k *Holder) Fold(folds func(feed.Entry) bool, rest func() bool) {
	k.FoldOf(func(int64) bool { return true }, folds, rest)
}

// FoldOf is Fold for the copies without a proof, and for the proven ones that came at a wanted time.
func (k *Holder) FoldOf(wanted func(came int64) bool, folds func(feed.Entry) bool, rest func() bool) {
	k.dropHearsay()
	noted, oldest := false, clock.Now().Add(-k.layout().Timing().Window).Unix()
	k.sweep(func(height int64) bool { return height == math.MaxInt64 || wanted(height) }, func(key, value []byte) bool {
		if isSegment(key) {
			return timeOf(value) < oldest && len(k.env.Directory.Get().Auditors()) >= Copies
		}
		goes := folds(k.entryOf(key, value)) && len(k.env.Directory.Get().Auditors()) >= Copies
		if goes && !noted {
			k.noteFolded()
			noted = true
		}
		return goes
	}, rest)
}
