package mirror

import (
	"bytes"
	"encoding/binary"
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
)

// The kinds of record that a mirror has in the store.
const (
	kindState     = 's' // the tip and the gaps
	kindEdge      = 'e' // level, page: part of an unfinished tile
	kindTile      = 't' // place: a finished tile
	kindTimeline  = 'h' // first size: when sizes were first polled
	kindPin       = 'p' // place: the slots before which a kept size falls
	kindDue       = 'd' // time, place: a tile to trim then
	kindStall     = 'w' // how long the log has withheld its hashes
	kindRanges    = 'r' // the ranges for which visits were last owed
	kindVisit     = 'v' // name: an auditor that is still to be asked for crumbs
	kindUntiled   = 'n' // the branch has been followed while its log had no tiles
	kindAside     = 'a' // the edges of earlier tips from which the branch could not go on
	kindOusted    = 'O' // root: a finished tile of such a branch, whose place another has taken
	kindNovice    = 'N' // the auditor began the branch, and has yet to take the others' hashes
	kindCosigned  = 'x' // the last size that was cosigned with this disk
	kindTipPin    = 'o' // what the directory pinned when the tip was taken
	kindLegacy    = 'L' // the size below which heads may have been folded without copies
	kindFolding   = 'F' // whether there were three auditors when that size was last reviewed
	kindCompany   = 'c' // the auditors, and the branch's size when one last went
	kindTraded    = 'T' // name: a relay whose archive this disk has
	kindLost      = 'l' // name: an auditor whose hashes this disk has, of a log that the directory has lost
	kindArchive   = 'A' // how far a relay's archive goes
	kindUnbound   = 'u' // the auditor has left a branch, on which its pledge may be
	kindFirsthand = 'f' // the size above which the branch is another auditor's word
	kindPage      = 'P' // size: the archived hashes just below it
)

// edgePage is the unit in which unfinished tiles are stored. A poll appends a
// few hashes, so it rewrites one page and not 8 KiB.
const edgePage = 512

// shelf is one log's part of the store.
type shelf struct {
	store kv.Store
	log   head.LogID
}

func (s shelf) key(kind byte, parts ...[]byte) []byte {
	return kv.Key(kv.SpaceMirror, append([][]byte{s.log[:], {kind}}, parts...)...)
}

func (p place) bytes() []byte { return append([]byte{byte(p.level)}, kv.Uint(p.index)...) }

const placeBytes = 9

// placeEnding reads the place at the end of a key.
func placeEnding(key []byte) place {
	key = key[len(key)-placeBytes:]
	return place{int(key[0] % levels), int64(binary.BigEndian.Uint64(key[1:]))}
}

// tileKey is key(kindTile, at.bytes()) in one allocation, since most questions need it.
func (s shelf) tileKey(at place) []byte {
	key := append(make([]byte, 0, 2+len(s.log)+placeBytes), kv.SpaceMirror)
	key = append(append(key, s.log[:]...), kindTile, byte(at.level))
	return binary.BigEndian.AppendUint64(key, uint64(at.index))
}

func (s shelf) tile(at place) ([]byte, bool) { return s.store.Get(s.tileKey(at)) }

// scanTiles visits the stored tiles of level from index hi-1 down to lo.
func (s shelf) scanTiles(level int, lo, hi int64, visit func(index int64, data []byte) bool) {
	s.store.ScanBack(s.tileKey(place{level, lo}), s.tileKey(place{level, hi}), func(key, data []byte) bool {
		return visit(placeEnding(key).index, data)
	})
}

// edge reads the unfinished tile of level.
func (s shelf) edge(level int) (data []byte) {
	prefix := s.key(kindEdge, []byte{byte(level)})
	s.store.Scan(prefix, kv.End(prefix), func(_, page []byte) bool {
		data = append(data, page...)
		return true
	})
	return data
}

// putEdge replaces old by data as the unfinished tile of level.
func (s shelf) putEdge(batch *kv.Batch, level int, old, data []byte) {
	oldPages, pages := slices.Collect(slices.Chunk(old, edgePage)), slices.Collect(slices.Chunk(data, edgePage))
	for i := range max(len(oldPages), len(pages)) {
		key := s.key(kindEdge, []byte{byte(level), byte(i)})
		if i >= len(pages) {
			batch.Delete(key)
		} else if i >= len(oldPages) || !bytes.Equal(oldPages[i], pages[i]) {
			batch.Set(key, pages[i])
		}
	}
}
