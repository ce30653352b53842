package mirror

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/recent"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

func long() bool { return os.Getenv("TREEPOLLEN_LONG") == "1" }

func skipUnlessLong(t *testing.T) {
	t.Helper()
	if !long() {
		t.Skip("set TREEPOLLEN_LONG=1")
	}
}

func TestWhatShowsSurvivesAPowerCut(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 1e6, Rate: 200}, func(_ *testing.T, w *world) {
		r := rand.New(rand.NewPCG(1, 2))
		auditor := w.start("auditor-0")
		for range 40 {
			// Cut the power around the moment at which a poll is synced.
			time.Sleep(time.Until(time.Now().Truncate(poll).Add(poll + time.Duration(r.Int64N(int64(2*maxLinger))))))
			shown := auditor.size()
			w.log.Set(simlog.Dark)
			auditor = w.start("auditor-0")
			if auditor.size() < shown {
				w.t.Fatalf("the tip went back from %d to %d", shown, auditor.size())
			}
			w.log.Set()
		}
		auditor.wantDense(1e6, auditor.size())
	})
}

func records(disk kv.Store) (keys, values [][]byte) {
	disk.Scan([]byte{kv.SpaceMirror}, []byte{kv.SpaceMirror + 1}, func(key, value []byte) bool {
		if len(value) > 0 {
			keys, values = append(keys, slices.Clone(key)), append(values, slices.Clone(value))
		}
		return true
	})
	return keys, values
}

func TestDamageNeverGivesAWrongRoot(t *testing.T) {
	const start, end = 65000, 67001
	inWorld(t, logURL, simlog.Config{Size: start}, func(_ *testing.T, w *world) {
		w.start("auditor-0")
		w.start("auditor-1")
		w.log.Grow(end - start)
		wait(poll)
		w.Crash("auditor-0")
		backup := w.Disk("auditor-0")
		keys, values := records(backup)
		r := rand.New(rand.NewPCG(3, 4))
		for round := range 3 * len(keys) {
			i, disk := round/3, backup.CrashImage()
			var damage kv.Batch
			switch value := slices.Clone(values[i]); round % 3 {
			case 0:
				value[r.IntN(len(value))] ^= 1 << r.IntN(8)
				damage.Set(keys[i], value)
			case 1:
				damage.Set(keys[i], value[:r.IntN(len(value))])
			case 2:
				damage.Set(keys[i], values[(i+1)%len(keys)])
			}
			disk.WriteSync(&damage)
			w.SetDisk("auditor-0", disk)
			auditor := w.start("auditor-0")
			for size := int64(start); size <= end; size += 101 {
				if auditor.knows(size) {
					auditor.wantProvable(size)
				}
			}
			wait(time.Minute)
			auditor.wantDense(start, end)
		}
	})
}

func TestDamageUnderAnOutlineGivesNoWrongRoot(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 1000}, func(t *testing.T, w *world) {
		w.start("auditor-0")
		relay := w.start("relay-0")
		w.log.Grow(10000)
		wait(2 * poll)
		data, _ := relay.shelf.tile(place{0, 5})
		data[100] ^= 1
		var damage kv.Batch
		damage.Set(relay.shelf.tileKey(place{0, 5}), data)
		relay.env.Store.Write(&damage)
		if relay.knows(5*tileWidth + 9) {
			t.Error("damaged hashes were used")
		}
		w.log.Grow(1)
		wait(time.Minute)
		relay.wantProvable(5*tileWidth + 9)
	})
}

