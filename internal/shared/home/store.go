package home

import (
	"bytes"
	"encoding/binary"
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// A copy's key is its spot and then the head's key, so that an arc is one run of the store. Its
// value is the time at which it came, and an entry.Body.
const spotSize, timeSize = 8, 8

func spotKey(spot Spot, rest []byte) []byte { return kv.Key(kv.SpaceHome, kv.Uint(spot), rest) }

func spotOfKey(key feed.Key) Spot { return SpotOf(entry.LogOf(key), entry.SizeOf(key)) }

func storeKey(key feed.Key) []byte { return spotKey(spotOfKey(key), key[:]) }

// name identifies a copy, and says whether it has its proof.
type name struct {
	Key     feed.Key `cbor:"k"`
	Bridged bool     `cbor:"b,omitzero"`
	// Signers matter only without a proof, since the head may then be a fork.
	Signers entry.Signers `cbor:"s,omitzero"`
}

// nameOf need not decode the body: with no bridge, its last item is CBOR's null. A bridge ends in
// a hash, whose last byte can be the same.
func nameOf(e feed.Entry) name {
	if !bytes.HasSuffix(e.Body, []byte{0xf6}) {
		return name{Key: e.Key, Bridged: true}
	}
	body, _ := entry.Decode(e.Body)
	if body.Bridge != nil {
		return name{Key: e.Key, Bridged: true}
	}
	return name{Key: e.Key, Signers: entry.SignersOf(body.Checkpoint)}
}

// addsTo reports whether n's copy has a proof or a signer that own lacks.
func (n name) addsTo(own feed.Entry) bool {
	has := nameOf(own)
	return !has.Bridged && (n.Bridged || n.Signers.AddsTo(has.Signers))
}

func decodeCopy(key feed.Key, value []byte) (feed.Entry, bool) {
	if len(value) < timeSize {
		return feed.Entry{}, false
	}
	return feed.Entry{Key: key, Time: int64(binary.BigEndian.Uint64(value)), Body: value[timeSize:]}, true
}

// Get returns this node's copy of a head.
func (k *Keeper) Get(key feed.Key) (feed.Entry, bool) {
	value, _ := k.env.Store.Get(storeKey(key))
	return decodeCopy(key, value)
}

func (k *Keeper) wants(n name) bool {
	own, held := k.Get(n.Key)
	return !held || n.addsTo(own)
}

// outdates reports whether e is under a listed key and own is not. No copy gives up its bridge for that.
func (k *Keeper) outdates(e, own feed.Entry) bool {
	if own.Body == nil || nameOf(own).Bridged && !nameOf(e).Bridged {
		return false
	}
	body, _ := entry.Decode(e.Body)
	return entry.Outdates(k.env.Directory.Get().Logs(), body.Checkpoint, own)
}

// gains reports whether e is better than what this node has of its head.
func (k *Keeper) gains(e, own feed.Entry, held bool) bool {
	return !held || nameOf(e).addsTo(own) || k.outdates(e, own)
}

// merged returns what to store for a copy that gains, so that one without a proof loses no listed signer.
func (k *Keeper) merged(e, own feed.Entry) feed.Entry {
	if own.Body == nil || nameOf(e).Bridged || !nameOf(own).addsTo(e) {
		return e
	}
	logs := k.env.Directory.Get().Logs()
	h, _, err := entry.Open(logs, own)
	if err != nil {
		if k.outdates(e, own) {
			return e
		}
		return own
	}
	body, _ := entry.Decode(e.Body) // Join verifies it.
	if joined, gains := entry.Join(logs, h, body.Checkpoint); gains {
		own.Body = entry.Encode(joined, nil)
	}
	return own
}

// wantsEach is wants for many names. As far as they are in the store's order, and close together
// there, it reads along the store, which costs a small part of a look-up for each.
func (k *Keeper) wantsEach(names []name) []bool {
	const readsPerName = 4
	wanted := make([]bool, 0, len(names))
	if len(names) > fewCopies {
		next, reads := storeKey(names[0].Key), 0
		k.env.Store.Scan(next, kv.End(kv.Key(kv.SpaceHome)), func(key, value []byte) bool {
			for order := bytes.Compare(next, key); order <= 0; order = bytes.Compare(next, key) {
				n, last := names[len(wanted)], next
				own, held := decodeCopy(n.Key, value)
				if wanted = append(wanted, order < 0 || !held || n.addsTo(own)); len(wanted) == len(names) {
					return false
				}
				if next = storeKey(names[len(wanted)].Key); bytes.Compare(next, last) < 0 {
					return false
				}
			}
			reads++
			return reads < readsPerName*len(names)
		})
	}
	for _, n := range names[len(wanted):] {
		wanted = append(wanted, k.wants(n))
	}
	return wanted
}

// write stores the copies that are new or have gained a bridge or a signer, without a sync. Without compare,
// the caller has just found them wanted, and one that has its bridge is spared a second look-up.
func (k *Keeper) write(copies []feed.Entry, compare bool) (isNew []bool) {
	isNew = make([]bool, len(copies))
	k.writing.Lock()
	defer k.writing.Unlock()
	var b kv.Batch
	batched := map[feed.Key]feed.Entry{}
	for i, e := range copies {
		own, held := batched[e.Key]
		if !held && (compare || !nameOf(e).Bridged) {
			own, held = k.Get(e.Key)
		}
		if isNew[i] = !held; k.gains(e, own, held) {
			e = k.merged(e, own)
			batched[e.Key] = e
			b.Set(storeKey(e.Key), append(kv.Uint(max(e.Time, 0)), e.Body...))
		}
	}
	if b.Len() > 0 {
		k.env.Store.Write(&b)
	}
	return isNew
}

// drop deletes copies, but not one that has gained its bridge meanwhile.
func (k *Keeper) drop(copies []feed.Entry) {
	k.writing.Lock()
	defer k.writing.Unlock()
	var b kv.Batch
	for _, e := range copies {
		if own, _ := k.Get(e.Key); bytes.Equal(own.Body, e.Body) {
			b.Delete(storeKey(e.Key))
		}
	}
	k.env.Store.Write(&b)
}

// scan visits the copies with store keys in [lo, hi). A body is valid only during its visit.
func (k *Keeper) scan(lo, hi []byte, visit func(feed.Entry) bool) {
	k.env.Store.Scan(lo, hi, func(key, value []byte) bool {
		if len(key) != 1+spotSize+feed.KeySize {
			return true
		}
		e, ok := decodeCopy(feed.Key(key[1+spotSize:]), value)
		return !ok || visit(e)
	})
}

func keyAfter(key feed.Key) []byte { return spotKey(spotOfKey(key), append(key[:], 0)) }

// OfSize returns up to limit of this node's copies of one size, after a key.
func (k *Keeper) OfSize(log head.LogID, size int64, after feed.Key, limit int) (copies []feed.Entry) {
	spot, prefix := SpotOf(log, size), entry.SizePrefix(entry.KindHead, log, size)
	first := slices.MaxFunc([][]byte{prefix, append(after[:], 0)}, bytes.Compare)
	if bytes.Compare(first, kv.End(prefix)) >= 0 {
		return nil
	}
	k.scan(spotKey(spot, first), spotKey(spot, kv.End(prefix)), func(e feed.Entry) bool {
		e.Body = slices.Clone(e.Body)
		copies = append(copies, e)
		return len(copies) < limit
	})
	return copies
}

// Fold shows folds each copy in turn, a page at a time, and deletes those for which it returns true.
// It calls rest after each page, and stops if that returns false. Relays keep no hashes of old
// heads, so with under three auditors it deletes none: a relay's new disk needs them from here.
func (k *Keeper) Fold(folds func(feed.Entry) bool, rest func() bool) {
	const pageSize = 256
	for from := kv.Key(kv.SpaceHome); ; {
		var b kv.Batch
		seen := 0
		k.scan(from, kv.End(kv.Key(kv.SpaceHome)), func(e feed.Entry) bool {
			if from = keyAfter(e.Key); folds(e) && len(k.env.Directory.Get().Auditors()) >= Copies {
				b.Delete(storeKey(e.Key))
			}
			seen++
			return seen < pageSize
		})
		if b.Len() > 0 {
			k.noteFolded()
		}
		if k.env.Store.Write(&b); seen < pageSize || !rest() {
			return
		}
	}
}
