package mirror

import (
	"bytes"
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
)

const (
	// denseFor is how long a relay keeps a finished tile whole.
	denseFor = time.Hour
	// trimEvery is also the unit of due times, so that the many reasons to trim
	// one tile make one record.
	trimEvery = 5 * time.Minute
	// trimmedPeriods is how many of those a full relay trims at a time, to gain on the logs.
	trimmedPeriods = 2
	// A relay asks its auditors for the newest maxWanted sizes that it lacks, each for wantedFor.
	maxWanted = 16
	wantedFor = 10 * time.Minute
)

// Keep makes a relay keep size provable after its tiles are trimmed. It must be
// the size of a public head, because a relay that lacks it asks its auditors. Pins
// are not counted: one Forget undoes any number of Keeps. An auditor keeps
// everything anyway.
func (m *Mirror) Keep(size int64) {
	m.setPin(size, true)
}

// Forget undoes Keep. The hashes go an hour later.
func (m *Mirror) Forget(size int64) {
	m.setPin(size, false)
}

func (m *Mirror) setPin(size int64, pinned bool) {
	if m.set.options.Auditor || size <= 0 {
		return
	}
	at, slot := dividing(size)
	key := m.shelf.key(kindPin, at.bytes())

	m.mu.Lock()
	defer m.mu.Unlock()
	m.want(size, pinned)
	slots, _ := m.shelf.store.Get(key)
	i := bytes.IndexByte(slots, slot)
	var batch kv.Batch
	switch {
	case pinned == (i >= 0):
		return
	case pinned:
		batch.Set(key, append(slots, slot))
	case len(slots) == 1:
		batch.Delete(key)
	default:
		batch.Set(key, slices.Delete(slots, i, i+1))
	}
	if !pinned {
		m.trimLater(&batch, at)
	}
	m.shelf.store.Write(&batch)
}

// want notes a size to ask for. Those that the mirror has are weeded out before that.
func (m *Mirror) want(size int64, wanted bool) {
	if !wanted {
		delete(m.wanted, size)
		return
	}
	if m.wanted[size] = time.Now(); len(m.wanted) > maxWanted {
		delete(m.wanted, slices.Min(slices.Collect(maps.Keys(m.wanted))))
	}
}

// warm fills a relay's memory as if it had just written its tiles.
func (m *Mirror) warm() {
	if m.set.options.Auditor {
		return
	}
	b := m.branch
	for level := levels - 1; level >= 0; level-- {
		for back := range int64(newestTiles) {
			b.recall(place{level, b.edgeOf(level).index - 1 - back})
		}
	}
	queue := m.shelf.key(kindDue)
	m.shelf.store.Scan(queue, kv.End(queue), func(key, _ []byte) bool {
		b.recall(placeEnding(key))
		return true
	})
}

// trimLater queues a relay's tile to be cut down to what is pinned by then.
func (m *Mirror) trimLater(batch *kv.Batch, at place) {
	if !m.set.options.Auditor {
		batch.Set(m.dueKey(clock.Now().Add(denseFor+trimEvery), at.bytes()), nil)
	}
}

func (m *Mirror) dueKey(due time.Time, place []byte) []byte {
	period := max(due.Unix(), 0) / int64(trimEvery.Seconds())
	return m.shelf.key(kindDue, binary.BigEndian.AppendUint32(nil, uint32(period)), place)
}

// roomToFill reports whether a relay wants more than its hour of hashes. It stops well
// short of the budget, past which it would fold heads to make room.
func (s *Set) roomToFill() bool {
	return s.env.FillWithHashes && s.env.Store.Size() < s.env.Budget()/8*7
}

// trim also goes through the mirrors of logs that have left the directory.
func (s *Set) trim(ctx context.Context) {
	for clock.Sleep(ctx, trimEvery) {
		s.mu.RLock()
		mirrors := slices.Collect(maps.Values(s.mirrors))
		s.mu.RUnlock()
		for _, m := range mirrors {
			if ctx.Err() == nil {
				m.trim()
			}
		}
	}
}

// trim cuts down the tiles that are due. A relay that fills its budget takes only the oldest.
func (m *Mirror) trim() {
	if m.set.roomToFill() {
		return
	}
	now := clock.Now()
	var due [levels + 1]map[place]bool
	for level := range due {
		due[level] = map[place]bool{}
	}
	var done kv.Batch
	collect := func(key, _ []byte) bool {
		at := placeEnding(key)
		due[at.level][at] = true
		done.Delete(slices.Clone(key))
		return true
	}
	queue := m.shelf.key(kindDue)
	periods := map[string]bool{}
	m.shelf.store.Scan(queue, m.dueKey(now.Add(trimEvery), nil), func(key, _ []byte) bool {
		periods[string(key[:len(m.dueKey(now, nil))])] = true
		return (!m.set.env.FillWithHashes || len(periods) <= trimmedPeriods) && collect(key, nil)
	})
	// Records from the far future were made while the clock was wrong.
	m.shelf.store.Scan(m.dueKey(now.Add(2*denseFor), nil), kv.End(queue), collect)

	for level := range levels {
		for at := range due[level] {
			if m.prune(at) {
				due[level+1][at.parent()] = true
			}
		}
	}
	if done.Len() > 0 {
		m.shelf.store.Write(&done)
	}
}

// prune cuts one tile down to its pins and to the paths to the tiles below it.
// It reports whether the tile is gone, so that its parent may shrink too.
func (m *Mirror) prune(at place) (gone bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	data, ok := m.shelf.tile(at)
	if !ok {
		return !m.branch.isEdge(at)
	}
	var batch kv.Batch
	var pruned []byte
	if keep := m.neededCuts(at); keep.within(rootNode) {
		pruned = decodeTile(data).encodePruned(keep)
	}
	switch {
	case len(pruned) == 0:
		batch.Delete(m.shelf.tileKey(at))
	case bytes.Equal(pruned, data):
		return false
	default:
		batch.Set(m.shelf.tileKey(at), pruned)
	}
	m.shelf.store.Write(&batch)
	m.branch.catalog.note(at, len(pruned) > 0)
	m.branch.recall(at)
	return len(pruned) == 0
}

func (m *Mirror) neededCuts(at place) *cuts {
	var keep cuts
	pins, _ := m.shelf.store.Get(m.shelf.key(kindPin, at.bytes()))
	for _, slot := range pins {
		keep[slot] = true
	}
	if at.level > 0 {
		m.shelf.scanTiles(at.level-1, at.index*tileWidth, (at.index+1)*tileWidth, func(child int64, _ []byte) bool {
			slot := uint8(child)
			keep[slot], keep[int(slot)+1] = true, true
			return true
		})
	}
	return &keep
}
