package simlog

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/bits"
	"sync/atomic"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"keelstone.example/treepollen/internal/machine/must"
)

// Branch is one history of a log. It has a root at every size up to MaxSize,
// whatever the log has published, and costs a few dozen bytes.
type Branch struct {
	log    *Log
	name   string
	forkAt int64 // the first entry that differs from the honest history
	seed   Hash  // makes that entry
	shift  int64 // later entries come from this much further on in the cycle

	lead   atomic.Int64
	latest atomic.Pointer[Head]
}

// Fork returns a history that shares the first common entries with the honest
// one and differs in all the rest. Its heads of any size above common conflict
// with honest heads of any size above common, and with those of other forks.
// The log serves the branch under the URL prefix /view/<name>/.
func (l *Log) Fork(name string, common int64) *Branch {
	seed := derive("fork", name, l.config.Seed)
	tiles := 1 + int64(binary.BigEndian.Uint32(seed[:]))%(periodTiles-1)
	return l.register(&Branch{log: l, name: name, forkAt: common, seed: seed, shift: tiles * tileWidth})
}

// Rewrite is like Fork, but only the entry at index differs.
func (l *Log) Rewrite(name string, index int64) *Branch {
	return l.register(&Branch{log: l, name: name, forkAt: index, seed: derive("rewrite", name, l.config.Seed)})
}

func (l *Log) register(b *Branch) *Branch {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.branches[b.name] = b
	return b
}

// Name returns the name given to Fork or Rewrite; the honest branch has none.
func (b *Branch) Name() string { return b.name }

// Common returns how many entries the branch shares with the honest one.
func (b *Branch) Common() int64 { return b.forkAt }

// Lead makes the branch's current head n entries larger than the log's
// schedule says, or smaller if n is negative. It returns b.
func (b *Branch) Lead(n int64) *Branch {
	b.lead.Store(n)
	return b
}

// Head returns the head that the branch serves now.
func (b *Branch) Head() Head {
	size, signed := b.signedBy(time.Now())
	if h := b.latest.Load(); h != nil && h.Size == size && h.Time.Equal(signed) {
		return *h
	}
	h := b.SignAt(size, signed)
	b.latest.Store(&h)
	return h
}

// HeadAt returns the head that the branch serves at t, in the past or future.
func (b *Branch) HeadAt(t time.Time) Head { return b.SignAt(b.signedBy(t)) }

func (b *Branch) signedBy(t time.Time) (int64, time.Time) {
	size, signed := b.log.signedBy(t)
	return max(0, size+b.lead.Load()), signed
}

// Root returns the root of the first size entries.
func (b *Branch) Root(size int64) Hash {
	if size == 0 {
		return sha256.Sum256(nil)
	}
	level := bits.TrailingZeros64(uint64(size))
	root := b.Node(level, size>>level-1)
	for level++; size>>level > 0; level++ {
		if n := size >> level; n%2 == 1 {
			root = tlog.NodeHash(b.Node(level, n-1), root)
		}
	}
	return root
}

// Tree returns size together with its root.
func (b *Branch) Tree(size int64) tlog.Tree { return tlog.Tree{N: size, Hash: b.Root(size)} }

// Proof returns the RFC 6962 consistency proof between two sizes, from <= to.
func (b *Branch) Proof(from, to int64) tlog.TreeProof {
	if from == 0 {
		return tlog.TreeProof{}
	}
	return must.Get(tlog.ProveTree(to, from, b))
}

// ReadHashes makes a Branch a tlog.HashReader.
func (b *Branch) ReadHashes(indexes []int64) ([]Hash, error) {
	hashes := make([]Hash, len(indexes))
	for i, index := range indexes {
		level, n := tlog.SplitStoredHashIndex(index)
		if (n+1)<<level > MaxSize {
			return nil, fmt.Errorf("simlog: trees end at %d entries", int64(MaxSize))
		}
		hashes[i] = b.Node(level, n)
	}
	return hashes, nil
}

// Node returns the hash of the n-th subtree of 2^level entries.
func (b *Branch) Node(level int, n int64) Hash {
	start, end := n<<level, (n+1)<<level
	switch {
	case end <= b.forkAt:
		return b.log.cycle.subtree(level, start)
	case start > b.forkAt:
		return b.log.cycle.subtree(level, start+b.shift)
	case level == 0:
		return leafHash(b.seed, start)
	default:
		return tlog.NodeHash(b.Node(level-1, 2*n), b.Node(level-1, 2*n+1))
	}
}

// tile returns the hashes of a tile, one after another. The caller must not modify them.
func (b *Branch) tile(t tlog.Tile) []byte {
	start := t.N * tileWidth
	if t.L == 0 && start+int64(t.W) <= b.forkAt {
		return b.log.cycle.leaves(start)[:t.W*tlog.HashSize]
	}
	data := make([]byte, t.W*tlog.HashSize)
	for i := range t.W {
		*(*Hash)(data[i*tlog.HashSize:]) = b.Node(t.L*tileHeight, start+int64(i))
	}
	return data
}
