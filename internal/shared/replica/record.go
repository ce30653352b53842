package replica

import (
	"crypto/sha256"
	"encoding/binary"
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
	// Verify needs nothing but the record, and may run beside any other call. Any error but ErrNotYet means a forgery.
	Verify(r Record) error
	// Merge gives the value that has all that two values of one key have. Their order, and repeats, must make no difference.
	Merge(key, a, b []byte) []byte
	// Folded reports whether the node, by its own knowledge, can do without a record.
	Folded(r Record) bool
	// HasRoom reports whether a new record may be written.
	HasRoom(r Record) bool
}

// Disk is the replica's only way to its records, and nothing else may change them. A change is durable when its call returns.
type Disk interface {
	Get(key []byte) (value []byte, held bool)
	// Scan visits the keys from lo on, in order, until visit returns false. The slices are valid only during a visit.
	Scan(lo []byte, visit func(key, value []byte) bool)
	Write(records []Record)
	Delete(keys [][]byte)
	DeleteShard(shard byte)
	Mark() Mark
	SetMark(m Mark)
}

// Verified is records that have been through [Verify].
type Verified struct {
	records []Record
	errs    []error
}

// Verify is the costly part of taking records. It needs no Replica, so that it can run on every core.
func Verify(rules Rules, records []Record) Verified {
	v := Verified{records, make([]error, len(records))}
	for i, record := range records {
		if len(record.Key) < 2 {
			v.errs[i] = fmt.Errorf("%w: a key has no shard and bucket", ErrMalformed)
		} else {
			v.errs[i] = rules.Verify(record)
		}
	}
	return v
}

// Digest stands for a record, a bucket or a shard. That of nothing is zero.
type Digest [16]byte

func digestOf(data []byte) Digest {
	sum := sha256.Sum256(data)
	return Digest(sum[:len(Digest{})])
}

func recordDigest(key, value []byte) Digest {
	var room [1024]byte
	return digestOf(append(append(binary.AppendUvarint(room[:0], uint64(len(key))), key...), value...))
}
