package home

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/replica"
)

// A home may be lost between a receipt and its next segments. So each home notes the heads that should
// soon be in one, and later makes its own of those that no header names.

// A note's key ends with its time and a random number, and its value is heads' keys.
var duePrefix = noteKey("due")

const (
	// A segment is overdue after lostAfter if an auditor has started or gone since, and else after overdueAfter.
	// So a home that is only slow makes no work for the others.
	overdueAfter = 2 * postLimit
	duePause     = 5 * time.Second
	dueAtOnce    = 1 << 14
)

// noteDue takes heads' keys, end to end. The caller syncs it with their records.
func (k *Holder) noteDue(names []byte) {
	if len(names) > 0 {
		var b kv.Batch
		b.Set(slices.Concat(duePrefix, kv.Uint(clock.Now().Unix()), kv.Uint(rand.Uint64())), names)
		k.env.Store.Write(&b)
	}
}

func (k *Holder) tendOverdue(ctx context.Context) {
	var upsets uint64
	for upsetAt := clock.Now(); clock.AwaitBeat(ctx, duePause); {
		now := clock.Now()
		if count := k.Upsets(); count != upsets {
			upsets, upsetAt = count, now
		}
		until := min(max(upsetAt.Unix(), now.Add(-overdueAfter).Unix()), now.Add(-lostAfter).Unix())
		for ctx.Err() == nil && k.postOverdue(until) {
			clock.GiveWay()
		}
	}
}

// postOverdue deals with the first notes up to a time, and reports whether there were any.
func (k *Holder) postOverdue(until int64) bool {
	var done kv.Batch
	var oldest int64
	missing, count := map[byte]map[feed.Key]bool{}, 0
	k.env.Store.Scan(duePrefix, slices.Concat(duePrefix, kv.Uint(until+1)), func(note, names []byte) bool {
		if len(note) != len(duePrefix)+2*8 { // A record's key may begin alike.
			return true
		}
		done.Delete(slices.Clone(note))
		if oldest == 0 {
			oldest = int64(binary.BigEndian.Uint64(note[len(duePrefix):]))
		}
		for key := range keysIn(names) {
			shard := spotOfKey(key).Shard()
			if missing[shard] == nil {
				missing[shard] = map[feed.Key]bool{}
			}
			missing[shard][key], count = true, count+1
		}
		return count < dueAtOnce
	})
	if done.Len() == 0 {
		return false
	}
	var records []replica.Record
	for shard, keys := range missing {
		k.strikeSent(shard, oldest-int64(lostAfter/time.Second), keys) // The sender's clock may be behind.
		for key := range keys {
			if value, _ := k.disk.Get(recordKey(key)); parse(value).isProven() {
				records = append(records, replica.Record{Key: recordKey(key), Value: value})
			}
		}
	}
	k.post(k.seal(records))
	k.env.Store.Write(&done)
	return true
}

// strikeSent deletes the keys that are in a shard's headers, of the bucket of a time and of the next.
func (k *Holder) strikeSent(shard byte, from int64, keys map[feed.Key]bool) {
	for _, start := range [][]byte{segmentPrefix(shard, from), segmentPrefix(shard, (from>>bucketBits+1)<<bucketBits)} {
		if len(keys) == 0 {
			return
		}
		// The bucket's heads are spread over all its keys, and its segments lie together.
		end := binary.BigEndian.AppendUint32(slices.Clone(start[:2]), binary.BigEndian.Uint32(start[2:])+1<<bucketBits)
		k.env.Store.Scan(kv.Key(kv.SpaceHome, start), kv.Key(kv.SpaceHome, end), func(_, value []byte) bool {
			s, _ := parseSegment(value) // A head's record names none.
			for key := range keysIn(s.names) {
				delete(keys, key)
			}
			return len(keys) > 0
		})
	}
}
