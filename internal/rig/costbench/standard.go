package main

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
	"time"

	"golang.org/x/sync/errgroup"

	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/relay/library"
	"keelstone.example/treepollen/internal/rig/past"
	"keelstone.example/treepollen/internal/rig/plan"
	"keelstone.example/treepollen/internal/rig/procstat"
	"keelstone.example/treepollen/internal/rig/scenario"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/almanac"
)

// standard gives one relay the traffic that the network is made for: the rig's logs, heads of every age,
// a proof for each, and a collect for each ticket.
type standard struct {
	// cold leaves out the almanac.
	cold bool
	api  simlog.API
	tls  bool
	// site puts the first relays behind one nginx.
	site bool
	ways []way
}

// A way is how clients come. The zero value is the standard: a few checkpoints on a new connection.
type way struct {
	name      string
	keptAlive bool
	// paced clients come at the rate of the flag. The others keep the relay busy.
	paced  bool
	ctJSON bool
	heads  int
}

func (row standard) measure(ctx context.Context, b *bench) error {
	folder := filepath.Join(cmp.Or(b.stores, b.dir), string(cmp.Or(row.api, simlog.Tiles)))
	epoch, err := epochOf(folder)
	if err != nil {
		return err
	}
	b.world.server.Close()
	b.world = newStandardWorld(row.api, epoch)
	if err := b.initNetwork(ctx); err != nil {
		return err
	}
	relay, heads := b.relays[0], newStock(b.world.all(), b.history)
	relay.cores = b.cores.pinned[0]
	if row.tls {
		err = relay.serveTLS()
	}
	var site string
	if row.site {
		site, err = b.makeSite(ctx)
	}
	if err == nil && !row.cold {
		err = b.givePages(folder)
	}
	if err == nil {
		err = b.startNodes(ctx, slices.Concat(b.relays, b.auditors))
	}
	if err == nil && clock.Sleep(ctx, b.age) {
		err = b.warmUp(ctx, &visitors{world: b.world, stock: heads, relay: relay, site: site}, row.cold)
	}
	for _, w := range row.ways {
		if err == nil && (b.ways == nil || slices.Contains(b.ways, w.name)) {
			err = b.visit(ctx, &visitors{way: w, world: b.world, stock: heads, relay: relay, site: site})
		}
	}
	return err
}

// epochOf is the time from which the logs of a folder of pages count. A new folder gets the present.
func epochOf(folder string) (time.Time, error) {
	path := filepath.Join(folder, "epoch")
	if saved, err := os.ReadFile(path); err == nil {
		return time.Parse(time.RFC3339Nano, string(bytes.TrimSpace(saved)))
	}
	now := time.Now()
	return now, errors.Join(os.MkdirAll(folder, 0o750), os.WriteFile(path, []byte(now.Format(time.RFC3339Nano)), 0o600))
}

func newStandardWorld(api simlog.API, epoch time.Time) *world {
	w, s := &world{epoch: epoch}, scenario.Scenario{Network: scenario.Network{StandardLogs: 14, LogAPI: api}}
	budgets := map[string]int{}
	for _, l := range s.AllLogs() {
		origin := plan.OriginOf(l.Name)
		budgets[origin] = l.HeadsPerHour
		w.notes = append(w.notes, simlog.New(simlog.Config{
			Origin: origin, Seed: 1, API: api, Size: l.Size, Epoch: epoch, Rate: l.Growth, Interval: l.SignEvery.Duration, KeepRequests: 1,
		}))
	}
	return w.serve(func(origin string) int { return budgets[origin] })
}

// givePages binds the logs' history, and gives it to every node.
func (b *bench) givePages(folder string) (err error) {
	var a *past.Almanac
	for range 2 { // The first time may take minutes, in which the logs go on.
		now := time.Now()
		a, err = past.Bind(past.Config{Folder: folder, Logs: b.world.logs, Sims: b.world.all(), From: now.Add(-b.history), To: now, Room: library.Room(0) / 10 * 9})
		if err != nil {
			return err
		}
	}
	return b.install(a)
}

