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

// A mark's key is the log, the period and the head. Its value is when it came, and the head's form.
func (h hourOfLog) prefix() []byte { return kv.Key(kv.SpaceBudget, h.log[:], h.period.Name()) }

// maxTallies bounds the counts in memory, since a log can date each head in another hour.
const maxTallies = 1 << 16

const markKeySize = 1 + len(head.LogID{}) + 17 + feed.KeySize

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
	hour := m.hour()
	key, allowed := append(hour.prefix(), m.Key[:]...), log.HeadsPerHour*int(min(max(m.Period.Span, 1), 1<<20))
	b.mu.Lock()
	defer b.mu.Unlock()
	if _, counted := b.disk.Get(key); counted {
		return nil
	}
	if _, known := b.tallies[hour]; !known {
		if len(b.tallies) >= maxTallies {
			clear(b.tallies)
		}
		b.tallies[hour] = len(b.marked(log, m.Period, allowed+1))
	}
	if m.Came != 0 && b.tallies[hour] > allowed { // It is not new, so it renews no report.
		return nil
	}
	if b.tallies[hour]++; b.tallies[hour] <= allowed+1 {
		var batch kv.Batch
		m.Came = cmp.Or(m.Came, clock.Now().Unix())
		b.latest.add(m)
		batch.Set(key, slices.Concat(kv.Uint(m.Came), kv.Uint(uint64(m.Form))))
		b.disk.Write(&batch)
	}
	if b.tallies[hour] == allowed+1 { // Until here each mark has passed for a checkpoint.
		b.tallies[hour] = len(b.marked(log, m.Period, allowed+1))
	}
	if b.tallies[hour] <= allowed || !show {
		return nil
	}
	// A stale cache can crowd a period, so once that is past, only a whole further budget renews the suspicion.
	if p := m.Period; !p.Signed && p.First+p.Span <= hourOf(clock.Now()) && (b.tallies[hour]-allowed-1)%(log.HeadsPerHour+1) != 0 {
		return nil
	}
	return b.marked(log, m.Period, allowed+1)
}

// Forget drops the marks that came before a time, as the homes drop their heads.
func (b *Budget) Forget(before time.Time) {
	var batch kv.Batch
	b.disk.Scan(kv.Key(kv.SpaceBudget), kv.End(kv.Key(kv.SpaceBudget)), func(key, value []byte) bool {
		if m, isMark := markIn(key, value); isMark && m.Came < before.Unix() {
			batch.Delete(append([]byte(nil), key...))
		}
		return true
	})
	b.mu.Lock()
	defer b.mu.Unlock()
	b.disk.Write(&batch)
	clear(b.tallies)
}
