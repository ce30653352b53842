package main

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/rig/procstat"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/entry"
)

// sampleEvery is how many acknowledged hand-ins there are for each that is looked up at an auditor.
const sampleEvery = 500

// knownHandIns have more heads than an auditor keeps whole in memory.
const knownHandIns = 4 * shuffled

// drainLimit is how long custody may take to empty after a load.
const drainLimit = 30 * time.Second

// newHeads hands in old heads that no node has seen, for longer than any queue lasts.
type newHeads struct {
	ecdsa bool
	// atAuditors pins each of the three auditors, so that each stores every head, and spreads the
	// load over all relays. Otherwise one relay is pinned, and takes all.
	atAuditors bool
	// known draws the hand-ins from knownHandIns, which the homes have all been given before.
	known bool
}

func (row newHeads) measure(ctx context.Context, b *bench) error {
	if err := b.initNetwork(ctx); err != nil {
		return err
	}
	pinned, doors, logs := b.relays[:1], b.relays[:1], b.world.notes
	if row.atAuditors {
		pinned, doors = b.auditors, b.relays
	}
	if row.ecdsa {
		logs = b.world.ct
	}
	for i, n := range pinned {
		n.cores = b.cores.pinned[i]
	}
	if err := b.startNodes(ctx, slices.Concat(b.relays, b.auditors)); err != nil {
		return err
	}
	var sampled sample
	l := b.unseenLoad(doors, logs, &sampled)
	if row.known {
		l.next = b.world.repeated(logs, knownHandIns)
	}
	if row.atAuditors {
		l.next = b.keepingUp(ctx, l.next)
	}
	for row.known && b.world.drawn.Load() < knownHandIns {
		if _, err := l.run(ctx, slices.Max(ladder), 0, time.Second); err != nil {
			return err
		}
	}
	inFlight, err := l.climb(ctx, b)
	if err != nil {
		return err
	}
	if _, err := b.watch(ctx, pinned[0], func() (tally, error) { return l.run(ctx, inFlight, 0, b.duration) }); err != nil {
		return err
	}
	b.note("%d in flight", inFlight)
	return b.drain(ctx, &sampled)
}

// keepingUp holds a load back while the auditors are a second or two behind. All relays' pools
// together would hide a backlog for most of a minute.
func (b *bench) keepingUp(ctx context.Context, next func() []byte) func() []byte {
	const backlog, fresh = 12_000, 200 * time.Millisecond
	var mu sync.Mutex
	var made, receipts float64
	return func() []byte {
		mu.Lock()
		for made += headsPerHandIn; made > receipts+backlog && clock.Sleep(ctx, fresh); {
			receipts = sum(b.auditors, "receipts_total")
		}
		mu.Unlock()
		return next()
	}
}

func (b *bench) unseenLoad(doors []*node, logs []*simlog.Log, sampled *sample) *load {
	return &load{each: len(logs), next: b.world.unseen(logs), dial: func(connection int) sender {
		return sampled.from(newClient(doors[connection%len(doors)].addr).checked(api.PollinatePath, checkResults(len(logs))))
	}}
}

// watch notes what a load did, and what that cost a node.
func (b *bench) watch(ctx context.Context, n *node, run func() (tally, error)) (tally, error) {
	var watching errgroup.Group
	if b.profiles != "" {
		watching.Go(func() error { return b.saveProfile(n, b.row, b.duration) })
	}
	var halfway procstat.Sample
	var halfwayDisk int64
	watching.Go(func() (err error) {
		select {
		case <-time.After(b.duration / 2):
		case <-ctx.Done():
		}
		halfwayDisk = procstat.FolderSize(n.Dir)
		halfway, err = procstat.Read(n.process.Pid())
		return err
	})
	receipts := sum(b.auditors, "receipts_total")
	before, beforeErr := procstat.Read(n.process.Pid())
	got, err := run()
	after, afterErr := procstat.Read(n.process.Pid())
	receipts = sum(b.auditors, "receipts_total") - receipts
	err = errors.Join(err, beforeErr, afterErr, watching.Wait())
	cpu := (after.CPU - before.CPU).Seconds()
	b.note("%.0f heads/s, %.0f receipts/s, p99 %.0f ms, %.1f%% retry", got.rate(), receipts/got.elapsed.Seconds(), got.p99(), got.retried())
	b.note("core %.0f%%, %.1f µs a head", 100*cpu/got.elapsed.Seconds(), cpu*1e6/float64(got.taken))
	b.note("memory %d then %d MiB, disk %d then %d MiB", halfway.Memory>>20, after.Memory>>20, halfwayDisk>>20, procstat.FolderSize(n.Dir)>>20)
	return got, err
}

func (b *bench) saveProfile(n *node, name string, length time.Duration) error {
	profile, err := get(fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%d", n.metrics, max(length/time.Second, 1)))
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(b.profiles, name+".pprof"), profile, 0o600)
}

// A sample is some of the hand-ins that were acknowledged.
type sample struct {
	seen   atomic.Int64
	mu     sync.Mutex
	bodies [][]byte
}

func (s *sample) from(send sender) sender {
	return func(body []byte) (int, error) {
		taken, err := send(body)
		if taken == headsPerHandIn && s.seen.Add(1)%sampleEvery == 1 {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.bodies = append(s.bodies, body)
		}
		return taken, err
	}
}

// drain shows that a rate was no burst: custody empties soon, and auditors have the sampled heads.
func (b *bench) drain(ctx context.Context, sampled *sample) error {
	ctx, cancel := context.WithTimeout(ctx, drainLimit)
	defer cancel()
	// The last heads need a crowd after them. It brings one head, which is soon settled.
	start, current := time.Now(), b.world.notes[1].Head().Note
	crowd := &load{each: 1, next: func() []byte { return current }, dial: func(connection int) sender {
		return newClient(b.relays[connection].addr).checked(api.PollinatePath, checkResults(1))
	}}
	if err := eventually(ctx, func() error {
		if _, err := crowd.run(context.WithoutCancel(ctx), len(b.relays), float64(200*len(b.relays)), time.Second/2); err != nil {
			return err
		}
		if left := sum(b.relays, "custody_own_bytes"); left > float64(len(b.relays)<<13) { // An idle relay seals empty parcels.
			return fmt.Errorf("%.0f bytes stay in custody", left)
		}
		return nil
	}); err != nil {
		return err
	}
	b.note("freed in %.0f s", time.Since(start).Seconds())
	for i, body := range sampled.bodies {
		origin, tree, _ := entry.Claim(body)
		var found api.Heads
		if err := b.auditors[i%auditorCount].getJSON(fmt.Sprintf("/v1/heads?origin=%s&size=%d", url.QueryEscape(string(origin)), tree.N), &found); err != nil {
			return err
		}
		if len(found.Heads) != 1 || found.Heads[0].Verdict == api.Conflicting || found.Heads[0].Verdict == api.Contested {
			return fmt.Errorf("for the acknowledged size %d of %s, an auditor has %+v", tree.N, origin, found.Heads)
		}
	}
	return nil
}
