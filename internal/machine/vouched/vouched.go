// Package vouched lets nodes, and no other program, tell package head what they have verified before.
package vouched

// A Checkpoint is a head in canonical form whose signature this node has checked.
type Checkpoint struct{ bytes []byte }

// For vouches for a checkpoint.
func For(verified []byte) Checkpoint { return Checkpoint{verified} }

// Bytes returns the checkpoint.
func (c Checkpoint) Bytes() []byte { return c.bytes }
