package foldbench

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keelstone.example/treepollen/internal/api"
	"keelstone.example/treepollen/internal/auditor"
	"keelstone.example/treepollen/internal/bubble"
	"keelstone.example/treepollen/internal/host"
	"keelstone.example/treepollen/internal/intake"
	"keelstone.example/treepollen/internal/kv"
	"keelstone.example/treepollen/internal/relay"
	"keelstone.example/treepollen/internal/rig/procstat"
	"keelstone.example/treepollen/internal/simlog"
)

// bench is one node under the simulated clock.
type bench struct {
	*world
	t       *testing.T
	env     host.Env
	peers   *standIns
	name    string
	start   time.Time
	samples []sample
	running sync.WaitGroup

	memoryLimit, otherAtStart int64
}

// simulate starts so many days ago that the store is up to date at the end.
func simulate(t *testing.T, name string, daysAgo int, measure func(context.Context, *bench)) {
	needFolder(t)
	start := time.Now().Truncate(step).Add(-time.Duration(daysAgo) * day)
	bubble.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(start))
		ctx, stop := context.WithCancel(t.Context())
		b := &bench{world: newWorld(t), t: t, peers: newStandIns(ctx), name: name, start: start}
		b.slowTimers()
		b.env = b.envOnDisk(t, name, name, true)
		b.env.Net, b.env.Store = b.peers, &quietStore{Store: b.env.Store}
		defer time.Sleep(time.Minute) // The HTTP server's cleaner sleeps through a shutdown.
		defer b.running.Wait()
		defer stop()
		measure(ctx, b)
	})
}

func memoryInUse() float64 {
	process, _ := procstat.Read(os.Getpid())
	return float64(process.Memory) / mib
}

// simulationLeak is what the runtime has lost since the start, in bytes. Under
// synctest it leaks a record for each use of a WaitGroup, which means for each
// write to the store. That is no cost of the node, so it is left out.
func (b *bench) simulationLeak() int64 {
	other := []metrics.Sample{{Name: "/memory/classes/other:bytes"}}
	metrics.Read(other)
	b.otherAtStart = cmp.Or(b.otherAtStart, int64(other[0].Value.Uint64()))
	return int64(other[0].Value.Uint64()) - b.otherAtStart
}

// liveDays samples the node at every step, and logs the worst of each day.
func (b *bench) liveDays(count int, meanwhile func(settled []signed)) {
	var worst sample
	b.live(b.peers, count*stepsPerDay, func(settled []signed) {
		meanwhile(settled)
		leak := b.simulationLeak()
		if b.memoryLimit > 0 {
			debug.SetMemoryLimit(b.memoryLimit + leak)
		}
		s := sample{time.Since(b.start).Hours() / 24, float64(procstat.FolderSize(filepath.Join(*folder, b.name))) / mib, memoryInUse() - float64(leak)/mib}
		b.samples, worst = append(b.samples, s), sample{s.day, max(worst.disk, s.disk), max(worst.memory, s.memory)}
		if len(b.samples)%stepsPerDay == 0 {
			b.t.Logf("day %2.0f: at most %4.0f MiB of disk and %3.0f MiB of memory", worst.day, worst.disk, worst.memory)
			worst = sample{}
		}
	})
}

func (b *bench) bytesIn(space byte) (size int64) {
	b.env.Store.Scan(kv.Key(space), kv.End(kv.Key(space)), func(key, value []byte) bool {
		size += int64(len(key) + len(value))
		return true
	})
	return size
}

func (b *bench) logSpaces() {
	b.t.Logf("before compression: feed %d MiB, mirrors %d MiB, custody %d KiB, judge %d KiB",
		b.bytesIn(kv.SpaceFeed)/mib, b.bytesIn(kv.SpaceMirror)/mib, b.bytesIn(kv.SpaceCustody)>>10, b.bytesIn(kv.SpaceJudge)>>10)
}

func (b *bench) counter(name string) float64 {
	families, err := b.env.Metrics.(prometheus.Gatherer).Gather()
	check(b.t, err)
	for _, family := range families {
		if family.GetName() == name {
			return family.GetMetric()[0].GetCounter().GetValue()
		}
	}
	return 0
}

func (b *bench) logHeads() (public float64) {
	public, folded := b.counter("treepollen_public_heads_total"), b.counter("treepollen_folded_heads_total")
	b.t.Logf("%.0f distinct heads became public, %.0f were folded, %.0f are held", public, folded, public-folded)
	b.logSpaces()
	if streamed := len(b.samples) * len(b.signedBy(time.Now())); public < float64(streamed) {
		b.t.Errorf("the logs signed %d", streamed)
	}
	return public
}

