package heartbeat

import (
	"errors"

	"keelstone.example/treepollen/internal/machine/peer"
)

// Beat asks a neighbour what it has synced. The answer comes from memory.
var Beat = peer.Quick(peer.Method[Question, Answer]("heartbeat.beat"))

const (
	// MaxKeys bounds what one relay vouches for.
	MaxKeys = 1 << 17
	// keysPerAnswer keeps an answer quick on a slow link too. An asker on a fast one may want up to mostPerAnswer.
	keysPerAnswer, mostPerAnswer = 1024, 8192
	// An asker that has missed more than maxWithdrawn withdrawals begins anew.
	maxWithdrawn = 8192
)

// A Key names a public head or a page of the almanac, by the start of its hash.
type Key [16]byte

// PageKey names a page.
func PageKey(digest [32]byte) Key { return Key(digest[:]) }

// MarshalBinary spares CBOR a walk over the array, byte by byte.
func (k Key) MarshalBinary() ([]byte, error) { return k[:], nil }

// UnmarshalBinary is the inverse of MarshalBinary.
func (k *Key) UnmarshalBinary(data []byte) error {
	if len(data) != len(k) {
		return errors.New("a key has the wrong length")
	}
	*k = Key(data)
	return nil
}

// A Cursor says how much of a relay's list the asker has. The relay numbers the keys as it vouches for them.
type Cursor struct {
	// Run is drawn at each start, since any disk may be old or empty.
	Run uint64
	// The asker has the keys with numbers above From, up to To.
	From, To uint64
	// Withdrawn counts the withdrawals that it has heard of.
	Withdrawn uint64
}

// A Question follows from the asker's last Answer and its load, so it shows nothing of what clients have brought.
type Question struct {
	Known Cursor
	Load  Load `cbor:",omitzero"`
	// Wanted is how many keys the answer may have.
	Wanted int `cbor:",omitzero"`
}

func (q Question) mostKeys() int { return min(max(q.Wanted, keysPerAnswer), mostPerAnswer) }

// An Answer has all withdrawals since the Question's cursor, and some of the keys that it lacks.
type Answer struct {
	Next Cursor
	// Reset takes back all earlier answers.
	Reset bool `cbor:",omitzero"`
	// Withdrawn applies before Vouched.
	Withdrawn []Key `cbor:",omitempty"`
	Vouched   []Key `cbor:",omitempty"`
	More      bool  `cbor:",omitzero"`
}
