package receipt

import (
	"crypto/ed25519"
	"crypto/rand"

	"golang.org/x/mod/sumdb/tlog"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/mirror"
)

// Batch is findings that share a signature. Set each, Sign, and then take each Receipt.
// Calls with different numbers may run at once.
type Batch struct {
	receipts []Receipt
	// rows has the leaves first, and then each level below the root.
	rows      [][]head.Hash
	auditor   string
	signature []byte
}

// NewBatch returns a Batch of at least one finding.
func NewBatch(size int) *Batch {
	return &Batch{receipts: make([]Receipt, size), rows: [][]head.Hash{make([]head.Hash, size, size+1)}}
}

// Set gives the finding with that number.
func (b *Batch) Set(i int, f Finding) {
	r := &b.receipts[i]
	*r = Receipt{Index: int64(i), Held: f.Held, Bridge: f.Bridge, Evidence: f.Evidence, Undeposited: f.Undeposited}
	_, _ = rand.Read(r.Salt[:]) // It never fails.
	b.rows[0][i] = r.leaf(f.Head)
}

// Sign signs all findings.
func (b *Batch) Sign(auditor string, key ed25519.PrivateKey) {
	row := b.rows[0]
	for b.rows = nil; len(row) > 1; {
		if len(row)%2 == 1 {
			row = append(row, head.Hash{})
		}
		above := make([]head.Hash, len(row)/2, len(row)/2+1)
		for i := range above {
			above[i] = tlog.NodeHash(row[2*i], row[2*i+1])
		}
		b.rows, row = append(b.rows, row), above
	}
	b.auditor, b.signature = auditor, ed25519.Sign(key, message(row[0]))
}

// Receipt returns that of the finding with that number.
func (b *Batch) Receipt(i int) Receipt {
	r := b.receipts[i]
	if r.Auditor, r.Signature = b.auditor, b.signature; len(b.rows) > 0 {
		r.Path = make(mirror.Hashes, len(b.rows))
	}
	for level, row := range b.rows {
		r.Path[level] = row[i>>level^1]
	}
	return r
}

// Issue signs findings together, and returns a receipt for each.
func Issue(auditor string, key ed25519.PrivateKey, findings []Finding) []Receipt {
	if len(findings) == 0 {
		return nil
	}
	b := NewBatch(len(findings))
	for i, f := range findings {
		b.Set(i, f)
	}
	b.Sign(auditor, key)
	for i := range findings {
		b.receipts[i] = b.Receipt(i)
	}
	return b.receipts
}
