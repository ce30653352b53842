package budget

import (
	"encoding/binary"
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
)

// A Summary comes before a period's marks on the disk, and mostly spares reading them.
// The periods of earlier releases have none, nor those of which some marks were just forgotten.
type Summary struct {
	// Count is at least that of the checkpoints, as long as those are within the budget.
	Count int
	// No mark came before FirstCame, or was stored after LastStored.
	FirstCame, LastStored int64
}

// Put adds a period's summary to a batch.
func (s Summary) Put(b *kv.Batch, log head.LogID, p Period) {
	b.Set(hourOfLog{log, p}.prefix(), slices.Concat(kv.Uint(s.Count), kv.Uint(s.FirstCame), kv.Uint(s.LastStored)))
}

func summaryIn(key, value []byte) (s Summary, ok bool) {
	if len(key) != prefixSize || len(value) != 24 {
		return s, false
	}
	number := func(at int) int64 { return int64(binary.BigEndian.Uint64(value[8*at:])) }
	return Summary{int(number(0)), number(1), number(2)}, true
}

// summaryOf needs b.mu.
func (b *Budget) summaryOf(log *head.Log, p Period) *Summary {
	hour := hourOfLog{log.ID(), p}
	if s := b.summaries[hour]; s != nil {
		return s
	}
	if len(b.summaries) >= maxSummaries {
		clear(b.summaries)
	}
	stored, _ := b.disk.Get(hour.prefix())
	s, ok := summaryIn(hour.prefix(), stored)
	if allowed := allowedIn(log, p); !ok || s.Count > allowed {
		s.Count = len(b.marked(log, p, allowed+1))
	}
	b.summaries[hour] = &s
	return &s
}

// maxSummaries bounds those in memory, since a log can date each head in another hour.
const maxSummaries = 1 << 16
