package simlog

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/mod/sumdb/tlog"
)

// Hash is a node of the Merkle tree.
type Hash = tlog.Hash

// MaxSize is the largest tree that a Log can sign.
const MaxSize = 1 << maxLevel

const (
	maxLevel   = 40
	tileHeight = 8
	tileWidth  = 1 << tileHeight
	// The period is a prime number of tiles, so neighbouring subtrees differ at
	// every level. Its 8 MiB of leaf hashes exceed a storage block by far, so
	// they do not compress.
	periodTiles  = 1021
	periodLeaves = periodTiles * tileWidth
	// A tile's parts are kept too, so that a root at any size takes a few dozen hashes.
	partHeight = 4
	partWidth  = 1 << partHeight
)

// cycle is an endless sequence of entries that repeats after periodLeaves. A
// subtree's hash then depends only on its height and on where in the period it
// starts, and a small table holds them all.
type cycle struct {
	seed  Hash
	parts [periodTiles]atomic.Pointer[[tileWidth / partWidth]Hash]
	tiles [periodTiles]atomic.Pointer[fullTile] // those that were served
	table [maxLevel - tileHeight + 1][periodTiles]struct {
		once sync.Once
		hash Hash
	}
}

type fullTile [tileWidth * tlog.HashSize]byte

// recentCycles lets logs with the same entries share their table, which takes 0.1 s to fill.
var recentCycles [64]atomic.Pointer[cycle]

func cycleOf(seed Hash) *cycle {
	slot := &recentCycles[int(seed[0])%len(recentCycles)]
	c := slot.Load()
	if c == nil || c.seed != seed {
		c = &cycle{seed: seed}
		slot.Store(c)
	}
	return c
}

// subtree returns the hash of the 2^level entries from start on. Above the
// height of a tile, start is a multiple of the tile width.
func (c *cycle) subtree(level int, start int64) Hash {
	start %= periodLeaves
	if level == 0 {
		return leafHash(c.seed, start)
	}
	if level == partHeight {
		return c.part(start)
	}
	if level < tileHeight {
		return c.join(level, start)
	}
	slot := &c.table[level-tileHeight][start/tileWidth]
	slot.once.Do(func() { slot.hash = c.join(level, start) })
	return slot.hash
}

func (c *cycle) part(start int64) Hash {
	slot, first := &c.parts[start/tileWidth], start-start%tileWidth
	parts := slot.Load()
	if parts == nil {
		parts = new([tileWidth / partWidth]Hash)
		for i := range parts {
			parts[i] = c.join(partHeight, first+int64(i)*partWidth)
		}
		slot.Store(parts)
	}
	return parts[(start-first)/partWidth]
}

// leaves returns the hashes of the tile that begins at start.
func (c *cycle) leaves(start int64) *fullTile {
	slot := &c.tiles[start/tileWidth%periodTiles]
	leaves := slot.Load()
	if leaves == nil {
		leaves = new(fullTile)
		for i := range tileWidth {
			*(*Hash)(leaves[i*tlog.HashSize:]) = c.subtree(0, start+int64(i))
		}
		slot.Store(leaves)
	}
	return leaves
}

func (c *cycle) join(level int, start int64) Hash {
	return tlog.NodeHash(c.subtree(level-1, start), c.subtree(level-1, start+1<<(level-1)))
}

// leafHash is the RFC 6962 hash of the entry made of seed and index.
func leafHash(seed Hash, index int64) Hash {
	var leaf [1 + len(seed) + 8]byte
	copy(leaf[1:], seed[:])
	binary.BigEndian.PutUint64(leaf[1+len(seed):], uint64(index))
	return sha256.Sum256(leaf[:])
}

func derive(purpose, name string, seed uint64) Hash {
	return sha256.Sum256(fmt.Appendf(nil, "simlog %s %q %d", purpose, name, seed))
}
