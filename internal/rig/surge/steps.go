package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/rig/fleet"
	"keelstone.example/treepollen/internal/rig/scenario"
	"keelstone.example/treepollen/internal/shared/directory"
)

// A step is one rate for some time, with one part in slowdown of the nodes' usual share of their cores.
type step struct {
	rate     float64
	from, to time.Duration
	slowdown int
}

type steps []step

func (s *steps) String() string { return fmt.Sprint(*s) }

func (s *steps) Set(text string) error {
	at := calm
	for part := range strings.SplitSeq(text, ",") {
		next, seconds := step{from: at, slowdown: 1}, 0
		read, _ := fmt.Sscanf(strings.Replace(part, "x", " ", 1), "%g %d/%d", &next.rate, &seconds, &next.slowdown)
		if read < 2 || next.rate < leastRate || seconds < 1 || next.slowdown < 1 {
			return fmt.Errorf("%q is not like 500x30 or 500x30/2", part)
		}
		at += time.Duration(seconds) * time.Second
		next.to = at
		*s = append(*s, next)
	}
	return nil
}

func (s steps) ofScenario() (all []scenario.Step) {
	for _, one := range s {
		all = append(all, scenario.Step{At: span(one.from), Rate: one.rate})
	}
	return all
}

// crowd takes the nodes' cores with busy loops: so many throughout, and more in a step that is slowed down.
func (t *trial) crowd(ctx context.Context, nodes *fleet.Fleet, busy int) {
	count := len(t.plan.Nodes)
	if t.oneRelay {
		count = 1
	}
	run := func(ctx context.Context, loops int) {
		if err := nodes.Crowd(ctx, count, loops); err != nil && ctx.Err() == nil {
			fmt.Println("busy loops:", err)
		}
	}
	t.running.Go(func() { run(ctx, busy) })
	for _, s := range t.steps {
		if s.slowdown > 1 && clock.Sleep(ctx, s.from-t.now()) {
			during, stop := context.WithTimeout(ctx, s.to-t.now())
			run(during, (s.slowdown-1)*(busy+1))
			stop()
		}
	}
}

// playSteps warms up at the last step's rate, and ends with it.
func (o options) playSteps(ctx context.Context, on string) error {
	if on != "network" && on != "relay" {
		return errors.New("-steps takes the case network or relay")
	}
	last := o.steps[len(o.steps)-1]
	r, err := o.play(ctx, story{before: 1, steps: o.steps, length: last.to - calm, patience: o.wait, oneRelay: on == "relay"}, last.rate)
	if err != nil {
		return err
	}
	for _, s := range o.steps {
		fmt.Printf("%v, 1/%d of the CPU: %v; late ones for %v\n", s.from, s.slowdown, r.between(s.from, s.to), r.lateFor(s))
		for _, isRefuted := range []bool{true, false} {
			waits := r.exposures(0, func(f *fork) bool { return f.refuted == isRefuted && s.from <= f.at && f.at < s.to })
			fmt.Printf("    forks, refuted %v: %d of %d out, the worst in %.1f s\n", isRefuted, countFinite(waits), len(waits), worst(waits))
		}
	}
	fmt.Printf("ended at %v; relays took %d MiB; troubles: %q\n", r.ended.Round(time.Second), r.peakMiB(directory.Relay), r.troubles)
	return nil
}

// lateFor is how long into a step there were seconds in which over one hand-in in a hundred was late.
func (r *result) lateFor(s step) (took time.Duration) {
	for at := s.from; at < s.to; at += time.Second {
		if c := r.between(at, at+time.Second); c.timely < 0.99*c.offered {
			took = at + time.Second - s.from
		}
	}
	return took
}
