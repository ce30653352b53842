package intake

import (
	"testing"

	"keelstone.example/treepollen/internal/must"
)

func (t *table) learn(raw []byte) { t.add(spellingOf(checkpoints, raw), must.Get(t.logs.Open(raw))) }

func (t *table) has(raw []byte) bool {
	_, ok := t.find(spellingOf(checkpoints, raw))
	return ok
}

func TestJunkLinesEvictOnlyEachOther(t *testing.T) {
	table := newTable(logsOf(noteLog), 2)
	kept := [][]byte{note(1), note(2), withJunk(note(2), 0)}
	for _, raw := range kept {
		table.learn(raw)
	}
	for n := range 100 {
		table.learn(withJunk(note(1), n))
	}
	for _, raw := range kept {
		if !table.has(raw) {
			t.Errorf("lost %q", raw)
		}
	}
	if got := len(table.bySpelling); got != spellingsPerHead+2 {
		t.Errorf("the table holds %d spellings", got)
	}
}

func TestReplayDoesNotEvictHeadsInUse(t *testing.T) {
	const capacity = 16
	table := newTable(logsOf(noteLog), capacity)
	table.learn(note(1))
	for size := int64(2); size < 200; size++ {
		if size%(capacity/2) == 0 && !table.has(note(1)) {
			t.Fatalf("lost the head in use after %d others", size)
		}
		table.learn(note(size))
		if found := table.slots[table.bySpelling[spellingOf(checkpoints, note(size))]]; found.tree != noteLog.Tree(size) {
			t.Fatalf("size %d is listed as %v", size, found.tree)
		}
	}
	if len(table.slots) != capacity || len(table.byID) != capacity || len(table.bySpelling) != capacity {
		t.Errorf("%d slots, %d IDs, %d spellings", len(table.slots), len(table.byID), len(table.bySpelling))
	}
}
