package feed

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"

	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/directory"
)

// skips remembers of which logs this node has moved past entries that it could not verify. Logs
// are grouped by the first byte of their ID, since a liar can make up IDs without end.
type skips struct {
	mu sync.Mutex
	// keys has, for each such group, the digest of the keys that the node had for it then.
	keys map[byte]uint64
	// lagging has the groups whose keys are others under the directory checked.
	checked *directory.Directory
	lagging []byte
}

// severalKeys is no digest. It stands for entries that were skipped under more than one set of keys.
const severalKeys = 1

func (s *skips) load(disk kv.Store) {
	s.keys = map[byte]uint64{}
	disk.Scan(tableKey(tableSkipped, nil), kv.End(tableKey(tableSkipped, nil)), func(key, value []byte) bool {
		if len(key) == 3 && len(value) == 8 {
			s.keys[key[2]] = binary.BigEndian.Uint64(value)
		}
		return true
	})
}

// set needs s.mu.
func (s *skips) set(disk kv.Store, group byte, digest uint64) {
	var b kv.Batch
	b.Set(tableKey(tableSkipped, []byte{group}), kv.Uint(digest))
	disk.Write(&b)
	s.keys[group], s.checked = digest, nil
}

// keysOf is the digest of a group's keys, listed and former, or zero if it has none.
func keysOf(d *directory.Directory, group byte) (digest uint64) {
	for _, log := range d.Known().All() {
		if log.ID()[0] == group {
			config := log.Config()
			text := fmt.Appendf(nil, "%q %q %q", config.Origin, config.Key, config.Keys)
			// A key that is listed again may stand where it stood as a former one.
			if listed, ok := d.Logs().ByID(log.ID()); !ok {
				text = append(text, " unlisted"...)
			} else if count := len(listed.Config().Keys); count < len(config.Keys) {
				text = fmt.Append(text, count)
			}
			sum := sha256.Sum256(text)
			digest ^= binary.BigEndian.Uint64(sum[:]) &^ severalKeys
		}
	}
	return digest
}

// Skipped notes that the Sink could not verify an entry under a directory. When a later one lists
// its log, or other keys for that, the node catches up again.
func (f *Feed) Skipped(d *directory.Directory, key Key) {
	s, group, digest := &f.skips, key[1], keysOf(d, key[1])
	s.mu.Lock()
	defer s.mu.Unlock()
	if last, noted := s.keys[group]; !noted {
		s.set(f.disk, group, digest)
	} else if last != digest && last != severalKeys {
		s.set(f.disk, group, severalKeys)
	}
}

// Lags reports whether the node may lack entries that it once skipped, and could verify now.
func (f *Feed) Lags() bool { return len(f.laggingGroups()) > 0 }

// hasTaken is false for a head that may have been stored under a former key: the Sink has yet to judge it.
func (f *Feed) hasTaken(key Key) bool {
	if f.options.Unverified != nil && f.options.Unverified(key) {
		return false
	}
	return f.lists(key) && (key[0] != kindHead || !slices.Contains(f.laggingGroups(), key[1]))
}

func (f *Feed) laggingGroups() []byte {
	s, d := &f.skips, f.env.Directory.Get()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.checked != d {
		s.checked, s.lagging = d, nil
		for group, then := range s.keys {
			if now := keysOf(d, group); now != 0 && now != then {
				s.lagging = append(s.lagging, group)
			}
		}
	}
	return s.lagging
}

// retake catches up as if the disk were empty.
func (f *Feed) retake(ctx context.Context) {
	d := f.env.Directory.Get()
	// A snapshot that began under the last directory must not count.
	if f.snapshotTurn.Acquire(ctx, 1) != nil {
		return
	}
	f.mu.Lock()
	f.scanned = false
	f.mu.Unlock()
	f.ready.beginAgain()
	f.snapshotTurn.Release(1)
	unchanged := func() bool { return f.env.Directory.Get() == d }
	if !f.inquire(ctx, unchanged) || !unchanged() {
		return
	}
	f.skips.mu.Lock()
	defer f.skips.mu.Unlock()
	for group := range maps.Clone(f.skips.keys) {
		f.skips.set(f.disk, group, keysOf(d, group))
	}
}