func (b *bench) install(a *past.Almanac) (err error) {
	for _, relay := range b.relays {
		pages := filepath.Join(relay.Dir, nodedir.AlmanacDir)
		err = errors.Join(err, os.MkdirAll(pages, 0o700))
		for _, page := range a.Pages() {
			if err == nil {
				err = os.Link(filepath.Join(a.Folder, page.Digest.String()), filepath.Join(pages, page.Digest.String()))
			}
		}
	}
	for _, auditor := range b.auditors {
		store, openErr := kv.OpenDisk(filepath.Join(auditor.Dir, nodedir.StoreDir), slog.New(slog.DiscardHandler))
		if openErr != nil {
			return openErr
		}
		for _, v := range a.Volumes {
			almanac.Found(store, v.Log, v.End, v.Labels)
		}
		err = errors.Join(err, store.Close())
	}
	return err
}

// warmUp lasts until the pollen has come, and the heads that the logs signed since the pages were bound are public.
func (b *bench) warmUp(ctx context.Context, v *visitors, cold bool) error {
	const rate = 1000
	err := eventually(ctx, func() error {
		if pollen, err := get(v.relay.URL + "/v1/pollen"); err != nil || bytes.Count(pollen, []byte("\n\n")) < len(b.world.all()) {
			return errors.Join(err, errors.New("not every log has pollen"))
		}
		return nil
	})
	if err == nil {
		_, err = v.load().run(ctx, busyHeads, rate, warmTime)
	}
	if v.wait(); err == nil && !cold && sum([]*node{v.relay}, "almanac_heads_total") == 0 {
		return errors.New("the relay answers nothing from its pages")
	}
	return errors.Join(err, v.failure())
}

// visit notes what one way of coming costs the relay. Tickets are collected for as long as hand-ins come.
func (b *bench) visit(ctx context.Context, v *visitors) error {
	inFlight, rate := cmp.Or(b.inFlight, busyHeads*max(b.nodeCores, 1)), 0.0
	if v.site != "" {
		inFlight *= b.behind
	}
	if v.paced {
		inFlight, rate = 2*inFlight, float64(b.rate)
	} else if v.heads > 0 {
		inFlight = max(inFlight*headsPerHandIn/v.heads, 2)
	}
	l := v.load()
	defer v.wait()
	if _, err := l.run(ctx, inFlight, rate, stepTime*2); err != nil { // until collects come at their full rate
		return err
	}
	var profiling errgroup.Group
	if b.profiles != "" {
		profiling.Go(func() error { return b.saveProfile(v.relay, b.row+"-"+v.name, b.duration) })
	}
	counted, allocated := v.counts(), metric(v.relay.metrics, "go_memstats_alloc_bytes_total")
	before, beforeErr := procstat.Read(v.relay.process.Pid())
	got, err := l.run(ctx, inFlight, rate, b.duration)
	after, afterErr := procstat.Read(v.relay.process.Pid())
	counted, allocated = v.counts().since(counted), metric(v.relay.metrics, "go_memstats_alloc_bytes_total")-allocated
	cpu, each := (after.CPU - before.CPU).Seconds(), 1/float64(got.taken)
	if v.site != "" {
		b.note("%.0f hand-ins/s at %d relays, of which the first used %.2f cores, p50 %.1f p99 %.1f ms, %.2f%% retry, %.2f collects each, %d tickets lost or not answered",
			got.rate(), b.behind, cpu/got.elapsed.Seconds(), quantile(got.took, 0.5), got.p99(), got.retried(), float64(counted.collects)*each, v.unanswered.Load())
		return errors.Join(err, beforeErr, afterErr, profiling.Wait(), v.failure())
	}
	b.figures = append(b.figures, fmt.Sprintf(
		"\n  %s: %.0f hand-ins/s at %.1f µs and %.1f KB, cores %.2f, p50 %.1f p99 %.1f ms, %.2f%% retry, %.2f collects each, %.1f%% of heads proven at once, %d MiB",
		v.name, got.rate(), cpu*1e6*each, allocated/1e3*each, cpu/got.elapsed.Seconds(), quantile(got.took, 0.5), got.p99(), got.retried(),
		float64(counted.collects)*each, 100*float64(counted.proven)/float64(counted.heads), after.Memory>>20))
	return errors.Join(err, beforeErr, afterErr, profiling.Wait(), v.failure())
}
