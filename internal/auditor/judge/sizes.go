package judge

import (
	"hash/maphash"
	"sync/atomic"

	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// doubtedSizes is a filter of the sizes that have had a public head which is not on the branch.
// A head of any other size has no twin that the mirror would not show, and needs no search for
// one. With a dark log, every auditor would make thousands of those a second.
type doubtedSizes struct {
	seed maphash.Seed
	bits [1 << 18]atomic.Uint64
}

// add notes the size of a key, and reports whether it may have been noted before. Call it after
// the head is stored, so that of two twins the second finds the first.
func (s *doubtedSizes) add(key feed.Key) bool {
	word, mask := s.bitsOf(key)
	return word.Or(mask)&mask == mask
}

func (s *doubtedSizes) has(key feed.Key) bool {
	word, mask := s.bitsOf(key)
	return word.Load()&mask == mask
}

func (s *doubtedSizes) bitsOf(key feed.Key) (word *atomic.Uint64, mask uint64) {
	type logSize struct {
		log  [8]byte
		size int64
	}
	hash := maphash.Comparable(s.seed, logSize{entry.LogOf(key), entry.SizeOf(key)})
	return &s.bits[hash>>12%uint64(len(s.bits))], 1<<(hash%64) | 1<<(hash>>6%64)
}

// loadDoubted notes the heads that have a verdict against them.
func (j *Judge) loadDoubted() {
	j.Feed.Scan([]byte{entry.KindEvidence}, []byte{entry.KindEvidence + 1}, func(piece feed.Record) bool {
		opponent, _ := j.Opponent(entry.As(entry.KindHead, piece.Key))
		j.doubted.add(piece.Key)
		j.doubted.add(opponent)
		return true
	})
}
