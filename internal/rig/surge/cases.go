package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/rig/scenario"
	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	// calm comes before the hard time, and forks go on for as long after it.
	calm = 15 * time.Second
	// soon is how long a fork may take when nothing is ahead of it.
	soon = 10 * time.Second
	// Up to owedUpTo times the capacity, every fork must get out, whatever answer it got.
	owedUpTo = 2
)

// A story is a hard time between two easy ones.
type story struct {
	before, during, after float64 // shares of the capacity
	length, tail          time.Duration
	// patience is how long the last load goes on while forks are not out.
	patience time.Duration
	// overtime follows, with few clients, to tell a late fork from a lost one.
	overtime time.Duration
	oneRelay bool // has all the clients
	fault    func(options) scenario.Fault
	logQuota int
	// steps, if any, take the place of the hard time.
	steps steps
}

type overloadCase struct {
	story
	judge func(*verdict)
}

var cases = map[string]overloadCase{
	"burst-2": burst(2, nil), "burst-4": burst(4, nil), "burst-5": burst(5, nil), "burst-10": burst(10, nil),
	"kill-2": burst(2, killTwo), "kill-5": burst(5, killTwo), "kill-10": burst(10, killTwo),
	"one-relay-2": oneRelay(2), "one-relay-4": oneRelay(4), "one-relay": oneRelay(10),
	"outage":    {story{before: 0.5, during: 0.5, after: 0.5, length: 5 * time.Minute, patience: 10 * time.Minute, fault: killAuditors}, judgeOutage},
	"partition": {story{before: 0.5, during: 0.5, after: 0.5, length: 2 * time.Minute, patience: 3 * time.Minute, fault: partition}, judgeHeal},
	"power-cut": {story{before: 0.5, during: 0.5, after: 0.5, length: 5 * time.Second, patience: 3 * time.Minute, fault: cutPower}, judgeHeal},
	"cold":      {story{before: 2. / 3, during: 2. / 3, after: 2. / 3, length: 2 * time.Minute, patience: time.Minute, logQuota: 75}, judgeCold},
}

func burst(times float64, fault func(options) scenario.Fault) overloadCase {
	return overloadCase{story{before: 0.5, during: times, after: 2. / 3, length: 2 * time.Minute, patience: 2 * time.Minute, fault: fault}, judgeBurst}
}

func oneRelay(times float64) overloadCase {
	return overloadCase{story{before: 0.5, during: times, after: 2. / 3, length: time.Minute, patience: 2 * time.Minute, oneRelay: true}, judgeOneRelay}
}

// A fault's At counts from the start of the hard time, and it lasts to the end of that.
func killTwo(o options) scenario.Fault {
	return scenario.Fault{Kind: scenario.Kill, At: span(time.Minute / time.Duration(o.shorten)), Nodes: []string{"relay-1", "auditor-1"}}
}

func killAuditors(options) scenario.Fault {
	return scenario.Fault{Kind: scenario.Kill, Nodes: []string{"auditors"}}
}

func cutPower(options) scenario.Fault {
	return scenario.Fault{Kind: scenario.PowerLoss, Nodes: []string{"relays", "auditors"}}
}

func partition(o options) scenario.Fault {
	f := scenario.Fault{Kind: scenario.Partition}
	for role, count := range map[string]int{"relay": o.relays, "auditor": o.auditors} {
		f.Nodes = append(f.Nodes, fmt.Sprintf("%s-[1-%d]", role, count/2))
		f.From = append(f.From, fmt.Sprintf("%s-[%d-%d]", role, count/2+1, count))
	}
	return f
}

// A verdict gathers the figures of one trial.
type verdict struct {
	*result
	capacity capacity
	end      time.Duration // of the hard time
	slack    float64
	figures  []string
	missed   bool
	owesAll  bool
}

func (o options) try(ctx context.Context, c overloadCase, of capacity) (*verdict, error) {
	c.length, c.tail = max(time.Second, c.length/time.Duration(o.shorten)), calm
	c.overtime = o.wait
	r, err := o.play(ctx, c.story, of.handIns)
	if err != nil {
		return nil, err
	}
	v := &verdict{result: r, capacity: of, slack: o.slack, end: calm + c.length, owesAll: c.during <= owedUpTo && c.fault == nil}
	c.judge(v)
	memory := r.peakMiB(directory.Relay)
	v.want(memory <= 256, "relays %d MiB, auditors %d", memory, r.peakMiB(directory.Auditor))
	if v.missed {
		v.want(true, "%.0f heads waited as the run ended at %v", r.between(r.ended-calm, r.ended-calm/3).backlog, r.ended.Round(time.Second))
	}
	if len(r.troubles) > 0 {
		v.want(false, "%q", r.troubles)
	}
	return v, nil
}

