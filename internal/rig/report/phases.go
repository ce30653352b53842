package report

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"keelstone.example/treepollen/internal/machine/timing"
	"keelstone.example/treepollen/internal/rig/check"
	"keelstone.example/treepollen/internal/rig/fleet"
	"keelstone.example/treepollen/internal/rig/record"
	"keelstone.example/treepollen/internal/rig/scenario"
	"keelstone.example/treepollen/internal/rig/timeline"
)

// Table says where the time went: the run beside its limits, its phases, what the nodes and machines did, and who was last.
func (r *Report) Table() string {
	var b strings.Builder
	fmt.Fprintf(&b, "Where the time went: scenario %s, seed %d, %v\n", r.Scenario, r.Seed, r.Duration)
	r.writeLimits(&b)
	r.writeForkPhases(&b)
	r.writeSwallowed(&b)
	r.writePhases(&b)
	r.writeMethods(&b)
	r.writeRoles(&b)
	r.writeMachines(&b)
	r.writeLast(&b)
	r.writeIntervals(&b)
	r.writeDrivers(&b)
	r.writeRigDelay(&b)
	return b.String()
}

// short keeps three digits.
func short(d time.Duration) time.Duration {
	unit := time.Duration(1)
	for d/unit >= 1000 {
		unit *= 10
	}
	return d.Round(unit)
}

// rank returns the value that a share q of the values do not exceed.
func rank[T cmp.Ordered](values []T, q float64) (value T) {
	if len(values) == 0 {
		return value
	}
	return slices.Sorted(slices.Values(values))[int(math.Ceil(q*float64(len(values))))-1]
}

// tail is three cells: the half, the 90% and the last.
func tail(values []time.Duration) string {
	return fmt.Sprintf("%v\t%v\t%v", short(rank(values, 0.5)), short(rank(values, 0.9)), short(rank(values, 1)))
}

func column[Row, Cell any](rows []Row, cell func(Row) Cell) (cells []Cell) {
	for _, row := range rows {
		cells = append(cells, cell(row))
	}
	return cells
}

// honest returns the honest nodes of a role, or of both.
func (r *Report) honest(role string) []fleet.Usage {
	return slices.DeleteFunc(slices.Clone(r.Nodes), func(u fleet.Usage) bool { return u.Malicious || role != "" && u.Role != role })
}

// total adds up all intervals of some nodes.
func total(nodes ...fleet.Usage) (sum timeline.Interval) {
	for _, u := range nodes {
		sum.Add(timeline.Sum(u.Intervals))
	}
	return sum
}

// exposedForks leaves out those that did not reach every auditor, whose times mean little.
func (r *Report) exposedForks() []check.Exposure {
	return slices.DeleteFunc(slices.Clone(r.Check.Forks), func(f check.Exposure) bool { return f.Holding < f.Auditors })
}

func (r *Report) writeForkPhases(w io.Writer) {
	forks := r.exposedForks()
	if missing := len(r.Check.Forks) - len(forks); missing > 0 {
		fmt.Fprintf(w, "\n%d of %d forks did not reach every auditor, and are in none of these figures\n", missing, len(r.Check.Forks))
	}
	if len(forks) == 0 {
		return
	}
	// The proof of a head that is ahead of its log waits for the log to grow.
	provable := slices.DeleteFunc(slices.Clone(forks), func(f check.Exposure) bool { return f.Shape == scenario.Larger || f.Proving == 0 })
	writeTable(w, "from a fork's hand-in until\tforks\thalf\t90%\tlast", func(write rowWriter) {
		row := func(name string, forks []check.Exposure, of func(check.Exposure) time.Duration) {
			write("%s\t%d\t%s", name, len(forks), tail(column(forks, of)))
		}
		spread := func(what string, forks []check.Exposure, of func(check.Exposure) check.Spread) {
			row(what+" by the first auditor", forks, func(f check.Exposure) time.Duration { return of(f).First })
			row("by half of them", forks, func(f check.Exposure) time.Duration { return of(f).Half })
			row("by 90%", forks, func(f check.Exposure) time.Duration { return of(f).Most })
			row("by the last", forks, func(f check.Exposure) time.Duration { return of(f).Last })
		}
		row("its relay answered", forks, func(f check.Exposure) time.Duration { return f.Answered })
		spread("held", forks, func(f check.Exposure) check.Spread { return f.HeldBy })
		spread("proven", provable, func(f check.Exposure) check.Spread { return f.ProvenBy })
	})
}

// fewSamples say too little of a node to call it the last.
const fewSamples = 20

func (r *Report) writePhases(w io.Writer) {
	type nodeMean struct {
		name string
		mean time.Duration
	}
	nodes := r.honest("")
	totals, all := column(nodes, func(u fleet.Usage) timeline.Interval { return total(u) }), total(nodes...)
	writeTable(w, "phase\ta second\tmean\ttypical\t90%\tslowest 1%\tnodes' means: half\t90%\tlast\tat", func(row rowWriter) {
		for _, phase := range timing.Phases {
			h := all.Phases[phase.Name]
			if h.Count() == 0 {
				continue
			}
			var means []nodeMean
			for i, u := range nodes {
				if own := totals[i].Phases[phase.Name]; own.Count() >= min(fewSamples, max(h.Count()/int64(len(nodes)), 1)) {
					means = append(means, nodeMean{u.Name, own.Mean()})
				}
			}
			last := slices.MaxFunc(means, func(a, b nodeMean) int { return cmp.Compare(a.mean, b.mean) })
			row("%s\t%.0f\t%v\t%v\t%v\t%v\t%s\t%s", phase.Name, float64(h.Count())/r.Duration.Seconds(), short(h.Mean()),
				short(h.Quantile(0.5)), short(h.Quantile(0.9)), short(h.Quantile(0.99)),
				tail(column(means, func(m nodeMean) time.Duration { return m.mean })), last.name)
		}
	})
	fmt.Fprintf(w, "Heads that ended at the door: %s\n", doorShare(total(r.honest(record.Relay)...)))
}

func (r *Report) writeMethods(w io.Writer) {
	for _, role := range []string{record.Relay, record.Auditor} {
		rates := map[string]float64{}
		for name, frames := range total(r.honest(role)...).Values {
			if method, ok := strings.CutSuffix(name, timeline.MethodFrames); ok {
				rates[method] = frames / r.Duration.Seconds()
			}
		}
		fmt.Fprintf(w, "Frames a second from all %ss, without the replies to calls: %s\n", role, largest(rates, 10))
	}
}

func doorShare(relays timeline.Interval) string {
	heads := relays.Values["intake_heads_total"]
	if heads == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f%%", 100*(1-relays.Values["mix_heads_total"]/heads))
}
