package intake

import (
	"bytes"
	"crypto/elliptic"
	"encoding/asn1"
	"encoding/base64"
	"encoding/binary"
	"math/big"
	"slices"
	"sync"

	"keelstone.example/treepollen/head"
)

const (
	// tableBytes is several hours of the heads of a network's logs.
	tableBytes = 8 << 20
	// spellingOverhead is about the memory that a spelling takes beside its bytes and its head's.
	spellingOverhead = 192
)

// A Table finds the latest settled heads by the bytes in which their logs serve them. A nil Table is empty.
type Table struct {
	logs *head.Logs

	mu sync.RWMutex
	// heads has checkpoints by their bytes, and CT heads in JSON by their signature.
	heads  [2]map[string]head.Head
	oldest []spelling // first
	bytes  int
}

type spelling struct {
	format format
	key    string
}

// NewTable returns a table for heads that were verified under logs. It is not
// used under others, since a new directory may have removed a key.
func NewTable(logs *head.Logs) *Table {
	return &Table{logs: logs, heads: [2]map[string]head.Head{{}, {}}}
}

// IsFor reports whether the table was made for these logs.
func (t *Table) IsFor(logs *head.Logs) bool { return t != nil && t.logs == logs }

// Has reports whether the table has h in the same bytes.
func (t *Table) Has(h head.Head) bool { return !t.find(checkpoints, h.Bytes()).IsZero() }

// Add records a settled head, and forgets the oldest if the table is full.
func (t *Table) Add(h head.Head) {
	spellings := t.spellingsOf(h)
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, s := range spellings {
		if t.heads[s.format][s.key].IsZero() {
			t.heads[s.format][s.key], t.oldest = h, append(t.oldest, s)
			t.bytes += 2*len(s.key) + spellingOverhead
		}
	}
	for t.bytes > tableBytes {
		gone := t.oldest[0]
		delete(t.heads[gone.format], gone.key)
		clear(t.oldest[:1])
		t.oldest, t.bytes = t.oldest[1:], t.bytes-2*len(gone.key)-spellingOverhead
	}
}

// spellingsOf has both forms of a CT head's ECDSA signature: half of the time the log served the one that is not canonical.
func (t *Table) spellingsOf(h head.Head) []spelling {
	spellings := []spelling{{checkpoints, string(h.Bytes())}}
	sth, ok := h.STH()
	if !ok {
		return spellings
	}
	spellings = append(spellings, spelling{ctJSON, string(sth.Signature)})
	const tlsHeader = 4 // two algorithms and a length
	var pair struct{ R, S *big.Int }
	if _, err := asn1.Unmarshal(sth.Signature[tlsHeader:], &pair); err != nil {
		return spellings
	}
	pair.S.Sub(elliptic.P256().Params().N, pair.S)
	der, _ := asn1.Marshal(pair) // The result is verified below.
	twin := append(binary.BigEndian.AppendUint16(slices.Clone(sth.Signature[:2]), uint16(len(der))), der...)
	space := bytes.LastIndexByte(h.Bytes(), ' ') + 1
	line, _ := base64.StdEncoding.AppendDecode(nil, h.Bytes()[space:])
	line = append(bytes.TrimSuffix(line, sth.Signature), twin...)
	note := append(base64.StdEncoding.AppendEncode(slices.Clone(h.Bytes()[:space]), line), '\n')
	if same, err := t.logs.Open(note); err == nil && same.ID() == h.ID() {
		spellings = append(spellings, spelling{checkpoints, string(note)}, spelling{ctJSON, string(twin)})
	}
	return spellings
}

func (t *Table) find(f format, key []byte) head.Head {
	if t == nil {
		return head.Head{}
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.heads[f][string(key)]
}

func (t *Table) findSTH(sth head.STH) head.Head {
	h := t.find(ctJSON, sth.Signature)
	own, ok := h.STH()
	if ok && own.Version == sth.Version && own.TreeSize == sth.TreeSize && own.Timestamp == sth.Timestamp &&
		bytes.Equal(own.Root, sth.Root) && (len(sth.LogID) == 0 || bytes.Equal(own.LogID, sth.LogID)) {
		return h
	}
	return head.Head{}
}
