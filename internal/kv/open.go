package kv

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// format is the version of everything in the store.
const format = "2"

const damageMarker = "DAMAGED"

// Option changes how a Disk is opened.
type Option func(*pebble.Options)

// WithFS puts the store on another file system than the operating system's, unless fs is nil.
func WithFS(fs vfs.FS) Option { return func(o *pebble.Options) { o.FS = cmp.Or(fs, o.FS) } }

// OpenDisk opens or creates the store in dir. A damaged store is moved to
// dir.damaged and replaced by an empty one, which the node fills from its peers.
func OpenDisk(dir string, log *slog.Logger, options ...Option) (*Disk, error) {
	d := &Disk{dir: dir, log: log}
	if _, err := os.Stat(filepath.Join(dir, damageMarker)); err != nil {
		if err = d.open(options); err == nil {
			return d.checkFormat()
		}
		if !isDamage(err) {
			return nil, fmt.Errorf("opening the store in %s: %w", dir, err)
		}
		log.Error("the store does not open", "dir", dir, "err", err)
	}
	aside := filepath.Clean(dir) + ".damaged"
	log.Error("the store is damaged; starting on an empty one", "moved_to", aside)
	if err := errors.Join(os.RemoveAll(aside), os.Rename(dir, aside)); err != nil {
		return nil, fmt.Errorf("moving the damaged store aside: %w", err)
	}
	if err := d.open(options); err != nil {
		return nil, fmt.Errorf("creating the store in %s: %w", dir, err)
	}
	return d.checkFormat()
}

// isDamage tells bad contents from trouble that the operator can mend, such as
// a full disk, wrong permissions, a second process or a store of a later release.
func isDamage(err error) bool {
	if strings.Contains(err.Error(), "format major version") {
		return false
	}
	errno, fromSystem := errors.AsType[syscall.Errno](err)
	return !fromSystem || errno == syscall.ENOENT
}

func markDamaged(dir string, log *slog.Logger) {
	if err := os.WriteFile(filepath.Join(dir, damageMarker), nil, 0o600); err != nil {
		log.Error("cannot mark the store as damaged; delete it by hand", "dir", dir, "err", err)
	}
}

func (d *Disk) open(options []Option) (err error) {
	// Two memtables are charged to the cache: the one in use, and a spare.
	d.cache, d.releaseCache = pebble.NewCache(maxCache+2*memtableSize), func() {}
	defer d.cache.Unref()
	o := &pebble.Options{
		// Not FormatNewest: a newer library would then change stores unasked.
		FormatMajorVersion: pebble.FormatValueSeparation,
		FS:                 systemFS(),
		Cache:              d.cache,
		MemTableSize:       memtableSize,
		Logger:             pebbleLog{d},
		EventListener: &pebble.EventListener{
			// Pebble would retry a flush to a full disk without pause.
			BackgroundError: func(err error) {
				if isDamage(err) {
					markDamaged(d.dir, d.log)
				}
				d.check(err)
			},
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				markDamaged(d.dir, d.log)
				d.check(info.Details)
			},
		},
	}
	// The usual scheduler wakes ten times a second, in case more compactions may run at once. Here that is always one.
	o.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	for _, option := range options {
		option(o)
	}
	// Pebble has several ways to crash on a full disk, so an open store stops at the first write that finds one.
	var opened atomic.Bool
	o.FS = vfs.OnDiskFull(o.FS, func() {
		if opened.Load() {
			d.check(syscall.ENOSPC)
		}
	})
	d.db, err = pebble.Open(d.dir, o)
	opened.Store(err == nil)
	return err
}

func (d *Disk) checkFormat() (*Disk, error) {
	key := Key(SpaceFormat)
	found, ok := d.Get(key)
	if !ok {
		var b Batch
		b.Set(key, []byte(format))
		d.WriteSync(&b)
	} else if string(found) != format {
		err := fmt.Errorf("the store in %s has format %q, and this release reads format %s", d.dir, found, format)
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

type pebbleLog struct{ disk *Disk }

func (pebbleLog) Infof(string, ...any) {}

func (l pebbleLog) Errorf(format string, args ...any) {
	l.disk.log.Error("store", "err", fmt.Sprintf(format, args...))
}

func (l pebbleLog) Fatalf(format string, args ...any) { l.disk.check(fmt.Errorf(format, args...)) }
