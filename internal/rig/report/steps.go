package report

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"keelstone.example/treepollen/internal/rig/check"
	"keelstone.example/treepollen/internal/rig/record"
)

// stepsOf sorts the record's steps by fork and time. A liar knows only the head that it swallows.
func stepsOf(facts *record.Record) map[string][]record.Step {
	names, steps := map[record.Ref]string{}, map[string][]record.Step{}
	for _, f := range facts.Forks {
		names[f.Victim] = f.Name
	}
	for _, s := range slices.SortedFunc(slices.Values(facts.Steps), func(a, b record.Step) int { return a.At.Compare(b.At) }) {
		name := cmp.Or(s.Fork, names[s.Head])
		steps[name] = append(steps[name], s)
	}
	return steps
}

// earlySteps are those before any auditor held the fork.
func (r *Report) earlySteps(f check.Exposure) []record.Step {
	return slices.DeleteFunc(slices.Clone(r.steps[f.Name]), func(s record.Step) bool { return s.At.Sub(f.Start) > f.HeldBy.First })
}

// wayOf says what the rig saw of a fork until an auditor held it. A run of equal steps is named once.
func (r *Report) wayOf(f check.Exposure) string {
	way := []string{fmt.Sprintf("answered at %v", short(f.Answered))}
	for _, s := range slices.CompactFunc(r.earlySteps(f), func(a, b record.Step) bool { return a.Node == b.Node && a.What == b.What }) {
		way = append(way, fmt.Sprintf("%s %s at %v", s.Node, s.What, short(s.At.Sub(f.Start))))
	}
	return strings.Join(way, "; ")
}

// writeSwallowed shows what each loss at a liar costs a fork.
func (r *Report) writeSwallowed(w io.Writer) {
	var byLosses [][]time.Duration
	for _, f := range r.exposedForks() {
		losses := len(slices.DeleteFunc(r.earlySteps(f), func(s record.Step) bool { return s.What != record.Swallowed }))
		byLosses = append(byLosses, make([][]time.Duration, max(0, losses+1-len(byLosses)))...)
		byLosses[losses] = append(byLosses[losses], f.HeldBy.First)
	}
	if len(byLosses) < 2 {
		return
	}
	writeTable(w, "offers that liars swallowed\tforks\theld by the first auditor: half\t90%\tlast", func(row rowWriter) {
		for losses, times := range byLosses {
			if len(times) > 0 {
				row("%d\t%d\t%s", losses, len(times), tail(times))
			}
		}
	})
}
