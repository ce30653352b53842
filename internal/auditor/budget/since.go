package budget

import (
	"encoding/binary"
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

const (
	// maxLatest bounds the marks in memory. A reader that is further behind gets those on the disk.
	maxLatest = 1 << 16
	// PageMarks bounds what Since gives at once.
	PageMarks = 1 << 13
)

// Cursor is how far another auditor has read this one's marks. The zero value is before all.
type Cursor struct {
	Life   uint64
	Number int
	// From is the next key on the disk, while that is being read.
	From []byte
}

// latest has the marks that were stored last in this run.
type latest struct {
	life    uint64
	dropped int
	marks   []Mark
}

func (l *latest) add(m Mark) {
	if len(l.marks) == maxLatest {
		l.marks, l.dropped = slices.Clone(l.marks[maxLatest/2:]), l.dropped+maxLatest/2
	}
	l.marks = append(l.marks, m)
}

// Since gives a page of the marks of the wanted periods that were stored after a cursor.
func (b *Budget) Since(c Cursor, wanted func(head.LogID, Period) bool) (marks []Mark, next Cursor, more bool) {
	b.mu.Lock()
	l := b.latest
	b.mu.Unlock()
	end := l.dropped + len(l.marks)
	if c.Life != l.life || len(c.From) == 0 && (c.Number < l.dropped || c.Number > end) {
		c = Cursor{Life: l.life, Number: end, From: kv.Key(kv.SpaceBudget)}
	}
	if len(c.From) > 0 {
		marks, c.From = b.stored(c.From, wanted)
		return marks, c, c.From != nil
	}
	upTo := min(c.Number+PageMarks, end)
	for _, m := range l.marks[c.Number-l.dropped : upTo-l.dropped] {
		if wanted(entry.LogOf(m.Key), m.Period) {
			marks = append(marks, m)
		}
	}
	c.Number = upTo
	return marks, c, upTo < end
}

// stored reads a page from the disk. It jumps over each period that is not wanted.
func (b *Budget) stored(from []byte, wanted func(head.LogID, Period) bool) (marks []Mark, next []byte) {
	next = kv.Key(kv.SpaceBudget, from[1:])
	for left := PageMarks; next != nil && left > 0; {
		from, next = next, nil
		b.disk.Scan(from, kv.End(kv.Key(kv.SpaceBudget)), func(key, value []byte) bool {
			m, isMark := markIn(key, value)
			if !isMark {
				return true
			}
			if left--; !wanted(entry.LogOf(m.Key), m.Period) {
				next = kv.End(m.hour().prefix())
			} else if marks = append(marks, m); left == 0 {
				next = slices.Concat(key, []byte{0})
			}
			return next == nil
		})
	}
	return marks, next
}

func markIn(key, value []byte) (Mark, bool) {
	if len(key) != markKeySize || len(value) < 8 {
		return Mark{}, false
	}
	name, number := key[1+len(head.LogID{}):], func(b []byte) int64 { return int64(binary.BigEndian.Uint64(b)) }
	period := Period{First: number(name), Span: number(name[8:]), Signed: name[16] == 't'}
	return Mark{Period: period, Key: feed.Key(name[17:]), Form: formIn(value), Came: number(value)}, true
}
