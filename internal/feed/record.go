package feed

import (
	"encoding/binary"

	"keelstone.example/treepollen/internal/kv"
)

// The tables of the feed's key space.
const (
	tableRecords   = 'r' // key → position, time, marks, body
	tableOrder     = 'o' // position → key, time
	tableUnsettled = 'u' // key → nothing
	tableLives     = 'l' // life number → life name, positions used before it
	tableCursors   = 'c' // peer name → progress
	tableLast      = 'n' // → the last position used
	tableCaughtUp  = 'd' // → nothing, once this disk has caught up
)

func tableKey(table byte, rest []byte) []byte { return kv.Key(kv.SpaceFeed, []byte{table}, rest) }

// Marks are facts about an entry that stay on this node.
type Marks byte

// The feed's own marks. The other bits are the caller's.
const (
	// Settled marks an entry that enough ring neighbours have synced.
	Settled Marks = 1
	// Hearsay marks an entry that auditors may have refused. It settles only if one of them has it.
	Hearsay Marks = 1 << 7
)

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
	entry := Entry{Key: key, Time: int64(binary.BigEndian.Uint64(value[8:])), Body: value[recordHeaderSize:]}
	return Record{Entry: entry, Marks: Marks(value[16]), Position: binary.BigEndian.Uint64(value)}, true
}
