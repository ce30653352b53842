// Package kv is a node's one ordered store.
//
// It is fail-stop. A read error must never pass for "absent", nor a failed
// sync for "durable", so any disk error ends the process, and the normal
// start-up path recovers. That is why no call returns an error.
package kv

// Store is an ordered map of byte strings, safe for concurrent use.
type Store interface {
	// Get returns a copy of the value at key.
	Get(key []byte) ([]byte, bool)
	// Scan visits the keys in [lo, hi) in order until visit returns false.
	// The slices are valid only during the visit, which may write to the store.
	Scan(lo, hi []byte, visit func(key, value []byte) bool)
	// ScanBack is Scan in reverse order.
	ScanBack(lo, hi []byte, visit func(key, value []byte) bool)
	// Write applies b atomically. A crash may lose it, with all later writes.
	Write(b *Batch)
	// WriteSync applies b, and returns when it and all earlier writes are
	// durable. Readers may see b before then. Concurrent calls share a sync.
	WriteSync(b *Batch)
	// ExpectMisses makes Get faster for absent keys with this prefix. It takes
	// 1 MiB or more for each prefix, and changes no answer.
	ExpectMisses(prefix []byte)
	// Size is about how many bytes the store takes.
	Size() int64
}

// Batch collects changes. The zero value is empty. It keeps the slices that it
// is given until it is written.
type Batch struct{ changes []change }

type change struct {
	kind       changeKind
	key, value []byte
}

type changeKind byte

const (
	set changeKind = iota
	remove
	removeRange
)

// Set stores value at key.
func (b *Batch) Set(key, value []byte) { b.changes = append(b.changes, change{set, key, value}) }

// Delete removes key.
func (b *Batch) Delete(key []byte) { b.changes = append(b.changes, change{remove, key, nil}) }

// DeleteRange removes the keys in [lo, hi).
func (b *Batch) DeleteRange(lo, hi []byte) {
	b.changes = append(b.changes, change{removeRange, lo, hi})
}

// Len is the number of changes.
func (b *Batch) Len() int { return len(b.changes) }
