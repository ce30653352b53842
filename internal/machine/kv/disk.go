package kv

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// lastWords is how long a failed store has to say why it stops.
const lastWords = 5 * time.Second

// Disk is the Store of a real node, on Pebble.
type Disk struct {
	db   *pebble.DB
	reel *Reel
	fs   vfs.FS
	dir  string
	log  *slog.Logger

	filters filters
	chain   chain

	opened       atomic.Bool
	watchdog     watchdog
	stopWatchdog func()

	cache        *pebble.Cache
	releaseCache func()
	cacheBound   int
}

// Close flushes and closes the store. Nothing may use it afterwards.
func (d *Disk) Close() error {
	defer d.stopWatchdog()
	d.filters.closing.Store(true)
	d.filters.scans.Wait()
	d.reel.close()
	return d.db.Close()
}

// check ends the process on any error.
func (d *Disk) check(err error) {
	if err == nil {
		return
	}
	// The log may be on the same disk, or go to a full pipe.
	time.AfterFunc(lastWords, func() { os.Exit(1) })
	if pebble.IsCorruptionError(err) {
		markDamaged(d.dir, d.log)
	}
	d.log.Error("the disk failed; stopping", "dir", d.dir, "err", err)
	os.Exit(1)
}

// Get implements Store.
func (d *Disk) Get(key []byte) ([]byte, bool) {
	if d.filters.lacks(key) {
		return nil, false
	}
	value, closer, err := d.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false
	}
	d.check(err)
	value = bytes.Clone(value)
	d.check(closer.Close())
	return value, true
}

// Scan implements Store.
func (d *Disk) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	d.scan(lo, hi, (*pebble.Iterator).First, (*pebble.Iterator).Next, visit)
}

// ScanBack implements Store.
func (d *Disk) ScanBack(lo, hi []byte, visit func(key, value []byte) bool) {
	d.scan(lo, hi, (*pebble.Iterator).Last, (*pebble.Iterator).Prev, visit)
}

func (d *Disk) scan(lo, hi []byte, start, step func(*pebble.Iterator) bool, visit func(key, value []byte) bool) {
	if bytes.Compare(lo, hi) >= 0 {
		return
	}
	it, err := d.db.NewIter(&pebble.IterOptions{LowerBound: lo, UpperBound: hi})
	d.check(err)
	for more := start(it); more; more = step(it) {
		value, err := it.ValueAndErr()
		d.check(err)
		if !visit(it.Key(), value) {
			break
		}
	}
	d.check(it.Close())
}

// Write implements Store.
func (d *Disk) Write(b *Batch) { d.commit(b, pebble.NoSync) }

// WriteSync implements Store.
func (d *Disk) WriteSync(b *Batch) { d.commit(b, pebble.Sync) }

func (d *Disk) commit(b *Batch, durability *pebble.WriteOptions) {
	// Once an unsynced write has failed, Pebble panics with its commit lock held. A caller that
	// recovers, or waits in a defer, would keep the node alive with a store that never answers.
	defer func() {
		if cause := recover(); cause != nil {
			d.check(fmt.Errorf("writing: %v", cause))
		}
	}()
	d.link()
	defer d.link() // This commit may be the one that begins a log.
	d.filters.writing.RLock()
	defer d.filters.writing.RUnlock()
	batch := d.db.NewBatch()
	for _, c := range b.changes {
		switch c.kind {
		case set:
			d.note(c.key)
			d.check(batch.Set(c.key, c.value, nil))
		case remove:
			d.check(batch.Delete(c.key, nil))
		case removeRange:
			d.check(batch.DeleteRange(c.key, c.value, nil))
		}
	}
	if b.Len() == 0 && durability.Sync {
		// Pebble skips an empty batch, sync and all.
		d.check(batch.LogData([]byte{0}, nil))
	}
	d.check(batch.Commit(durability))
	d.check(batch.Close())
}

// Purge rewrites the files that have keys in [lo, hi), so that deleted values leave the disk.
func (d *Disk) Purge(lo, hi []byte) { d.check(d.db.Compact(context.Background(), lo, hi, false)) }

// Size implements Store.
func (d *Disk) Size() int64 {
	m := d.db.Metrics()
	// Pebble counts the write-ahead log in use at the size with which it was opened.
	grown := max(int64(m.WAL.Size)-int64(m.WAL.PhysicalSize), 0)
	return int64(m.DiskSpaceUsage()) + grown + d.reel.size()
}