func TestRelayStorageIsFlat(t *testing.T) {
	skipUnlessLong(t)
	const window, spacing = 6 * time.Hour, 120
	inWorld(t, logURL, simlog.Config{Size: 1e9, Rate: 2}, func(t *testing.T, w *world) {
		w.Amend(func(spec *directory.Spec) { spec.Timing.Poll, spec.Timing.Window = time.Minute, window })
		w.start("auditor-0")
		relay := w.start("relay-0")
		var kept, used []int64
		wait(0) // so that no sample races with a poll or a trim
		for range 5 {
			for range window / time.Minute {
				time.Sleep(time.Minute)
				kept = append(kept, w.log.Size()-1)
				if relay.Keep(kept[len(kept)-1]); len(kept) > int(window/time.Minute) {
					relay.Forget(kept[0])
					kept = kept[1:]
				}
			}
			used = append(used, relay.env.Store.Size())
		}
		relay.wantProvable(kept...)
		relay.wantDense(w.log.SizeAt(time.Now().Add(-denseFor)), relay.size())
		if relay.knows(1e9+spacing-1) || used[4] > used[1]*105/100 {
			t.Errorf("forgotten sizes stay: bytes after each window = %v", used)
		}

		w.log.Set(simlog.Frozen)
		wait(2 * denseFor)
		relay.wantProvable(kept...)
		pinned := relay.env.Store.Size()
		for _, size := range kept {
			relay.Forget(size)
		}
		wait(window + 2*denseFor)
		left := relay.env.Store.Size()
		if perSize := (pinned - left) / int64(len(kept)); perSize > 300 || left > 4*tileWidth*32 {
			t.Errorf("a kept size costs %d bytes, and %d are left with nothing kept", perSize, left)
		}
	})
}

func TestAuditorStoresUnder40BytesAnEntry(t *testing.T) {
	skipUnlessLong(t)
	for name, pace := range map[string]struct {
		poll    time.Duration
		perPoll int64
	}{"busy": {poll, 230}, "one entry a poll": {poll, 1}, "one entry an hour": {time.Hour, 1}} {
		inWorld(t, logURL, simlog.Config{Size: 1 << 30}, func(t *testing.T, w *world) {
			const polls = 512
			w.pollEvery(pace.poll)
			auditor := w.start("auditor-0")
			before := auditor.env.Store.Size()
			for wait(0); auditor.size() < 1<<30+polls*pace.perPoll; time.Sleep(pace.poll) {
				w.log.Grow(pace.perPoll)
			}
			auditor.wantDense(1<<30, auditor.size())
			perEntry := float64(auditor.env.Store.Size()-before) / float64(auditor.size()-1<<30)
			if t.Logf("%s: %.1f bytes an entry", name, perEntry); perEntry > 40 {
				t.Fail()
			}
		})
	}
}

func TestRelayDropsAStoredTimelineAndKeepsItsHashes(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 1000, Rate: 100}, func(t *testing.T, w *world) {
		poller := w.start("auditor-0")
		wait(10 * poll)
		w.Crash("auditor-0")
		w.SetDisk("relay-0", w.Disk("auditor-0"))
		relay := w.start("relay-0")
		if relay.wantDense(1000, poller.size()); len(relay.timeline.blockBefore(poller.size())) > 0 {
			t.Error("the timeline is still there")
		}
	})
}

// meter counts what reaches a store.
type meter struct {
	kv.Store
	reads, writes, syncs atomic.Int64
}

func (m *meter) Get(key []byte) ([]byte, bool) { m.reads.Add(1); return m.Store.Get(key) }

func (m *meter) Write(b *kv.Batch)     { m.writes.Add(1); m.Store.Write(b) }
func (m *meter) WriteSync(b *kv.Batch) { m.syncs.Add(1); m.Store.WriteSync(b) }

// stuckDisk holds up reads and writes while it is stuck.
type stuckDisk struct {
	kv.Store
	stuck   atomic.Bool
	release chan struct{}
	waiting atomic.Int64
}

func (d *stuckDisk) pass() {
	if d.stuck.Load() {
		d.waiting.Add(1)
		<-d.release
	}
}

func (d *stuckDisk) Get(key []byte) ([]byte, bool) { d.pass(); return d.Store.Get(key) }
func (d *stuckDisk) Write(b *kv.Batch)             { d.pass(); d.Store.Write(b) }

