package main

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/rig/fleet"
	"keelstone.example/treepollen/internal/rig/load"
	"keelstone.example/treepollen/internal/rig/past"
	"keelstone.example/treepollen/internal/rig/plan"
	"keelstone.example/treepollen/internal/rig/record"
	rig "keelstone.example/treepollen/internal/rig/run"
	"keelstone.example/treepollen/internal/rig/scenario"
	"keelstone.example/treepollen/internal/rig/simlog"
)

const readyLimit = 3 * time.Minute

// A trial is one story on one fresh network.
type trial struct {
	story
	*result
	logs      map[*plan.Log]*simlog.Log
	clients   *load.Clients
	zero      time.Time
	running   sync.WaitGroup
	impatient bool
}

func (t *trial) now() time.Duration { return time.Since(t.zero) }

// rateAt is a tenth in overtime, so that backlogs drain and crowds still come.
func (t *trial) rateAt(at time.Duration) float64 {
	rate := t.plan.Scenario.Load.RateAt(at)
	if t.overtime > 0 && at > t.plan.Scenario.Duration.Duration+t.patience {
		return rate / 10
	}
	return rate
}

func span(d time.Duration) scenario.Span { return scenario.Span{Duration: d} }

func (o options) scenarioOf(s story, capacity float64) *scenario.Scenario {
	whole := &scenario.Scenario{
		Name: "surge", Seed: o.seed, Duration: span(calm + s.length + s.tail),
		Network: scenario.Network{Relays: o.relays, Auditors: o.auditors, StandardLogs: 14},
		Load: scenario.Load{Clients: 40_000_000, Rate: s.before * capacity, Steps: []scenario.Step{
			{At: span(calm), Rate: s.during * capacity}, {At: span(calm + s.length), Rate: s.after * capacity},
		}},
	}
	if len(s.steps) > 0 {
		whole.Load.Steps = s.steps.ofScenario()
	}
	if o.stores != "" {
		whole.Network.History = span(120 * 24 * time.Hour)
	}
	if s.fault != nil {
		f := s.fault(o)
		f.At, f.For = span(calm+f.At.Duration), span(s.length-f.At.Duration)
		whole.Faults = []scenario.Fault{f}
	}
	if len(o.liar) > 0 {
		whole.Malicious = []scenario.Malicious{{Ranks: []int{o.relays}, Behave: o.liar}}
	}
	return whole
}

func (o options) play(ctx context.Context, s story, capacity float64) (*result, error) {
	p, err := plan.New(o.scenarioOf(s, capacity), plan.ThisMachine())
	if err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp("", "surge-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	t, epoch := &trial{story: s, result: &result{plan: p, seconds: map[time.Duration]*counts{}}}, time.Now()
	t.impatient = o.impatient
	var almanac *past.Almanac
	if o.stores != "" {
		if almanac, epoch, err = rig.Saved(rig.Config{Plan: p, Stores: o.stores, Log: slog.New(slog.DiscardHandler)}); err != nil {
			return nil, err
		}
	}
	logs, err := t.serveLogs(epoch)
	if err != nil {
		return nil, err
	}
	defer logs.Close()
	nodes, err := fleet.Start(fleet.Config{
		Plan: p, Data: dir, Out: cmp.Or(o.profiles, dir), Epoch: epoch, Began: time.Now(), Almanac: almanac,
		Rig: filepath.Join(o.bin, "pollenrig"), Product: filepath.Join(o.bin, "treepollen"),
	})
	if err != nil {
		return nil, err
	}
	if err = errors.Join(nodes.KeepApart(o.cores), waitReady(ctx, nodes)); err == nil {
		err = t.drive(ctx, o, nodes)
	}
	t.usage = nodes.Stop()
	for _, u := range t.usage {
		t.troubles = append(t.troubles, u.Troubles...)
	}
	return t.result, err
}

func waitReady(ctx context.Context, nodes *fleet.Fleet) error {
	ctx, cancel := context.WithTimeout(ctx, readyLimit)
	defer cancel()
	return nodes.WaitReady(ctx)
}

func (t *trial) serveLogs(epoch time.Time) (*http.Server, error) {
	mux := http.NewServeMux()
	t.logs = map[*plan.Log]*simlog.Log{}
	for _, l := range t.plan.Logs {
		config := t.plan.Simulate(l, epoch).Config()
		config.Quota = t.logQuota
		if t.logs[l] = simlog.New(config); t.logQuota > 0 {
			t.logs[l].Set(simlog.Quota)
		}
		t.logs[l].Head() // The first head of a large log is slow.
		mux.Handle("/"+l.Name+"/", http.StripPrefix("/"+l.Name, t.logs[l]))
	}
	ln, err := net.Listen("tcp", t.plan.LogListen(0)[0])
	if err != nil {
		return nil, err
	}
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	go func() { _ = server.Serve(ln) }() // It ends at Close.
	return server, nil
}

func (t *trial) drive(ctx context.Context, o options, nodes *fleet.Fleet) error {
	t.zero = time.Now()
	t.clients = load.New(load.Config{Plan: t.plan, Logs: t.logs, Zero: t.zero, Records: []*record.Writer{nil}})
	ctx, stop := context.WithCancel(ctx)
	defer t.running.Wait()
	defer stop()
	t.running.Go(func() { nodes.Run(ctx, t.zero) })
	t.running.Go(func() { t.arrive(ctx) })
	t.running.Go(func() { t.playVictims(ctx) })
	t.running.Go(func() { t.crowd(ctx, nodes, o.busy) })
	t.watch(ctx, o)

	clock.Sleep(ctx, calm+t.length-t.now())
	if t.fault != nil {
		if err := waitReady(ctx, nodes); err != nil {
			t.troubles = append(t.troubles, err.Error())
		}
	}
	t.mu.Lock()
	t.ready = t.now()
	t.mu.Unlock()
	end := t.plan.Scenario.Duration.Duration
	clock.Sleep(ctx, end-t.now())
	for t.now() < end+t.patience+t.overtime && clock.Sleep(ctx, time.Second) {
		// An overloaded relay may have dropped an old fork that it did not acknowledge.
		overloaded := t.during > owedUpTo || t.fault != nil && t.now() > end+t.patience
		owed := t.exposures(0, func(f *fork) bool { return acknowledged(f) || answered(f) && (f.refuted || !overloaded) })
		if countFinite(owed) == len(owed) {
			break
		}
	}
	t.ended = t.now()
	t.troubles = append(t.troubles, t.reportedLogs(ctx)...)
	return ctx.Err()
}

func (t *trial) watch(ctx context.Context, o options) {
	for n := range t.plan.Auditors() {
		t.running.Go(func() { t.followFeed(ctx, n) })
	}
	for _, n := range t.plan.HonestRelays() {
		t.running.Go(func() { t.followMetrics(ctx, n) })
	}
	if o.verbose {
		t.running.Go(func() { t.printProgress(ctx) })
	}
	if o.profiles != "" {
		t.running.Go(func() { t.profile(ctx, t.plan.Relays()[0], o.profiles) })
		t.running.Go(func() { t.profile(ctx, t.plan.Auditors()[0], o.profiles) })
	}
}
