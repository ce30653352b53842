package judge

import (
	"bytes"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// A head is folded under a larger one, whose key may turn out to be stolen. So of each key's folded heads
// the largest stays: if any of them is off a later branch, so is that one.

func lastFoldedKey(log head.LogID, signer ...byte) []byte {
	return kv.Key(kv.SpaceJudge, []byte("folded"), log[:], signer)
}

// Folding is told of each head before it is dropped.
func (j *Judge) Folding(e feed.Entry) {
	body, _ := entry.Decode(e.Body) // A damaged one has no signers.
	j.deciding.Lock()
	defer j.deciding.Unlock()
	for _, signer := range entry.SignersOf(body.Checkpoint) {
		key := lastFoldedKey(entry.LogOf(e.Key), kv.Uint(int64(signer))...)
		stored, _ := j.env.Store.Get(key)
		if _, tree, _ := entry.Claim(stored); tree.N < entry.SizeOf(e.Key) {
			var b kv.Batch
			b.Set(key, body.Checkpoint)
			j.env.Store.Write(&b)
		}
	}
}

// publishLastFolded brings out those that are not shown to be on the branch.
func (j *Judge) publishLastFolded(log head.LogID) {
	stored := map[string][]byte{}
	j.env.Store.Scan(lastFoldedKey(log), kv.End(lastFoldedKey(log)), func(key, checkpoint []byte) bool {
		stored[string(key)] = bytes.Clone(checkpoint)
		return true
	})
	for key, checkpoint := range stored {
		if h, err := j.env.Directory.Get().Logs().Open(checkpoint); err == nil && !j.vouches(log, h.Tree()) {
			j.publish(feed.Unresolved, now(h))
			var b kv.Batch
			b.Delete([]byte(key))
			j.env.Store.Write(&b)
		}
	}
}
