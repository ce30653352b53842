package kv

import (
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// chainLength is how many of the newest links are kept.
const chainLength = 64

var (
	linkPrefix = Key(SpaceFormat, []byte("link"))
	errGap     = errors.New("the store has newer records, but has lost older ones")
)

// chain shows a gap in the store's past. Pebble takes a damaged manifest for one that a crash cut
// short: it drops the tables named after the damage, and replays its newest log on the rest. A node
// can catch up from an old store, but not from one whose cursors are newer than its records.
// So each of Pebble's logs gets one numbered link, and the numbers must run without a gap.
type chain struct {
	// due is set when Pebble begins a log.
	due  atomic.Bool
	mu   sync.Mutex
	last uint64
}

func linkKey(n uint64) []byte { return Key(SpaceFormat, linkPrefix[1:], Uint(n)) }

func (d *Disk) checkChain() error {
	var first, count uint64
	d.chain.last = 0
	d.Scan(linkPrefix, End(linkPrefix), func(key, _ []byte) bool {
		if d.chain.last = binary.BigEndian.Uint64(key[len(linkPrefix):]); count == 0 {
			first = d.chain.last
		}
		count++
		return true
	})
	if count > 0 && (count != min(d.chain.last, chainLength) || first+count-1 != d.chain.last) {
		return errGap
	}
	return nil
}

// link adds a link if one is due.
func (d *Disk) link() {
	c := &d.chain
	if !c.due.Load() {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.due.Swap(false) {
		return
	}
	c.last++
	batch := d.db.NewBatch()
	d.check(batch.Set(linkKey(c.last), nil, nil))
	if c.last > chainLength {
		d.check(batch.Delete(linkKey(c.last-chainLength), nil))
	}
	d.check(batch.Commit(pebble.NoSync))
	d.check(batch.Close())
}