func (v *verdict) want(met bool, format string, values ...any) {
	if !met {
		v.missed, format = true, "MISSED "+format
	}
	v.figures = append(v.figures, fmt.Sprintf(format, values...))
}

// wantOut wants some forks out within a limit, which begins no earlier than since.
func (v *verdict) wantOut(which string, since, limit time.Duration, among func(*fork) bool) {
	waits := v.exposures(since, among)
	v.want(worst(waits) <= v.slack*limit.Seconds(), "%d %s forks out in %.1f s", len(waits), which, worst(waits))
	late := slices.DeleteFunc(slices.Clone(v.forks), func(f *fork) bool { return !among(f) || v.exposureOf(f, since) <= v.slack*limit.Seconds() })
	if len(late) > 0 {
		f := slices.MaxFunc(late, func(a, b *fork) int { return cmp.Compare(v.exposureOf(a, since), v.exposureOf(b, since)) })
		v.want(true, "%d late, and the worst came at %v, got %s from %s and was at the auditors at %v", len(late), f.at, f.answer, f.relay.Name, f.sightings())
	}
}

func acknowledged(f *fork) bool { return f.answer == durable }
func answered(f *fork) bool     { return f.answer != silence }
func refuted(f *fork) bool      { return f.refuted && answered(f) }

func judgeBurst(v *verdict) {
	during := v.between(calm, v.end)
	acks, receipts := during.acknowledged/v.capacity.handIns, during.receipts/v.capacity.receipts
	v.want(acks >= 0.9/v.slack, "acknowledged %.2f", acks)
	v.want(receipts >= 0.9/v.slack, "receipts %.2f", receipts)
	judgeForksOfABurst(v)
}

func judgeForksOfABurst(v *verdict) {
	v.wantOut("acknowledged", v.end, 2*time.Minute, acknowledged)
	// What a relay took just before it died waits for its lease. Silence from a living one is no excuse.
	v.wantOut("refuted", 0, soon, func(f *fork) bool { return f.refuted && !v.isStruck(f.relay, f.at) })
	turnedAway := v.exposures(0, func(f *fork) bool { return !f.refuted && f.answer == retry })
	v.want(!v.owesAll || countFinite(turnedAway) == len(turnedAway), "%d of %d old forks out after retry", countFinite(turnedAway), len(turnedAway))
}

func judgeOneRelay(v *verdict) {
	during := v.between(calm, v.end)
	acks, told := during.acknowledged/v.capacity.handIns, during.toldAtOnce/(during.offered-during.acknowledged)
	v.want(acks >= 0.9, "acknowledged %.2f", acks)
	v.want(told >= 0.99, "%.1f%% of the rest told in 1 s", 100*told)
	judgeForksOfABurst(v)
}

func judgeOutage(v *verdict) {
	during := v.between(calm, v.end)
	v.want(during.acknowledged >= 0.99*during.offered, "%.1f%% acknowledged", 100*during.acknowledged/during.offered)
	// At half of the capacity, a backlog lasts this long even at twice the full rate.
	after := v.between(v.ready, v.ready+(v.end-calm)/3)
	v.want(after.receipts >= v.capacity.receipts, "receipts %.2f", after.receipts/v.capacity.receipts)
	v.want(after.firstOffers >= 0.9*after.offers, "%.1f%% repeated", 100-100*after.firstOffers/after.offers)
	v.wantOut("answered", v.end, 10*time.Minute, answered)
	v.wantOut("refuted", v.ready, soon, refuted)
}

func judgeHeal(v *verdict) {
	cut := v.between(calm, v.ready)
	behind := max(0, cut.acknowledged/v.capacity.handIns-cut.receipts/v.capacity.receipts)
	backlog := time.Duration(behind * float64(v.ready-calm))
	v.want(true, "ready in %.1f s, with %.0f s of backlog", (v.ready - v.end).Seconds(), backlog.Seconds())
	v.wantOut("acknowledged", v.ready, soon+backlog, acknowledged)
	// A power cut may lose what was never acknowledged.
	v.wantOut("answered", v.ready, soon+backlog, func(f *fork) bool { return answered(f) && !v.isStruck(f.relay, f.at) })
}

func judgeCold(v *verdict) {
	v.wantOut("answered", 0, soon, answered)
	growth := v.lateGrowth()
	v.want(growth <= 1.2, "memory grew %.2f times in the last third", growth)
}
