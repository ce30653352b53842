package kv

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// format is the version of everything in the store. Its mark keeps out earlier
// releases, which would overlook or misread records.
const format = "6"

// readableFormats open as they are: each package reads the records that it wrote in them.
var readableFormats = []string{"2", "3", "4", "5", format}

const damageMarker = "DAMAGED"

var (
	errNoManifest = errors.New("the store has tables, but no list of them")
	errNoSettings = errors.New("the store's options are damaged, or its format marker is lost")
	errFormat     = errors.New("run the release that wrote it, or move the folder away, and the node fills a new one from its peers")
)

// Option changes how a Disk is opened.
type Option func(*pebble.Options)

// WithFS puts the store on another file system than the operating system's, unless fs is nil.
func WithFS(fs vfs.FS) Option { return func(o *pebble.Options) { o.FS = cmp.Or(fs, o.FS) } }

// WithPassingWrites suits a store in which most writes are deleted within seconds, as a
// relay's parcels are. It merges files less often, which makes look-ups a third slower.
func WithPassingWrites(on bool) Option {
	return func(o *pebble.Options) {
		if on {
			o.L0CompactionThreshold *= 2
		}
	}
}

// WithLargeCache suits a store of gigabytes that is read at random, as an auditor's is: the
// files' indexes and filters alone are more than the usual cache. Each merge rewrites much of such a store, so it also makes those rarer.
func WithLargeCache(on bool) Option {
	return func(o *pebble.Options) {
		if on {
			o.CacheSize = largeCache
			o.MemTableSize *= 2
			o.L0CompactionThreshold *= 2
		}
	}
}

// OpenDisk opens or creates the store in dir. A damaged store is moved to
// dir.damaged and replaced by an empty one, which the node fills from its peers.
func OpenDisk(dir string, log *slog.Logger, options ...Option) (*Disk, error) {
	ctx, stop := context.WithCancel(context.Background())
	d := &Disk{dir: dir, log: log, stopWatchdog: stop}
	go func() { d.check(d.watchdog.run(ctx)) }()
	if err := d.openOrReplace(options); err != nil {
		stop()
		return nil, err
	}
	d.markFormat()
	d.reel = openReel(d)
	return d, nil
}

func (d *Disk) openOrReplace(options []Option) error {
	dir, log := d.dir, d.log
	if _, err := os.Stat(filepath.Join(dir, damageMarker)); err != nil {
		if err = d.open(options); err == nil {
			return nil
		}
		if errors.Is(err, errFormat) {
			return err
		}
		if !isDamage(err) {
			return fmt.Errorf("the store in %s does not open, and is left as it is: %w\n"+
				"Mend the cause and start again. If that cannot be done, move the folder away, and the node fills a new one from its peers", dir, err)
		}
		log.Error("the store does not open", "dir", dir, "err", err)
	}
	aside := filepath.Clean(dir) + ".damaged"
	log.Error("the store is damaged; starting on an empty one", "moved_to", aside)
	if err := errors.Join(os.RemoveAll(aside), os.Rename(dir, aside)); err != nil {
		return fmt.Errorf("moving the damaged store aside: %w", err)
	}
	if err := d.open(options); err != nil {
		return fmt.Errorf("creating the store in %s: %w", dir, err)
	}
	return nil
}

// isDamage reports whether err shows that the store's files are bad. Any other error
// leaves the store alone: it may be a full disk, a second process, or a later release's store.
func isDamage(err error) bool {
	if errno, ok := errors.AsType[syscall.Errno](err); ok && errno != syscall.ENOENT {
		return false
	}
	if lost, ok := errors.AsType[*os.PathError](err); ok && errors.Is(lost, os.ErrNotExist) {
		name := filepath.Base(lost.Path)
		return strings.HasPrefix(name, "MANIFEST-") || strings.HasSuffix(name, ".sst")
	}
	// Pebble has no error values for a table that is missing or cut short.
	return pebble.IsCorruptionError(err) || errors.Is(err, errNoManifest) || errors.Is(err, errNoSettings) || errors.Is(err, errGap) ||
		strings.Contains(err.Error(), "unknown to the objstorage provider") || strings.Contains(err.Error(), "object size mismatch")
}

// checkSettings looks for damage to the two files that have no checksum.
func checkSettings(dir string) error {
	files, _ := os.ReadDir(dir) // What cannot be read shows no damage.
	var needsMarker, hasMarker bool
	for _, file := range files {
		hasMarker = hasMarker || strings.HasPrefix(file.Name(), "marker.format-version.")
		needsMarker = needsMarker || strings.HasPrefix(file.Name(), "MANIFEST-")
		if !strings.HasPrefix(file.Name(), "OPTIONS-") {
			continue
		}
		needsMarker = true
		if text, err := os.ReadFile(filepath.Join(dir, file.Name())); err == nil && !areWholeOptions(dir, text) {
			return errNoSettings
		}
	}
	if needsMarker && !hasMarker { // A store that was ever used has one.
		return errNoSettings
	}
	return nil
}