// pollinate hands in every settled head many times. It adds the logs' newest
// heads, which may not be settled yet, and one from up to 90 days ago.
func (b *bench) pollinate(c *clients, settled []signed) {
	if len(settled) == 0 {
		return
	}
	var notes, others [][]byte
	for _, h := range settled {
		notes = append(notes, h.note)
	}
	for _, log := range b.logs {
		others = append(others, log.HeadAt(time.Now().Truncate(step)).Note)
	}
	others = append(others, b.logs[rand.IntN(len(b.logs))].HeadAt(time.Now().Add(-rand.N(90*day))).Note)
	times := int(*handedIn/int64((*days*stepsPerDay-1)*len(notes))) + 1
	handIns := slices.Collect(slices.Chunk(notes, api.MaxHeads/2))
	inParallel(len(handIns), func(i int) { c.handIn(requestOf(handIns[i]), times) })
	c.handIn(requestOf(others), 1)
}

// tag hands in tags from many clients, for a log with the default budget. The
// first few take the log past that budget, and the flood comes once they have.
func (b *bench) tag(c *clients) {
	log := b.logs[2]
	base, made := log.HeadAt(time.Now().Add(-step)), int64(0)
	give := func(count, perClient int64) {
		inParallel(int((count+perClient-1)/perClient), func(i int) {
			var notes [][]byte
			for n := int64(i) * perClient; n < min(count, int64(i+1)*perClient); n++ {
				notes = append(notes, log.Tag(simlog.TagExtension, base, made+n).Note)
			}
			c.handIn(requestOf(notes), 1)
		})
		made += count
	}
	give(200, 1)
	time.Sleep(step / 3)
	give(*tags, api.MaxHeads)
}

func TestRelay(t *testing.T) {
	simulate(t, "relay-0", *days+2, func(ctx context.Context, b *bench) {
		b.memoryLimit = relayMemoryLimit
		t, r, c := b.t, relay.New(b.env), &clients{accept: make(chan net.Conn)}
		b.running.Go(func() { r.Run(ctx) })
		b.running.Go(func() {
			if err := intake.Serve(ctx, c, intake.Config{Backend: r, Metrics: b.env.Metrics}); err != nil {
				t.Error(err)
			}
		})
		b.liveDays(*days, func(settled []signed) { b.pollinate(c, settled) })
		t.Logf("handed in: %d durable, %d refused, %d retry", c.durable.Swap(0), c.refused.Swap(0), c.retry.Swap(0))
		before := b.logHeads()

		var once sync.Once
		b.liveDays(1, func(settled []signed) {
			if len(settled) > 0 {
				once.Do(func() { b.tag(c) })
			}
		})
		if t.Logf("tags: %d durable, %d refused, %d retry", c.durable.Load(), c.refused.Load(), c.retry.Load()); c.refused.Load() < *tags {
			t.Error("the flood was not refused")
		}
		b.liveDays(1, func([]signed) {})
		honest := 2 * stepsPerDay * len(b.signedBy(time.Now()))
		t.Logf("tags that became public: %.0f", b.logHeads()-before-float64(honest))

		for _, s := range b.samples {
			if s.disk >= 1024 || s.memory >= 256 {
				t.Errorf("on day %.1f the relay had %.0f MiB of disk and %.0f MiB of memory", s.day, s.disk, s.memory)
				break
			}
		}
		b.plot("folding-relay.svg", "A relay. The last day but one brings the tags.", 1024, 256)
	})
}

func TestAuditor(t *testing.T) {
	simulate(t, "auditor-0", *days, func(ctx context.Context, b *bench) {
		a := auditor.New(b.env)
		b.running.Go(func() { a.Run(ctx) })
		b.liveDays(*days, func([]signed) {})
		b.logHeads()
		b.plot("folding-auditor.svg", "An auditor", 0, 0)

		// From a few days after the window is full, only the mirrors grow.
		const full = 20
		if *days <= full {
			return
		}
		var entries int64
		for _, log := range b.logs {
			entries += log.Size() - log.SizeAt(b.start.Add(full*day))
		}
		perEntry := slope(b.samples[full*stepsPerDay:]) * float64(*days-full) * mib / float64(entries)
		if b.t.Logf("after day %d: %d log entries, %.1f bytes of disk each", full, entries, perEntry); perEntry > 40 {
			b.t.Error("that is more than 40")
		}
	})
}

// slope is the disk's growth a day, by least squares.
func slope(samples []sample) float64 {
	var x, y, xx, xy float64
	for _, s := range samples {
		x, y, xx, xy = x+s.day, y+s.disk, xx+s.day*s.day, xy+s.day*s.disk
	}
	n := float64(len(samples))
	return (n*xy - x*y) / (n*xx - x*x)
}
