// Package blobs keeps large values that never change, and that a node can do without.
// So unlike the store, it reports a disk's errors and lets the node go on.
package blobs

import (
	"io"
	"io/fs"
	"iter"

	"keelstone.example/treepollen/internal/machine/kv"
)

// A Store is safe for concurrent use.
type Store interface {
	// List gives the length of each blob.
	List() (map[string]int64, error)
	// Put returns once the blob is durable. A crash leaves all of it or none.
	Put(name string, data []byte) error
	// ReadAt fills p, or fails.
	ReadAt(name string, p []byte, offset int64) error
	// Peek is ReadAt for a few bytes whose choice is secret. It leaves no trace that a Veil cannot hide.
	// It may go on reading a blob that something else has deleted.
	Peek(name string, p []byte, offset int64) error
	// Favour makes Peek quicker for the first of some blobs, in place of any others. The order must show no secret.
	Favour(names iter.Seq[string])
	// Reread fills p with a whole blob from the disk itself, since a copy in the system's cache would hide the disk's damage.
	// It also has the system put the blob in that cache.
	Reread(name string, p []byte) error
	Delete(name string) error
	// Free is how many more bytes of blobs the disk could take.
	Free() int64
	// Veil hides how long some Peeks take, which shows whether anyone has read the same bytes before.
	// Call it before them, and lift after them.
	Veil(reads int) (lift func())
	// Survey reads a byte at each of some places, whose choice must show no secret, to learn how long a Veil must last.
	Survey(places iter.Seq2[string, int64])
	// IsQuick reports whether the last Survey found all in the system's cache. A Veil then takes no time.
	IsQuick() bool
}

// In keeps blobs in a simulation's store.
func In(store kv.Store) Store { return inStore{store} }

type inStore struct{ kv.Store }

func keyOf(name string) []byte { return kv.Key(kv.SpaceAlmanac, []byte("/"+name)) }

func (s inStore) List() (map[string]int64, error) {
	all, prefix := map[string]int64{}, keyOf("")
	s.Scan(prefix, kv.End(prefix), func(key, value []byte) bool {
		all[string(key[len(prefix):])] = int64(len(value))
		return true
	})
	return all, nil
}

func (s inStore) Put(name string, data []byte) error {
	var b kv.Batch
	b.Set(keyOf(name), data)
	s.WriteSync(&b)
	return nil
}

func (s inStore) ReadAt(name string, p []byte, offset int64) error {
	data, ok := s.Get(keyOf(name))
	if !ok {
		return fs.ErrNotExist
	}
	if copy(p, data[min(offset, int64(len(data))):]) < len(p) {
		return io.ErrUnexpectedEOF
	}
	return nil
}

func (s inStore) Peek(name string, p []byte, offset int64) error { return s.ReadAt(name, p, offset) }

func (s inStore) Reread(name string, p []byte) error { return s.ReadAt(name, p, 0) }

func (inStore) Favour(iter.Seq[string]) {}

func (s inStore) Delete(name string) error {
	var b kv.Batch
	b.Delete(keyOf(name))
	s.Write(&b)
	return nil
}

// Free is the same on every machine.
func (inStore) Free() int64 { return 1 << 40 }

func (inStore) Veil(int) func() { return func() {} }

func (inStore) Survey(iter.Seq2[string, int64]) {}

func (inStore) IsQuick() bool { return true }
