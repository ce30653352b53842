package replica

import (
	"errors"
	"fmt"
)

// Record is what holders keep. The first byte of its key is its shard, and the second its bucket.
type Record struct {
	Key   []byte `cbor:"k"`
	Value []byte `cbor:"v"`
}

var (
	// ErrNotYet marks a record that may be sound, but that this node cannot verify or has no room for. It is asked for again.
	ErrNotYet = errors.New("the record cannot be taken yet")
	// ErrMalformed marks a message that no honest node sends.
	ErrMalformed = errors.New("malformed message")
)

// Rules say what records mean.
type Rules interface {
	// State appends to dst all that matters of a value. Two values of one key with the same state are as good as each other.
	State(dst, value []byte) []byte
	// Merge gives a value that has all that both have, and own itself if that has. Their order must not change its state.
	Merge(own, other []byte) []byte
	// Height is the highest floor at which a node still wants a value.
	Height(value []byte) int64
	// HasRoom reports whether a new record may be written. One that is pulled had room elsewhere.
	HasRoom(r Record, pulled bool) bool
	// Changed is told of each change before it is written. A missing value is nil.
	Changed(key, from, to []byte)
}

// Disk is the replica's only way to its records, and nothing else may change them. A crash may lose the
// last changes, in order, so the caller syncs before it passes on what the replica says.
type Disk interface {
	Get(key []byte) (value []byte, held bool)
	// Scan visits the keys from lo on, in order, until visit returns false. The slices are valid only during a visit.
	Scan(lo []byte, visit func(key, value []byte) bool)
	// ScanListings is Scan for the listings, which have the keys of their records.
	ScanListings(lo []byte, visit func(key, value []byte) bool)
	// Write and Delete change records and their listings together. A visit may call them.
	Write(records, listings []Record)
	Delete(keys [][]byte)
	Mark() Mark
	SetMark(m Mark)
}

// Offer is a record on its way in. The caller verifies it, which needs no Replica and so can use every core.
type Offer struct {
	Record
	// Err is nil for a sound record. Any other than ErrNotYet means a forgery. The replica sets that one for want of room.
	Err error
	// Last marks a record that stands for others, and has a key no longer than a stem. A pull takes it only after the rest of its shard.
	Last bool
	// The replica sets Gained if it wrote the record, and IsNew if it had none of that key.
	Gained, IsNew bool
}

func (o *Offer) checkKey() {
	if len(o.Key) < 2 {
		o.Err = fmt.Errorf("%w: a key has no shard and bucket", ErrMalformed)
	}
}
