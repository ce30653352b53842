//go:build !cgo

package kv

// OutsideGoHeap is zero, since without cgo Pebble takes all its memory from Go.
const OutsideGoHeap = 0
