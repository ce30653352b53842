package report

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"keelstone.example/treepollen/internal/machine/timing"
	"keelstone.example/treepollen/internal/rig/fleet"
	"keelstone.example/treepollen/internal/rig/procstat"
	"keelstone.example/treepollen/internal/rig/record"
	"keelstone.example/treepollen/internal/rig/timeline"
)

// writeRoles shows each role's nodes up to the 90%, by their use of a core, and the busiest apart.
func (r *Report) writeRoles(w io.Writer) {
	writeTable(w, "% of their cores' time\tnodes\tcomputing\tkernel\trun queue\tidle\tin writes to peers\tin syncs", func(write rowWriter) {
		row := func(name string, nodes []fleet.Usage) {
			var seconds float64
			for _, u := range nodes {
				seconds += r.Duration.Seconds() * float64(max(u.HasCores, 1))
			}
			sum := total(nodes...)
			user, kernel, queued := 100*sum.User.Seconds()/seconds, 100*sum.System.Seconds()/seconds, 100*sum.Queued.Seconds()/seconds
			write("%s\t%d\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f", name, len(nodes), user, kernel, queued, max(100-user-kernel-queued, 0),
				100*sum.Phases[timing.Send.Name].Seconds/seconds, 100*sum.Phases[timing.Sync.Name].Seconds/seconds)
		}
		for _, role := range []string{record.Relay, record.Auditor} {
			nodes := r.honest(role)
			if len(nodes) == 0 {
				continue
			}
			slices.SortFunc(nodes, func(a, b fleet.Usage) int { return cmp.Compare(a.Cores, b.Cores) })
			most := (9*len(nodes) + 9) / 10
			if row(role+"s up to the 90%", nodes[:most]); most < len(nodes) {
				row("the others", nodes[most:])
			}
			row(nodes[len(nodes)-1].Name, nodes[len(nodes)-1:])
		}
	})
	fmt.Fprintln(w, "  (The run queue adds up a node's threads. The last two columns overlap the others.)")
	all := total(r.honest("")...)
	writeWaits(w, all, "A hand-in at its relay", timing.HandIn, func(p *timing.Phase) time.Duration {
		return time.Duration(all.Phases[p.Name].Seconds / float64(all.Phases[timing.HandIn.Name].Count()) * float64(time.Second))
	}, "the rest")
	writeWaits(w, all, "A head until its first offer", timing.Offer, func(p *timing.Phase) time.Duration { return all.Phases[p.Name].Mean() }, "the backlog and the beat")
	writeWaits(w, all, "From there to its receipt", timing.Trip, func(p *timing.Phase) time.Duration { return all.Phases[p.Name].Mean() }, "the wires, repeats and the way back")
}

// writeWaits divides a phase's mean among the phases within it.
func writeWaits(w io.Writer, all timeline.Interval, what string, whole *timing.Phase, partOf func(*timing.Phase) time.Duration, rest string) {
	mean := all.Phases[whole.Name].Mean()
	if mean == 0 {
		return
	}
	var shares []string
	left := mean
	for _, p := range timing.Phases {
		if p.Within == whole {
			shares, left = append(shares, fmt.Sprintf("%s %.0f%%", p.Name, percent(int64(partOf(p)), int64(mean)))), left-partOf(p)
		}
	}
	fmt.Fprintf(w, "%s takes %v: %s, %s %.0f%%\n", what, short(mean), strings.Join(shares, ", "), rest, percent(int64(max(left, 0)), int64(mean)))
}

func share(part, whole float64) float64 {
	if whole == 0 {
		return 0
	}
	return 100 * part / whole
}

func busyShare(c procstat.Cores) float64   { return share(c.Busy+c.Stolen, c.Total()) }
func stolenShare(c procstat.Cores) float64 { return share(c.Stolen, c.Total()) }

func coresOf(intervals []procstat.Cores) (sum procstat.Cores) {
	for _, c := range intervals {
		sum = sum.Plus(c)
	}
	return sum
}

func (r *Report) writeMachines(w io.Writer) {
	if len(r.Machines) == 0 {
		return
	}
	writeTable(w, fmt.Sprintf("%d machines\thalf\t90%%\tlast\tat", len(r.Machines)), func(write rowWriter) {
		row := func(name string, of func(timeline.Machine) float64) {
			values := column(r.Machines, of)
			write("%s\t%.0f\t%.0f\t%.0f\t%s", name, rank(values, 0.5), rank(values, 0.9), rank(values, 1), r.Machines[slices.Index(values, slices.Max(values))].Host)
		}
		row("not idle, %", func(m timeline.Machine) float64 { return busyShare(coresOf(m.Intervals)) })
		row("stolen by their hosts, %", func(m timeline.Machine) float64 { return stolenShare(coresOf(m.Intervals)) })
		row("µs for a signature check", func(m timeline.Machine) float64 { return float64(m.Verify) / float64(time.Microsecond) })
	})
}
