package report

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"keelstone.example/treepollen/internal/rig/check"
	"keelstone.example/treepollen/internal/rig/fleet"
	"keelstone.example/treepollen/internal/rig/record"
	"keelstone.example/treepollen/internal/rig/scenario"
	"keelstone.example/treepollen/internal/rig/timeline"
)

const (
	lastShown = 3
	// From these percentages on, a node's own work, its wait for a core, and its machine's host count as causes.
	fullCore, longQueue, muchStolen = 80, 30, 20
	// slowProcessor is how many times the usual machine's time a signature check must take to count.
	slowProcessor = 1.3
)

// writeLast names the slowest forks and relays, and what held them up.
func (r *Report) writeLast(w io.Writer) {
	fmt.Fprintln(w, "\nThe last ones")
	forks := r.exposedForks()
	slices.SortFunc(forks, func(a, b check.Exposure) int { return cmp.Compare(ExposureOf(b), ExposureOf(a)) })
	for _, f := range forks[:min(lastShown, len(forks))] {
		spread := f.HeldBy
		if f.Shape != scenario.Larger && f.ProvenBy.Last > spread.Last {
			spread = f.ProvenBy
		}
		first := max(spread.First, f.HeldBy.First)
		fmt.Fprintf(w, "  %s (%s, %v old, at second %.0f) took %v: %v until an auditor held it, %v more for the proof, %v to spread\n",
			f.Name, f.Shape, f.Age.Round(time.Second), f.Start.Sub(r.schedule.Zero).Seconds(), short(spread.Last),
			short(f.HeldBy.First), short(first-f.HeldBy.First), short(spread.Last-first))
		fmt.Fprintf(w, "    %s\n", r.wayOf(f))
		end := f.Start.Add(spread.Last)
		fmt.Fprintf(w, "    its relay, %s\n    the first auditor, %s\n    the last, %s\n",
			r.explain(f.Relay, f.Start, end), r.explain(spread.FirstAt, f.Start, end), r.explain(spread.LastAt, f.Start, end))
	}
	relays := slices.DeleteFunc(slices.Clone(r.ByRelay), func(h RelayHandIns) bool { return h.Acknowledged < fewSamples || r.node(h.Relay).Malicious })
	slices.SortFunc(relays, func(a, b RelayHandIns) int { return cmp.Compare(b.P99, a.P99) })
	for _, h := range relays[:min(lastShown, len(relays))] {
		fmt.Fprintf(w, "  1%% of hand-ins took over %v at %s\n", short(h.P99), r.explain(h.Relay, r.schedule.Zero, r.schedule.Zero.Add(r.Duration)))
	}
}

func (r *Report) node(name string) (u fleet.Usage) {
	if i := slices.IndexFunc(r.Nodes, func(u fleet.Usage) bool { return u.Name == name }); i >= 0 {
		u = r.Nodes[i]
	}
	return u
}

// explain says what a node and its machine did in the intervals of a span, and which cause of delay that suggests.
func (r *Report) explain(name string, from, to time.Time) string {
	u := r.node(name)
	at := slices.IndexFunc(r.Machines, func(m timeline.Machine) bool { return m.Index == u.Machine })
	if at < 0 || len(u.Intervals) == 0 {
		return name + ": no figures"
	}
	machine, first, end := r.Machines[at], r.schedule.At(from), r.schedule.At(to)+1
	spent, seconds := timeline.Sum(u.Intervals[first:end]), r.schedule.Length.Seconds()*float64((end-first)*max(u.HasCores, 1))
	busy, queued, stolen := share(spent.CPU().Seconds(), seconds), share(spent.Queued.Seconds(), seconds), stolenShare(coresOf(machine.Intervals[first:end]))
	usual := rank(column(r.Machines, func(m timeline.Machine) time.Duration { return m.Verify }), 0.5)

	var causes []string
	if slices.ContainsFunc(r.faults, func(f record.Fault) bool { return f.Node == name && f.From.Before(to) && f.To.After(from) }) {
		causes = append(causes, "a fault")
	}
	if busy >= fullCore {
		causes = append(causes, "more work")
	}
	if stolen >= muchStolen || float64(machine.Verify) >= slowProcessor*float64(usual) {
		causes = append(causes, "a slower machine")
	}
	if queued >= longQueue {
		causes = append(causes, "a wait for a core")
	}
	return fmt.Sprintf("%s: %s (%.0f%% busy, %.0f%% in the run queue; on %s, %.0f%% stolen, %v a check)",
		name, cmp.Or(strings.Join(causes, ", "), "waited for others"), busy, queued, machine.Host, stolen, machine.Verify.Round(time.Microsecond))
}

// spans gives each fault once, and ends those that never did with the record.
func spans(facts *record.Record) (faults []record.Fault) {
	for _, f := range facts.Faults {
		hasEnded := func(g record.Fault) bool { return g.Node == f.Node && g.From.Equal(f.From) && !g.To.IsZero() }
		if f.To.IsZero() && slices.ContainsFunc(facts.Faults, hasEnded) {
			continue
		}
		if f.To.IsZero() {
			f.To = facts.End
		}
		faults = append(faults, f)
	}
	return faults
}
