package budget

import (
	"encoding/binary"
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

const (
	// maxLatest bounds the marks in memory. A reader that is further behind gets those on the disk.
	maxLatest = 1 << 16
	// PageMarks bounds what Since gives at once.
	PageMarks = 1 << 13
	// So many marks that a reader passes over count as one of a page.
	passedPerMark = 16
	// levelSlack, in seconds, allows for a clock that is set back a little.
	levelSlack = 60
)

// Cursor is how far another auditor has read this one's marks. The zero value is before all.
type Cursor struct {
	// Edition decides who counts what.
	Edition uint64
	Life    uint64
	Number  int
	// Level is when the reader last had all, in Unix seconds by this auditor's clock. It outlasts a restart of either.
	Level int64
	// From is the next key on the disk, while that is being read, and Began when the reading began.
	From  []byte
	Began int64
}

var cursorsKey = kv.Key(kv.SpaceBudget, []byte("cursors"))

// Cursors says how far this disk has the marks of each other auditor.
func (b *Budget) Cursors() map[string]Cursor {
	stored, _ := b.disk.Get(cursorsKey)
	cursors, _ := peer.Decode[map[string]Cursor](stored) // Without them all is read again.
	return cursors
}

// PutCursors adds cursors to a batch, which must follow the marks that they have passed.
func PutCursors(b *kv.Batch, cursors map[string]Cursor) { b.Set(cursorsKey, peer.Encode(cursors)) }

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
	l, now := b.latest, clock.Now().Unix()
	b.mu.Unlock()
	end := l.dropped + len(l.marks)
	if c.Level > now {
		c.Level = 0
	}
	if c.Life != l.life || len(c.From) == 0 && (c.Number < l.dropped || c.Number > end) {
		c.Life, c.Number, c.From, c.Began = l.life, end, kv.Key(kv.SpaceBudget), now
	}
	if len(c.From) > 0 {
		marks, c.From = b.stored(c.From, c.Level-levelSlack, wanted)
		if c.From == nil {
			c.Level = c.Began
		}
		return marks, c, c.From != nil
	}
	upTo := min(c.Number+PageMarks, end)
	for _, m := range l.marks[c.Number-l.dropped : upTo-l.dropped] {
		if wanted(entry.LogOf(m.Key), m.Period) {
			marks = append(marks, m)
		}
	}
	if c.Number = upTo; upTo == end {
		c.Level = now
	}
	return marks, c, upTo < end
}

// stored reads a page of the wanted marks that were stored since a time.
func (b *Budget) stored(from []byte, since int64, wanted func(head.LogID, Period) bool) (marks []Mark, next []byte) {
	var lastWanted hourOfLog
	next = b.page(from, func(s Summary) bool { return s.LastStored >= since }, func(m Mark, stored int64) step {
		if m.hour() != lastWanted && !wanted(entry.LogOf(m.Key), m.Period) {
			return leavePeriod
		}
		lastWanted = m.hour()
		if stored < since {
			return pass
		}
		marks = append(marks, m)
		return take
	})
	return marks, next
}

// A step is what a reader does with a mark.
type step int

const (
	pass step = iota
	take
	leavePeriod
)

// page visits marks from a key on, and returns the key at which to go on, or nil. It jumps over a period whose summary is of no use.
func (b *Budget) page(from []byte, isOfUse func(Summary) bool, visit func(m Mark, stored int64) step) (next []byte) {
	next = kv.Key(kv.SpaceBudget, from[1:])
	for left := PageMarks * passedPerMark; next != nil && left >= passedPerMark; {
		from, next = next, nil
		b.disk.Scan(from, kv.End(kv.Key(kv.SpaceBudget)), func(key, value []byte) bool {
			did := pass
			if s, isSummary := summaryIn(key, value); isSummary && !isOfUse(s) {
				did = leavePeriod
			} else if m, isMark := markIn(key, value); isMark {
				did = visit(m, storedIn(value))
			}
			if did == pass {
				left--
			} else {
				left -= passedPerMark
			}
			if did == leavePeriod {
				next = kv.End(key[:prefixSize])
			} else if left < passedPerMark {
				next = slices.Concat(key, []byte{0})
			}
			return next == nil
		})
	}
	return next
}

func markIn(key, value []byte) (Mark, bool) {
	if len(key) != markKeySize || len(value) < 8 {
		return Mark{}, false
	}
	name, number := key[1+len(head.LogID{}):], func(b []byte) int64 { return int64(binary.BigEndian.Uint64(b)) }
	period := Period{First: number(name), Span: number(name[8:]), Signed: name[16] == 't'}
	return Mark{Period: period, Key: feed.Key(name[17:]), Form: formIn(value), Came: number(value)}, true
}