func TestASlowDiskHoldsUpOnlyThoseWhoNeedIt(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 1e9}, func(t *testing.T, w *world) {
		w.start("auditor-0")
		disk, relay := &stuckDisk{Store: kv.NewMemory(), release: make(chan struct{})}, &member{w: w}
		w.Start("relay-0", func(env host.Env) func(context.Context) {
			env.Store = disk
			set := NewSet(env, Options{Upstream: w.upstream})
			relay.Mirror = set.all()[0]
			return set.Run
		})
		w.log.Grow(20000)
		wait(5 * poll)
		disk.stuck.Store(true)
		go relay.RootAt(1e9 + 1001)
		go relay.Keep(1e9 + 7)
		synctest.Wait()
		relay.wantProvable(1e9 + 19000)
		if _, ok := relay.ProveVia(w.bridge(w.log.Branch, 12345, 1e9+19000), relay.size()); !ok || relay.knows(12345) || disk.waiting.Load() != 2 {
			t.Errorf("a proof: %v; %d wait for the disk", ok, disk.waiting.Load())
		}
		close(disk.release)
	})
}

// A question that read a tile before a write must not put the old one back in memory.
func TestConcurrentQuestionsLoseNoHashes(t *testing.T) {
	inWorld(t, logURL, simlog.Config{API: simlog.RFC6962, Size: 1e6, Rate: 1}, func(t *testing.T, w *world) {
		auditor := w.start("auditor-0")
		wait(poll)
		var group sync.WaitGroup
		for i := range int64(8) {
			group.Go(func() {
				for size := 1000 + i; size < 1800; size += 8 {
					auditor.set.cache.mu.Lock()
					auditor.set.cache.tiles = recent.Map[cacheKey, *tile]{Room: cachedTiles}
					auditor.set.cache.mu.Unlock()
					if auditor.knows(size - 8); !auditor.Graft(w.bridge(w.log.Branch, size, 1e6)) {
						t.Errorf("size %d was not grafted", size)
					}
				}
			})
		}
		group.Wait()
		for size := int64(1000); size < 1800; size++ {
			auditor.wantProvable(size)
		}
	})
}

func TestLogsShareOneSyncAndIdleLogsWriteNothing(t *testing.T) {
	inWorld(t, logURL, simlog.Config{}, func(t *testing.T, w *world) {
		hosts := w.manyLogs(14, func(int) simlog.Config { return simlog.Config{Size: 1e6, Rate: 20, Timestamped: true} })
		disk := &meter{Store: kv.NewMemory()}
		w.Start("auditor-0", func(env host.Env) func(context.Context) {
			env.Store = disk
			return NewSet(env, Options{Auditor: true}).Run
		})
		wait(0)
		disk.syncs.Store(0)
		wait(10 * poll)
		if n := disk.syncs.Load(); n != 10 {
			t.Errorf("10 polls of 14 logs took %d syncs", n)
		}
		for _, log := range hosts {
			log.Set(simlog.Frozen, simlog.ResignTimestamp)
		}
		wait(poll)
		before := disk.writes.Load() + disk.syncs.Load()
		wait(10 * time.Minute)
		if n := disk.writes.Load() + disk.syncs.Load() - before; n > 0 {
			t.Errorf("frozen logs caused %d writes and syncs", n)
		}
	})
}

func TestAnOldLinkDoesNotWaitForTheSyncOfAPoll(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 1e6, Rate: 20}, func(t *testing.T, w *world) {
		disk, n := &meter{Store: kv.NewMemory()}, &member{w: w}
		w.Logs = w.log.Transport("auditor-0")
		w.Start("auditor-0", func(env host.Env) func(context.Context) {
			env.Store = disk
			set := NewSet(env, Options{Auditor: true})
			n.Mirror = set.Of(env.Directory.Get().Logs().All()[0].ID())
			return set.Run
		})
		// The second poll has moved the tip, and lingers before its sync.
		time.Sleep(poll + maxLinger/2)
		shown, before := n.size(), disk.syncs.Load()
		if !n.Learn(w.link(w.log.Branch, 1234, shown)) || !n.knows(1234) || disk.syncs.Load() != before {
			t.Errorf("a link to the tip that shows: %d syncs, known = %v", disk.syncs.Load()-before, n.knows(1234))
		}
		if !n.Learn(w.link(w.log.Branch, 1234, shown+1)) || n.size() <= shown || disk.syncs.Load() == before {
			t.Error("a link past the tip that shows must make the new tip durable, and show it")
		}
	})
}

