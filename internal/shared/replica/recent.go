package replica

import (
	"bytes"
	"hash/maphash"
)

// recent has the digests of the records that were last written or offered, so that another offer needs no disk.
// One that is not used while a generation fills is forgotten with the one before.
type recent struct {
	room int
	// seed keeps a log from signing heads whose short forms are equal.
	seed       maphash.Seed
	young, old map[uint64]struct{}
}

func (r *recent) add(d Digest) {
	if r.room == 0 {
		return
	}
	if r.young == nil || len(r.young) >= r.room {
		r.young, r.old = map[uint64]struct{}{}, r.young
	}
	r.young[maphash.Comparable(r.seed, d)] = struct{}{}
}

func (r *recent) remove(d Digest) {
	short := maphash.Comparable(r.seed, d)
	delete(r.young, short)
	delete(r.old, short)
}

func (r *recent) has(d Digest) bool {
	short := maphash.Comparable(r.seed, d)
	if _, young := r.young[short]; young {
		return true
	}
	_, old := r.old[short]
	if old {
		r.add(d)
	}
	return old
}

// Remembers reports whether the record of a digest is known to be on the disk. It may be there even if not.
func (r *Replica) Remembers(d Digest) bool { return r.recent.has(d) }

// Has reports whether a record, which need not be verified, would add nothing.
func (r *Replica) Has(record Record) bool {
	own, held := r.config.Disk.Get(record.Key)
	if !held || !bytes.Equal(r.config.Rules.Merge(own, record.Value), own) {
		return false
	}
	r.recent.add(r.recordDigest(record.Key, own))
	return true
}
