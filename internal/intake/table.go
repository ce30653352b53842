package intake

import (
	"crypto/sha256"
	"sync"

	"keelstone.example/treepollen/head"
)

const (
	tableHeads = 1 << 16
	// Anyone can spell a head anew by adding a signature line, so each head has
	// a fixed number of places. The first is kept for its canonical form.
	spellingsPerHead = 4
)

// A spelling stands for the exact bytes in which a head arrived.
type spelling [sha256.Size]byte

func spellingOf(f format, raw []byte) spelling {
	s := spelling(sha256.Sum256(raw))
	s[0] ^= byte(f) // bytes that are valid in one format are malformed in another
	return s
}

// A logTree is all that an answer needs to know about a valid head.
type logTree struct {
	log  head.LogID
	tree head.Tree
}

func logTreeOf(h head.Head) logTree { return logTree{h.LogID(), h.Tree()} }

// A table remembers the spellings of settled heads that were verified under one
// set of logs. It evicts by the clock algorithm, and a head starts without its
// second chance, so a replay of old heads does not push out those in use.
type table struct {
	logs     *head.Logs
	capacity int

	mu         sync.Mutex
	slots      []slot
	bySpelling map[spelling]int32
	byID       map[head.ID]int32
	hand       int32
}

type slot struct {
	logTree
	id        head.ID
	spellings [spellingsPerHead]spelling
	variant   uint8 // the place of the latest spelling that is not canonical
	used      bool
}

func newTable(logs *head.Logs, capacity int) *table {
	return &table{
		logs:       logs,
		capacity:   capacity,
		bySpelling: make(map[spelling]int32),
		byID:       make(map[head.ID]int32),
	}
}

func (t *table) find(s spelling) (logTree, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	i, ok := t.bySpelling[s]
	if !ok {
		return logTree{}, false
	}
	t.slots[i].used = true
	return t.slots[i].logTree, true
}

// add records that s is a valid spelling of the settled head h.
func (t *table) add(s spelling, h head.Head) {
	canonical := s == spellingOf(checkpoints, h.Bytes())
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, ok := t.bySpelling[s]; ok {
		return
	}
	i, ok := t.byID[h.ID()]
	if !ok {
		i = t.vacancy()
		t.slots[i] = slot{logTree: logTreeOf(h), id: h.ID()}
		t.byID[h.ID()] = i
	}
	entry := &t.slots[i]
	// Anyone can re-spell an ECDSA signature into a second canonical form. It
	// must not displace the first.
	place := &entry.spellings[0]
	if !canonical || *place != (spelling{}) {
		entry.variant = entry.variant%(spellingsPerHead-1) + 1
		place = &entry.spellings[entry.variant]
	}
	delete(t.bySpelling, *place)
	*place = s
	t.bySpelling[s] = i
}

// vacancy returns a free slot, evicting a head if it must.
func (t *table) vacancy() int32 {
	if len(t.slots) < t.capacity {
		t.slots = append(t.slots, slot{})
		return int32(len(t.slots) - 1)
	}
	for {
		t.hand = (t.hand + 1) % int32(len(t.slots))
		entry := &t.slots[t.hand]
		if entry.used {
			entry.used = false
			continue
		}
		delete(t.byID, entry.id)
		for _, s := range entry.spellings {
			delete(t.bySpelling, s)
		}
		return t.hand
	}
}