// manyLogs replaces the world's log by n others.
func (w *world) manyLogs(n int, configure func(i int) simlog.Config) simlog.Hosts {
	hosts := simlog.Hosts{}
	w.Amend(func(spec *directory.Spec) {
		spec.Logs = nil
		for i := range n {
			config := configure(i)
			config.Origin = fmt.Sprintf("log%d.test", i)
			log := simlog.New(config)
			hosts[config.Origin] = log
			spec.Logs = append(spec.Logs, head.LogConfig{Origin: config.Origin, Key: log.Key(), URL: "http://" + config.Origin})
		}
	})
	w.server = hosts.Transport("node")
	w.Logs = w.server
	return hosts
}

func FuzzTile(f *testing.F) {
	f.Add(append([]byte{0}, make([]byte, 32)...))
	f.Add(append([]byte{7<<runBits | 1}, make([]byte, 64)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded := decodeTile(data)
		if decoded == nil {
			return
		}
		again := decodeTile(decoded.encode())
		if again == nil || !maps.Equal(knownNodes(again), knownNodes(decoded)) {
			t.Fatal("the tile changes when it is stored")
		}
		if pruned := decodeTile(decoded.encodePruned(&cuts{77: true})); pruned == nil || knownNodes(pruned)[rootNode] != knownNodes(decoded)[rootNode] {
			t.Fatal("pruning changes the root")
		}
	})
}

func FuzzMarks(f *testing.F) {
	f.Add(encodeMarks([]mark{{1e9, 17e11}, {1e9 + 5, 17e11 - 3}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if marks := decodeMarks(data); !slices.Equal(marks, decodeMarks(encodeMarks(marks))) {
			t.Fatal("the marks change when they are stored")
		}
	})
}

// FuzzRecords overwrites part of one record of a real store, and restarts on it.
func FuzzRecords(f *testing.F) {
	w := newWorld(f, "", simlog.Config{})
	boot := func() (m *Mirror) {
		w.Start("auditor-0", func(env host.Env) func(context.Context) {
			m = NewSet(env, Options{Auditor: true}).Of(env.Directory.Get().Logs().All()[0].ID())
			return nil
		})
		return m
	}
	boot().Learn(w.link(w.log.Branch, 333, 70001))
	next, backup := w.link(w.log.Branch, 70001, 70500), w.Disk("auditor-0").CrashImage()
	keys, values := records(backup)
	for i := range keys {
		f.Add(uint(i), uint(len(values[i])-9), []byte{0xff})
	}
	f.Fuzz(func(t *testing.T, record, offset uint, junk []byte) {
		i := record % uint(len(keys))
		value := bytes.Clone(values[i])
		copy(value[offset%uint(len(value)):], junk)
		var damage kv.Batch
		damage.Set(keys[i], value)
		disk := backup.CrashImage()
		disk.WriteSync(&damage)
		w.SetDisk("auditor-0", disk)
		m := boot()
		m.Learn(next)
		for _, size := range []int64{256, 333, 65536, 70001, 70500} {
			m.Seen(size)
			if root, ok := m.RootAt(size); ok && root != w.log.Root(size) {
				t.Fatalf("wrong root at %d", size)
			}
		}
	})
}

func knownNodes(t *tile) map[node]head.Hash {
	nodes := map[node]head.Hash{}
	for n := rootNode; n < 2*tileWidth; n++ {
		if hash, known := t.get(n); known {
			nodes[n] = hash
		}
	}
	return nodes
}
