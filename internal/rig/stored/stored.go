// Package stored gives auditors the heads that they would have after a window of a busy log.
//
// It writes one store, with the product's own code for records and marks. A table never changes,
// so every auditor and every later run starts on links to the same files.
package stored

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/auditor/budget"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/home"
	"keelstone.example/treepollen/internal/shared/mirror"
)

// headsAtOnce go into one write.
const headsAtOnce = 1024

// Config asks for so many heads of a log. They were signed and came evenly, over a time that ends at the log's epoch.
type Config struct {
	Folder    string
	Directory *directory.Directory
	Log       *simlog.Log
	Heads     int
	Over      time.Duration
}

// Fill writes the store, unless the folder has it.
func Fill(c Config) error {
	if _, err := os.Stat(c.Folder); err == nil {
		return nil
	}
	unfinished := c.Folder + ".unfinished"
	if err := os.RemoveAll(unfinished); err != nil {
		return err
	}
	f := newFiller(c)
	// Each pass has a tenth of the heads of the last, in the order of their keys. That takes few
	// merges, and still leaves each of the store's levels spread over all keys, as the order of arrival does.
	for first, options := 0, inBulk; first < c.Heads; options = kv.WithLargeCache(true) {
		end := c.Heads - (c.Heads-first)/10
		if err := f.withDisk(unfinished, options, func() { f.writeHeads(first, end) }); err != nil {
			return err
		}
		first = end
	}
	if err := f.withDisk(unfinished, kv.WithLargeCache(true), f.writeNotes); err != nil {
		return err
	}
	return os.Rename(unfinished, c.Folder)
}

// Into writes the heads into a store that no node has open.
func Into(store kv.Store, c Config) {
	f := newFiller(c)
	f.disk = store
	f.writeHeads(0, c.Heads)
	f.writeNotes()
}

// inBulk makes tables as large as those that merges leave in the lowest level.
var inBulk kv.Option = func(o *pebble.Options) {
	o.MemTableSize = 128 << 20
	for level := range o.TargetFileSizes {
		o.TargetFileSizes[level] = 32 << 20
	}
}

// withDisk waits for the merges that a write leaves, which each auditor would otherwise make.
func (f *filler) withDisk(folder string, options kv.Option, write func()) error {
	var merges atomic.Int64
	disk, err := kv.OpenDisk(folder, slog.New(slog.DiscardHandler), options, func(o *pebble.Options) {
		o.CompactionConcurrencyRange = func() (int, int) { return runtime.GOMAXPROCS(0), runtime.GOMAXPROCS(0) }
		o.EventListener.CompactionBegin = func(pebble.CompactionInfo) { merges.Add(1) }
		o.EventListener.CompactionEnd = func(pebble.CompactionInfo) { merges.Add(-1) }
	})
	if err != nil {
		return err
	}
	f.disk = disk
	write()
	const pause, calmPauses = 10 * time.Millisecond, 20
	for calm := 0; calm < calmPauses; time.Sleep(pause) {
		if calm++; merges.Load() > 0 {
			calm = 0
		}
	}
	return disk.Close()
}

type filler struct {
	Config
	disk kv.Store
	logs *head.Logs
	log  head.LogID
	tip  head.Tree
	keys []feed.Key
}

func newFiller(c Config) *filler {
	ownSignature := func(ed25519.PublicKey) func(message, signature []byte) bool {
		return func(_, _ []byte) bool { return true }
	}
	f := &filler{Config: c, logs: c.Directory.Logs().WithVerifier(ownSignature), keys: make([]feed.Key, c.Heads)}
	f.log, f.tip = must.Get(f.logs.Open(c.Log.Head().Note)).LogID(), c.Log.Tree(c.Log.SizeAt(c.Log.Config().Epoch))
	return f
}

// writeNotes adds what an auditor notes as it runs. Each is level with the others' marks.
func (f *filler) writeNotes() {
	cursors := map[string]budget.Cursor{}
	for _, auditor := range f.Directory.Auditors() {
		cursors[auditor.Name] = budget.Cursor{Edition: f.Directory.Serial(), Level: f.Log.Config().Epoch.Unix()}
	}
	var b kv.Batch
	f.putSummaries(&b)
	budget.PutCursors(&b, cursors)
	home.PutKeys(&b, f.Directory)
	f.disk.WriteSync(&b)
}

