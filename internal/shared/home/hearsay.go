package home

import (
	"slices"

	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/mirror"
)

// A stamp ends with its auditor's key, and a proof without one may lead to a fork. So its head counts as unproven.
// But the proof needs nobody's word once it hangs from the mirror, and an auditor keeps it beside the record
// until then: one from each relay, so that a liar's displaces no true one.

var hearsayPrefix = noteKey("hearsay")

func (k *Holder) noteHearsay(from string, key, bridge []byte) {
	var b kv.Batch
	b.Set(slices.Concat(hearsayPrefix, key, []byte(from)), bridge)
	k.env.Store.Write(&b)
}

// Hearsay returns the proofs of a head that only relays vouch for.
func (k *Holder) Hearsay(key feed.Key) (bridges []mirror.Bridge) {
	prefix := slices.Concat(hearsayPrefix, recordKey(key))
	k.env.Store.Scan(prefix, kv.End(prefix), func(_, value []byte) bool {
		if bridge, err := peer.Decode[mirror.Bridge](value); err == nil {
			bridges = append(bridges, bridge)
		}
		return true
	})
	return bridges
}

// dropHearsay deletes those whose records have got a proof, or are gone.
func (k *Holder) dropHearsay() {
	var b kv.Batch
	k.env.Store.Scan(hearsayPrefix, kv.End(hearsayPrefix), func(key, _ []byte) bool {
		if len(key) > len(hearsayPrefix)+keySize {
			if value, held := k.disk.Get(key[len(hearsayPrefix):][:keySize]); !held || parse(value).isProven() {
				b.Delete(slices.Clone(key))
			}
		}
		return true
	})
	if b.Len() > 0 {
		k.env.Store.Write(&b)
	}
}
