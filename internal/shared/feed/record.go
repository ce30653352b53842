package feed

import (
	"encoding/binary"
	"errors"

	"keelstone.example/treepollen/internal/machine/kv"
)

// The tables of the feed's key space.
const (
	tableRecords   = 'r' // key → position, time, marks, body
	tableOrder     = 'o' // position → key, time
	tableUnsettled = 'u' // Only in a store from before the heartbeat.
	tableLives     = 'l' // life number → life name, positions used before it
	tableCursors   = 'c' // Only in a store from before blocks.
	tableBlocks    = 'b' // stream, number → time of arrival, block
	tableGone      = 'g' // stream → the numbers that were taken in and are not kept
	tableHasBlocks = 'v' // → nothing, once this disk has run with blocks
	tableLast      = 'n' // → the last position used
	tableSkipped   = 's' // first byte of a log's ID → the digest of the keys under which entries were skipped
	tableCaughtUp  = 'd' // → nothing, once this disk has caught up
	tableDiskNames = 'k' // nothing, or at an auditor a relay's name → the name of that node's new disk
)

func tableKey(table byte, rest []byte) []byte { return kv.Key(kv.SpaceFeed, []byte{table}, rest) }

// Marks are facts about an entry that stay on this node.
type Marks byte

// Settled marks an entry that enough ring neighbours have synced. The other bits are the caller's,
// but an upgraded store may have the top one set.
const Settled Marks = 1

// KeySize is the length of a Key.
const KeySize = 33

// Key names an entry on every node. It starts with a kind, a log and a tree size.
type Key [KeySize]byte

// What the feed must know of the keys that package entry makes.
const (
	kindEvidence = 'e'
	kindHead     = 'h'
	kindPolled   = 'p'
	// logPrefix is the length of a key's kind and log.
	logPrefix = 9
)

// MarshalBinary spares CBOR a walk over the array, byte by byte.
func (k Key) MarshalBinary() ([]byte, error) { return k[:], nil }

// UnmarshalBinary is the inverse of MarshalBinary.
func (k *Key) UnmarshalBinary(data []byte) error {
	if len(data) != KeySize {
		return errors.New("a key has the wrong length")
	}
	*k = Key(data)
	return nil
}

// Entry is one item of a feed. Its body has at most 1 MiB.
type Entry struct {
	Key Key `cbor:"k"`
	// Time is about when the entry became public, in Unix seconds.
	Time int64  `cbor:"t"`
	Body []byte `cbor:"b"`
}

// Record is an entry as this node holds it.
type Record struct {
	Entry
	Marks Marks
	// Position is zero for a record that is held but not offered to peers.
	Position uint64
}

const recordHeaderSize = 17

func (r Record) encode() []byte {
	value := binary.BigEndian.AppendUint64(make([]byte, 0, recordHeaderSize+len(r.Body)), r.Position)
	value = binary.BigEndian.AppendUint64(value, uint64(r.Time))
	return append(append(value, byte(r.Marks)), r.Body...)
}

func decodeRecord(key Key, value []byte) (Record, bool) {
	if len(value) < recordHeaderSize {
		return Record{}, false
	}
	// A store of format 4 may have a liar's date that no JSON can carry.
	entry := Entry{Key: key, Time: max(int64(binary.BigEndian.Uint64(value[8:])), 0), Body: value[recordHeaderSize:]}
	return Record{Entry: entry, Marks: Marks(value[16]), Position: binary.BigEndian.Uint64(value)}, true
}
