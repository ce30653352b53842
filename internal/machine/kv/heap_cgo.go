//go:build cgo

package kv

// OutsideGoHeap is about the memory of a store with the usual cache that Go's limit does not
// count. With cgo, Pebble takes its cache and memtables from malloc.
const OutsideGoHeap = maxCache + 4*memtableSize
