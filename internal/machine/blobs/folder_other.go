//go:build !linux

package blobs

import "iter"

// Peek implements Store.
func (f *Folder) Peek(name string, p []byte, offset int64) error { return f.ReadAt(name, p, offset) }

// Reread implements Store, but may read the cache.
func (f *Folder) Reread(name string, p []byte) error { return f.ReadAt(name, p, 0) }

// Favour implements Store.
func (*Folder) Favour(iter.Seq[string]) {}

// Survey implements Store. Only Linux tells what it has in its cache.
func (f *Folder) Survey(places iter.Seq2[string, int64]) {
	f.survey(places, func(name string, offset int64) bool {
		_ = f.ReadAt(name, make([]byte, 1), offset) // Only its time counts.
		return false
	})
}

// Veil implements Store.
func (f *Folder) Veil(reads int) (lift func()) { return sleepingVeil(f.length(reads)) }