func (f *filler) timeOf(serial int) time.Time {
	return f.Log.Config().Epoch.Add(-f.Over / time.Duration(f.Heads) * time.Duration(f.Heads-serial))
}

func (f *filler) sizeOf(serial int) int64 { return max(f.Log.SizeAt(f.timeOf(serial)), 1) }

func (f *filler) writeHeads(first, end int) {
	type placed struct {
		spot   home.Spot
		serial int
	}
	heads := make([]placed, 0, end-first)
	for serial := first; serial < end; serial++ {
		heads = append(heads, placed{home.SpotOf(f.log, f.sizeOf(serial)), serial})
	}
	slices.SortFunc(heads, func(a, b placed) int { return cmp.Or(cmp.Compare(a.spot, b.spot), a.serial-b.serial) })
	f.writeInOrder(len(heads), func(b *kv.Batch, i int) { f.putHead(b, heads[i].serial) })
	f.writeInOrder(len(heads), func(b *kv.Batch, i int) { f.putMarks(b, first+i) })
}

// writeInOrder makes the batches on all cores.
func (f *filler) writeInOrder(count int, put func(b *kv.Batch, i int)) {
	coming := make(chan chan *kv.Batch, 2*runtime.GOMAXPROCS(0))
	go func() {
		defer close(coming)
		for first := 0; first < count; first += headsAtOnce {
			made := make(chan *kv.Batch, 1)
			coming <- made
			go func() {
				var b kv.Batch
				for i := first; i < min(first+headsAtOnce, count); i++ {
					put(&b, i)
				}
				made <- &b
			}()
		}
	}()
	for made := range coming {
		f.disk.Write(<-made)
	}
}

func (f *filler) putHead(b *kv.Batch, serial int) {
	size, at := f.sizeOf(serial), f.timeOf(serial)
	h := must.Get(f.logs.Open(f.Log.SignAt(size, at).Note))
	f.keys[serial] = entry.HeadKey(h)
	home.Put(b, home.Judged{Head: h, Bridge: &mirror.Bridge{From: h.Tree(), To: f.tip, Proof: f.Log.Proof(size, f.tip.N)}}, at)
}

// putMarks counts a head for its hour, by the log's word and by the polls.
func (f *filler) putMarks(b *kv.Batch, serial int) {
	came := f.timeOf(serial).Unix()
	for _, period := range periodsOf(came) {
		budget.Mark{Period: period, Key: f.keys[serial], Came: came}.Put(b, came)
	}
}

func periodsOf(came int64) [2]budget.Period {
	return [2]budget.Period{{First: came / 3600, Span: 1}, {Signed: true, First: came / 3600, Span: 1}}
}

func (f *filler) putSummaries(b *kv.Batch) {
	var s budget.Summary
	for serial := range f.Heads {
		s.LastStored = f.timeOf(serial).Unix()
		s.FirstCame, s.Count = cmp.Or(s.FirstCame, s.LastStored), s.Count+1
		if serial == f.Heads-1 || periodsOf(f.timeOf(serial+1).Unix()) != periodsOf(s.LastStored) {
			for _, period := range periodsOf(s.LastStored) {
				s.Put(b, f.log, period)
			}
			s = budget.Summary{}
		}
	}
}

// Give makes a store with links to the tables in a folder, or with copies if the file system allows no links.
func Give(folder, store string) error {
	files, err := os.ReadDir(folder)
	if err := errors.Join(err, os.MkdirAll(store, 0o700)); err != nil {
		return err
	}
	for _, file := range files {
		from, to := filepath.Join(folder, file.Name()), filepath.Join(store, file.Name())
		if filepath.Ext(from) == ".sst" && os.Link(from, to) == nil {
			continue
		}
		data, err := os.ReadFile(from)
		if err := errors.Join(err, os.WriteFile(to, data, 0o600)); err != nil {
			return err
		}
	}
	return nil
}