func areWholeOptions(dir string, text []byte) bool {
	return bytes.HasSuffix(text, []byte("\n")) && pebble.DefaultOptions().CheckCompatibility(dir, string(text)) == nil
}

func markDamaged(dir string, log *slog.Logger) {
	if err := os.WriteFile(filepath.Join(dir, damageMarker), nil, 0o600); err != nil {
		log.Error("cannot mark the store as damaged; delete it by hand", "dir", dir, "err", err)
	}
}

func (d *Disk) open(options []Option) (err error) {
	o := &pebble.Options{
		// Not FormatNewest: a newer library would then change stores unasked.
		FormatMajorVersion: pebble.FormatValueSeparation,
		FS:                 vfs.Default,
		MemTableSize:       memtableSize,
		// Each merge rewrites most of the level below, so they are rarer than by default. See journal/store-tuning.md.
		L0CompactionThreshold: 8,
		L0StopWritesThreshold: 48,
		Logger:                pebbleLog{d},
		EventListener: &pebble.EventListener{
			// Pebble would retry a flush to a full disk without pause.
			BackgroundError: func(err error) {
				if isDamage(err) {
					markDamaged(d.dir, d.log)
				}
				d.check(err)
			},
			WALCreated: func(pebble.WALCreateInfo) { d.chain.due.Store(true) },
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				markDamaged(d.dir, d.log)
				d.check(info.Details)
			},
		},
	}
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	for _, option := range options {
		option(o)
	}
	d.cacheBound = cmp.Or(int(o.CacheSize), maxCache)
	// Two memtables are charged to the cache: the one in use, and a spare.
	d.cache, d.releaseCache = pebble.NewCache(int64(d.cacheBound)+2*int64(o.MemTableSize)), func() {}
	defer d.cache.Unref()
	o.Cache = d.cache
	// Pebble would take such a store for a new one, and delete the tables.
	if tables, _ := o.FS.List(d.dir); slices.ContainsFunc(tables, func(name string) bool { return strings.HasSuffix(name, ".sst") }) {
		if found, err := pebble.Peek(d.dir, o.FS); err == nil && !found.Exists {
			return errNoManifest
		}
	}
	o.FS = failStopFS{o.FS, d}
	d.fs = o.FS
	if err := d.peekAtFormat(*o); err != nil {
		return err
	}
	// The usual scheduler wakes ten times a second, to see whether the limit on compactions has grown. Ours is fixed.
	o.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	if d.db, err = pebble.Open(d.dir, o); err != nil {
		return errors.Join(err, checkSettings(d.dir))
	}
	if found, marked := d.Get(Key(SpaceFormat)); marked {
		err = d.checkFormat(found) // The peek may have failed.
	}
	if err := cmp.Or(err, d.checkChain()); err != nil {
		return errors.Join(err, d.db.Close())
	}
	d.opened.Store(true)
	d.link()
	if _, older := d.Get(Key(SpaceFormat)); older && d.chain.last == 1 {
		// Its records are older than any link. Opening it again moves the first link from
		// its log into a table after theirs, so that it is lost if they are.
		d.opened.Store(false)
		if err := d.db.Close(); err != nil {
			return err
		}
		return d.open(options)
	}
	return nil
}

// peekAtFormat refuses a store of another format before anything changes it, or judges it damaged
// by this format's rules. Any other trouble is left to the opening that follows.
func (d *Disk) peekAtFormat(o pebble.Options) error {
	o.ReadOnly, o.EventListener = true, &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}
	db, err := pebble.Open(d.dir, &o)
	if err != nil {
		return nil
	}
	defer db.Close()
	found, value, err := db.Get(Key(SpaceFormat))
	if err != nil {
		return nil
	}
	defer value.Close()
	return d.checkFormat(found)
}

func (d *Disk) checkFormat(found []byte) error {
	if slices.Contains(readableFormats, string(found)) {
		return nil
	}
	return fmt.Errorf("the store in %s has format %q, and this release reads formats %s to %s: %w", d.dir, found, readableFormats[0], format, errFormat)
}

func (d *Disk) markFormat() {
	if found, _ := d.Get(Key(SpaceFormat)); string(found) != format {
		var b Batch
		b.Set(Key(SpaceFormat), []byte(format))
		d.WriteSync(&b)
	}
}

type pebbleLog struct{ disk *Disk }

func (pebbleLog) Infof(string, ...any) {}

func (l pebbleLog) Errorf(format string, args ...any) {
	l.disk.log.Error("store", "err", fmt.Sprintf(format, args...))
}

func (l pebbleLog) Fatalf(format string, args ...any) { l.disk.check(fmt.Errorf(format, args...)) }
