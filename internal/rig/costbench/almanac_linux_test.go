package main

import (
	"log/slog"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/past"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/api"
)

// startWithPages runs a network whose almanac has the last heads of the first log.
func startWithPages(t *testing.T, heads int) (*bench, *node) {
	b := must.Get(newBench(t.Context(), options{relayCount: 3, spacing: 1}))
	t.Cleanup(b.close)
	must.Do(b.initNetwork(t.Context()))
	a := must.Get(past.Bind(past.Config{
		Folder: t.TempDir(), Logs: b.world.logs, Sims: b.world.notes[:1],
		From: b.world.epoch.Add(-time.Duration(heads) * time.Second), To: b.world.epoch, Room: 1 << 30,
	}))
	for _, relay := range b.relays {
		must.Do(os.CopyFS(filepath.Join(relay.Dir, nodedir.AlmanacDir), os.DirFS(a.Folder)))
	}
	for _, auditor := range b.auditors {
		store := must.Get(kv.OpenDisk(filepath.Join(auditor.Dir, nodedir.StoreDir), slog.New(slog.DiscardHandler)))
		almanac.Found(store, a.Volumes[0].Log, a.Volumes[0].End, a.Volumes[0].Labels)
		must.Do(store.Close())
	}
	b.relays[0].cores = b.cores.pinned[0]
	must.Do(b.startNodes(t.Context(), slices.Concat(b.relays, b.auditors)))
	return b, b.relays[0]
}

// setCached puts a relay's pages into the system's cache, or takes them out.
func setCached(relay *node, cached bool) {
	for _, path := range must.Get(filepath.Glob(filepath.Join(relay.Dir, nodedir.AlmanacDir, "*"))) {
		if cached {
			must.Get(os.ReadFile(path))
			continue
		}
		file := must.Get(os.Open(path))
		must.Do(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		must.Do(file.Close())
	}
}

// A log probes a relay with a head from the almanac, to learn whether its victim has just brought that.
// TMPDIR must be on a disk, or the pages never leave the cache.
func TestARecalledHeadTakesAsLongWhoeverBroughtItBefore(t *testing.T) {
	if _, err := exec.LookPath("taskset"); err != nil || os.Getenv("TREEPOLLEN_TIMING") != "1" {
		t.Skip("install taskset and set TREEPOLLEN_TIMING=1 to time a real relay")
	}
	const probes, gap = 2000, 8
	b, relay := startWithPages(t, 2*probes*gap)
	prober, random := newClient(relay.addr), rand.New(rand.NewPCG(1, 2))
	defer prober.close()
	probe := func(age int) time.Duration {
		note := b.world.notes[0].Sign(logSize - int64(age)).Note
		start := time.Now()
		if status, answer, err := prober.post(api.PollinatePath+"?pollen=1", note); err != nil || status != http.StatusOK {
			t.Fatalf("%v: %d %s", err, status, answer)
		}
		return time.Since(start)
	}
	recalled := func() float64 { return sum([]*node{relay}, "almanac_heads_total") }
	for began := time.Now(); recalled() == 0 && time.Since(began) < time.Minute; time.Sleep(time.Second) {
		probe(1)
		setCached(relay, false) // The first time only has them written.
	}
	for _, cached := range []bool{true, false} {
		var took [2][]time.Duration
		before := recalled()
		for i, place := range random.Perm(probes) {
			if !cached || i == 0 {
				setCached(relay, cached)
			}
			ages, other := []int{1 + place*gap, 1 + (place+probes)*gap}, random.IntN(2)
			random.Shuffle(2, func(i, j int) { ages[i], ages[j] = ages[j], ages[i] })
			probe(ages[other])
			took[other] = append(took[other], probe(ages[0]))
		}
		value, standardError := advantage(took[0], took[1])
		t.Logf("cached %t: median %.3f ms after the same head, %.3f ms after another; the first is the faster of a pair %.1f%% of the time (chance: 50%% ± %.1f)",
			cached, quantile(took[0], 0.5), quantile(took[1], 0.5), 100*(value+0.5), 100*standardError)
		if found := recalled() - before; math.Abs(value) > 4*standardError || found != 2*probes {
			t.Errorf("the two can be told apart, or not all heads (%.0f) were in the almanac", found)
		}
	}
}
