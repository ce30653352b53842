package mirror

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
)

// marksPerBlock trades the bytes rewritten at each poll against the cost of keys.
const marksPerBlock = 64

// mark says when, in Unix milliseconds, the log first served a size.
type mark struct{ size, millis int64 }

// timeline is the mark of every polled size, in blocks of differences. A mark takes 3
// to 5 bytes and needs at least one new entry, so it never has to be thinned.
type timeline struct {
	shelf shelf
	// first is the oldest mark, if there is one. Replayed heads are mostly from before it.
	first mark
	// last is the block that is being filled.
	last []mark
	// unreached holds the polled sizes that the tip has not got to yet.
	unreached []mark
}

func (t *timeline) key(size int64) []byte { return t.shelf.key(kindTimeline, kv.Uint(size)) }

func (t *timeline) load() {
	t.last = t.blockBefore(math.MaxInt64)
	t.scan(0, func(_ []byte, block []mark) bool {
		t.first = block[0]
		return false
	})
}

// blockBefore returns the last block that begins below size.
func (t *timeline) blockBefore(size int64) (block []mark) {
	t.shelf.store.ScanBack(t.key(0), t.key(size), func(_, data []byte) bool {
		block = decodeMarks(data)
		return false
	})
	return block
}

// scan visits the blocks that begin at size or above.
func (t *timeline) scan(size int64, visit func(key []byte, block []mark) bool) {
	t.shelf.store.Scan(t.key(size), t.key(math.MaxInt64), func(key, data []byte) bool {
		block := decodeMarks(data)
		return len(block) == 0 || visit(key, block)
	})
}

// notePoll records that the log has just served a head of size. Only polls can
// date a size: a tip that came from another node may be of any age.
func (t *timeline) notePoll(size int64) mark {
	noted := mark{size, clock.Now().UnixMilli()}
	// A size that the log no longer shows must not hold up the real ones.
	t.unreached = slices.DeleteFunc(t.unreached, func(m mark) bool { return m.size > size })
	if n := len(t.unreached); n == 0 || n < marksPerBlock && t.unreached[n-1].size < size {
		t.unreached = append(t.unreached, noted)
	}
	return noted
}

// retract takes back the last mark, if it is that one.
func (t *timeline) retract(wrong mark) {
	t.unreached = slices.DeleteFunc(t.unreached, func(m mark) bool { return m == wrong })
	n := len(t.last)
	if n == 0 || t.last[n-1] != wrong {
		return
	}
	var batch kv.Batch
	if n == 1 {
		batch.Delete(t.key(wrong.size))
	} else {
		batch.Set(t.key(t.last[0].size), encodeMarks(t.last[:n-1]))
	}
	t.shelf.store.Write(&batch)
	t.first = mark{}
	t.load()
}

// reach stores the marks of the polled sizes up to the tip.
func (t *timeline) reach(batch *kv.Batch, tip int64) {
	for ; len(t.unreached) > 0 && t.unreached[0].size <= tip; t.unreached = t.unreached[1:] {
		if len(t.last) > 0 && t.unreached[0].size <= t.last[len(t.last)-1].size {
			continue
		}
		if t.first == (mark{}) {
			t.first = t.unreached[0]
		}
		if len(t.last) >= marksPerBlock {
			t.last = nil
		}
		t.last = append(t.last, t.unreached[0])
		batch.Set(t.key(t.last[0].size), encodeMarks(t.last))
	}
}

// around returns the times of the nearest marks below and above size.
func (t *timeline) around(size int64) (after, before time.Time) {
	if size < t.first.size {
		return after, time.UnixMilli(t.first.millis)
	}
	block := t.last
	if len(block) == 0 || size <= block[0].size {
		block = t.blockBefore(size)
	}
	search := func(_ []byte, block []mark) bool {
		for _, m := range block {
			if m.size < size {
				after = time.UnixMilli(m.millis)
			} else if m.size > size {
				before = time.UnixMilli(m.millis)
				return false
			}
		}
		return true
	}
	if search(nil, block) && len(t.last) > 0 && size < t.last[len(t.last)-1].size {
		t.scan(size, search)
	}
	return after, before
}

// sizeAt returns the largest size that had been polled by a recent time.
func (t *timeline) sizeAt(when time.Time) (size int64, ok bool) {
	if t.first == (mark{}) || t.first.millis > when.UnixMilli() {
		return 0, false
	}
	t.shelf.store.ScanBack(t.key(0), t.key(math.MaxInt64), func(_, data []byte) bool {
		for _, m := range decodeMarks(data) {
			if m.millis <= when.UnixMilli() {
				size, ok = m.size, true
			}
		}
		return !ok
	})
	return size, ok
}

// drop deletes the timeline that a relay's store may still hold.
func (t *timeline) drop() {
	if len(t.blockBefore(math.MaxInt64)) > 0 {
		var batch kv.Batch
		batch.DeleteRange(t.key(0), t.key(math.MaxInt64))
		t.shelf.store.Write(&batch)
	}
}

func encodeMarks(block []mark) (data []byte) {
	var previous mark
	for _, m := range block {
		data = binary.AppendUvarint(data, uint64(m.size-previous.size))
		data = binary.AppendVarint(data, m.millis-previous.millis)
		previous = m
	}
	return data
}

// decodeMarks returns the marks up to the first that is damaged.
func decodeMarks(data []byte) (block []mark) {
	var m mark
	for len(data) > 0 {
		growth, n := binary.Uvarint(data)
		if n <= 0 || growth > uint64(math.MaxInt64-m.size) {
			break
		}
		elapsed, k := binary.Varint(data[n:])
		if k <= 0 {
			break
		}
		m = mark{m.size + int64(growth), m.millis + elapsed}
		block, data = append(block, m), data[n+k:]
	}
	return block
}
