package budget

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strconv"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// Mark says that the head of a key was signed in a period.
type Mark struct {
	Period Period
	Key    feed.Key
	Form   head.Form
	// Came is when the head came, in Unix seconds. It is zero for one that has just come.
	Came int64
}

// Name identifies p among a log's periods.
func (p Period) Name() []byte {
	return strconv.AppendBool(append(kv.Uint(uint64(p.First)), kv.Uint(uint64(p.Span))...), p.Signed)[:17]
}

type hourOfLog struct {
	log    head.LogID
	period Period
}

func (m Mark) hour() hourOfLog { return hourOfLog{entry.LogOf(m.Key), m.Period} }

// A mark's key is the log, the period and the head. Its value is when it came, the head's form, and when it was stored here.
func (h hourOfLog) prefix() []byte { return kv.Key(kv.SpaceBudget, h.log[:], h.period.Name()) }

// Put adds a mark to a batch.
func (m Mark) Put(b *kv.Batch, stored int64) {
	b.Set(m.key(), slices.Concat(kv.Uint(m.Came), kv.Uint(uint64(m.Form)), kv.Uint(stored)))
}

func (m Mark) key() []byte { return append(m.hour().prefix(), m.Key[:]...) }

// storedIn takes the time at which it came for the marks of earlier releases.
func storedIn(value []byte) int64 {
	if len(value) >= 24 {
		value = value[16:]
	}
	return int64(binary.BigEndian.Uint64(value))
}

func allowedIn(log *head.Log, p Period) int {
	return log.HeadsPerHour * int(min(max(p.Span, 1), 1<<20))
}

const (
	prefixSize  = 1 + len(head.LogID{}) + 17
	markKeySize = prefixSize + feed.KeySize
)

// marked gives a head for each of a period's first checkpoints.
func (b *Budget) marked(log *head.Log, p Period, limit int) (keys []feed.Key) {
	var heads []counted
	var c census
	var completed kv.Batch
	prefix, hasOneKey := hourOfLog{log.ID(), p}.prefix(), len(log.Config().Keys) == 0
	b.disk.Scan(prefix, kv.End(prefix), func(key, value []byte) bool {
		if len(key) == markKeySize {
			h := counted{key: feed.Key(key[len(prefix):])}
			if !hasOneKey { // One key gives one form, whether a mark names it or not.
				if h.form = formIn(value); h.form == 0 && len(value) >= 8 && b.FormOf != nil {
					if h.form = b.FormOf(h.key); h.form != 0 {
						completed.Set(slices.Clone(key), slices.Concat(value[:8], kv.Uint(uint64(h.form))))
					}
				}
			}
			heads = append(heads, h)
			c.change(h, 1)
		}
		return c.checkpoints < limit
	})
	if completed.Len() > 0 {
		b.disk.Write(&completed)
	}
	for _, h := range heads {
		if c.counts(h) {
			keys = append(keys, h.key)
		}
	}
	return keys
}

// formIn gives 0 for the marks of earlier releases, which name no form.
func formIn(value []byte) head.Form {
	if len(value) < 16 {
		return 0
	}
	return head.Form(binary.BigEndian.Uint64(value[8:]))
}

// Tally counts a mark, unless it was counted before. With show, it returns the heads of a period
// that this takes further past its budget. The log must have its former keys too.
func (b *Budget) Tally(log *head.Log, m Mark, show bool) (excess []feed.Key) {
	allowed := allowedIn(log, m.Period)
	b.mu.Lock()
	defer b.mu.Unlock()
	if _, counted := b.disk.Get(m.key()); counted {
		return nil
	}
	s := b.summaryOf(log, m.Period)
	if m.Came != 0 && s.Count > allowed { // It is not new, so it renews no report.
		return nil
	}
	s.Count++
	if s.Count <= allowed+1 {
		b.store(m, s)
	}
	if s.Count == allowed+1 { // Until here each mark has passed for a checkpoint.
		s.Count = len(b.marked(log, m.Period, allowed+1))
	}
	if s.Count <= allowed || !show {
		return nil
	}
	// A stale cache can crowd a period, so once that is past, only a whole further budget renews the suspicion.
	if p := m.Period; !p.Signed && p.First+p.Span <= hourOf(clock.Now()) && (s.Count-allowed-1)%(log.HeadsPerHour+1) != 0 {
		return nil
	}
	return b.marked(log, m.Period, allowed+1)
}

// store needs b.mu, and a summary that counts m.
func (b *Budget) store(m Mark, s *Summary) {
	now := clock.Now().Unix()
	m.Came = cmp.Or(m.Came, now)
	if s.Count == 1 || m.Came < s.FirstCame {
		s.FirstCame = m.Came
	}
	s.LastStored = max(s.LastStored, now)
	b.latest.add(m)
	var batch kv.Batch
	m.Put(&batch, now)
	s.Put(&batch, entry.LogOf(m.Key), m.Period)
	b.disk.Write(&batch)
}

// IsOver reports whether this auditor has counted more heads in a period than its log may sign.
func (b *Budget) IsOver(log *head.Log, p Period) bool {
	allowed := allowedIn(log, p)
	b.mu.Lock()
	atMost := b.summaryOf(log, p).Count
	b.mu.Unlock()
	return atMost > allowed && len(b.marked(log, p, allowed+1)) > allowed
}

// Forget drops the marks that came before a time, as the homes drop their heads. It calls rest after each page, and stops if that returns false.
func (b *Budget) Forget(before time.Time, rest func() bool) {
	for next := kv.Key(kv.SpaceBudget); next != nil; {
		var old []Mark
		next = b.page(next, func(s Summary) bool { return s.FirstCame < before.Unix() }, func(m Mark, _ int64) step {
			if m.Came >= before.Unix() {
				return pass
			}
			old = append(old, m)
			return take
		})
		b.drop(old)
		if next != nil && !rest() {
			return
		}
	}
}

func (b *Budget) drop(marks []Mark) {
	b.mu.Lock()
	defer b.mu.Unlock()
	var batch kv.Batch
	for i, m := range marks {
		batch.Delete(m.key())
		if i == 0 || m.hour() != marks[i-1].hour() {
			batch.Delete(m.hour().prefix())
			delete(b.summaries, m.hour())
		}
	}
	if batch.Len() > 0 {
		b.disk.Write(&batch)
	}
}
