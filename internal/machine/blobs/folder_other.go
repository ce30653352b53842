//go:build !linux

package blobs

import "iter"

// Peek implements Store.
func (f *Folder) Peek(name string, p []byte, offset int64) error { return f.ReadAt(name, p, offset) }

// Favour implements Store.
func (*Folder) Favour(iter.Seq[string]) {}

// Veil implements Store.
func (*Folder) Veil(reads int) (lift func()) { return sleepingVeil(reads) }
