package foldbench

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keelstone.example/treepollen/internal/bubble"
	"keelstone.example/treepollen/internal/host"
	"keelstone.example/treepollen/internal/kv"
	"keelstone.example/treepollen/internal/rig/procstat"
)

// bench is one node under the simulated clock.
type bench struct {
	*world
	t        *testing.T
	env      host.Env
	peers    *standIns
	name     string
	start    time.Time
	samples  []sample
	thisStep sample
	running  sync.WaitGroup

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

// sample is a node's state at one time, or its worst in some time.
type sample struct{ day, disk, memory float64 }

func (s sample) worse(later sample) sample {
	return sample{later.day, max(s.disk, later.disk), max(s.memory, later.memory)}
}

// look measures the node. The step's sample is the worst of its looks.
func (b *bench) look() {
	leak := b.simulationLeak()
	if b.memoryLimit > 0 {
		debug.SetMemoryLimit(b.memoryLimit + leak)
	}
	disk := float64(procstat.FolderSize(filepath.Join(*folder, b.name))) / mib
	b.thisStep = b.thisStep.worse(sample{time.Since(b.start).Hours() / 24, disk, memoryInUse() - float64(leak)/mib})
}

// liveDays samples the node at every step, and logs the worst of each day.
func (b *bench) liveDays(count int, clients func(settled []signed) []job) {
	var worst sample
	b.live(b.peers, count*stepsPerDay, clients, func() {
		b.look()
		b.samples, worst, b.thisStep = append(b.samples, b.thisStep), worst.worse(b.thisStep), sample{}
		if len(b.samples)%stepsPerDay == 0 {
			b.t.Logf("day %2.0f: at most %4.0f MiB of disk and %3.0f MiB of memory", worst.day, worst.disk, worst.memory)
			worst = sample{}
		}
	})
}

func noClients([]signed) []job { return nil }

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
	if streamed := len(b.samples) * b.headsPerStep(); public < float64(streamed) {
		b.t.Errorf("the logs signed %d", streamed)
	}
	return public
}
