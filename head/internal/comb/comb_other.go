//go:build !amd64 || purego

package comb

// A Table has multiples of a point. This processor has none.
type Table struct{}

// New returns nil.
func New([]byte) *Table { return nil }

// Sum cannot be reached.
func (*Table) Sum(_, _ *[32]byte) [32]byte { panic("comb: no table on this processor") }
