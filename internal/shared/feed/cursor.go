package feed

import (
	"crypto/rand"
	"encoding/binary"
	"slices"

	"keelstone.example/treepollen/internal/machine/kv"
)

// life is one run of the process. A disk that was restored or wiped lacks some
// life, or has it shorter, and that tells which cursors have run ahead of it.
type life struct {
	name  uint64
	after uint64
}

const maxLives = 256

// beginLife loads the earlier lives, and makes this one durable.
func (s *Store) beginLife() {
	var b kv.Batch
	var number uint64
	prefix := tableKey(tableLives, nil)
	s.disk.Scan(prefix, kv.End(prefix), func(key, value []byte) bool {
		if len(key) == len(prefix)+8 && len(value) == 16 {
			number = binary.BigEndian.Uint64(key[len(prefix):]) + 1
			s.lives = append(s.lives, life{binary.BigEndian.Uint64(value), binary.BigEndian.Uint64(value[8:])})
		}
		return true
	})
	var name [8]byte
	_, _ = rand.Read(name[:])
	s.lives = append(s.lives, life{binary.BigEndian.Uint64(name[:]), s.last})
	b.Set(tableKey(tableLives, kv.Uint(number)), append(name[:], kv.Uint(s.last)...))
	if number >= maxLives {
		b.Delete(tableKey(tableLives, kv.Uint(number-maxLives)))
	}
	s.disk.WriteSync(&b)
}

// Cursor is a place in one node's feed.
type Cursor struct {
	Life     uint64
	Position uint64
}

// CursorAt is the cursor of a position in this feed.
func (s *Store) CursorAt(position uint64) Cursor {
	return Cursor{Life: s.lives[len(s.lives)-1].name, Position: position}
}

// Resume gives the position after which the holder of c may have missed
// something, and whether c came from this disk at all.
func (s *Store) Resume(c Cursor) (position uint64, known bool) {
	i := slices.IndexFunc(s.lives, func(l life) bool { return l.name == c.Life })
	switch i {
	case -1:
		return 0, false
	case len(s.lives) - 1:
		return min(c.Position, s.End()), true
	default:
		return min(c.Position, s.lives[i+1].after), true
	}
}
