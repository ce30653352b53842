package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"keelstone.example/treepollen/internal/rig/check"
	"keelstone.example/treepollen/internal/rig/fleet"
	"keelstone.example/treepollen/internal/rig/load"
	"keelstone.example/treepollen/internal/rig/record"
)

// Text lays the report out for people. If brief is set, it has only the slowest forks, and a summary
// in place of a row for each node.
func (r *Report) Text(brief bool) string {
	var b strings.Builder
	verdicts := *r.Check
	verdicts.Forks = nil
	fmt.Fprintf(&b, "Scenario %s, seed %d\n\n%s\n", r.Scenario, r.Seed, &verdicts)
	r.writeExposure(&b, brief)
	r.writeLatencies(&b, "Hand-ins", r.HandIns)
	r.writeShares(&b)
	r.writeLatencies(&b, "At attacked relays", r.Targeted)
	r.writeFates(&b)
	r.writeCensus(&b)
	if r.HandIns.Acknowledged > 0 {
		fmt.Fprintln(&b, r.Cost)
		fmt.Fprintf(&b, "  with the nodes' work for %.3f polls and %.3f look-ups of the checker\n", r.Cost.Polls, r.Cost.LookUps)
	}
	for _, u := range r.Nodes {
		for _, kind := range slices.Sorted(maps.Keys(u.Floods)) {
			writeFlood(&b, u.Name, kind, u.Floods[kind])
		}
	}
	r.writeLateness(&b, brief)
	r.writeTimeline(&b)
	writeTable(&b, "node\tCPU %\tmemory MiB\tdisk MiB\tsockets\ttraffic KiB/s\tstarts", func(row rowWriter) { r.writeNodes(row, brief) })
	if len(r.Unfinished) > 0 {
		fmt.Fprintf(&b, "\nNo figures from machines %v\n", r.Unfinished)
	}
	b.WriteString("\n")
	for _, failure := range r.failures() {
		fmt.Fprintf(&b, "FAILED %s, seed %d: %s\n", r.Scenario, r.Seed, failure)
	}
	if r.Passed {
		return b.String() + "PASS\n"
	}
	return b.String() + "FAIL\n"
}

func (r *Report) writeCensus(b *strings.Builder) {
	if s := r.Signatures; s != nil {
		fmt.Fprintf(b, "Signatures: each of %d acknowledged heads is at %d relays or more; %d are only in pages\n", s.Heads, s.Relays, s.OnlyInPages)
	}
	c := r.Census
	if c == nil {
		return
	}
	fmt.Fprintf(b, "Copies: each of %d old heads is at %d auditors and %d relays, or more\n", c.Heads, c.Auditors, c.Relays)
	if c.EvenShare > 0 {
		fmt.Fprintf(b, "The last edition moved %d copies among auditors: %.2f even shares\n", c.Moved, float64(c.Moved)/c.EvenShare)
	}
}

// failures has a line for each verdict and expectation that keeps the run from passing.
func (r *Report) failures() (lines []string) {
	for _, v := range slices.Concat(r.Check.Promises[:], r.Check.Rules) {
		if v.State == check.Violated || v.State == check.Undecided {
			lines = append(lines, fmt.Sprintf("%s: %s: %s", v.State, v.Name, v.Examples[0]))
		}
	}
	return append(lines, r.Missed...)
}

func (r *Report) writeExposure(b *strings.Builder, brief bool) {
	const slowest = 5
	forks := slices.SortedFunc(slices.Values(r.Check.Forks), func(a, b check.Exposure) int {
		return cmp.Compare(ExposureOf(b), ExposureOf(a))
	})
	if len(forks) == 0 {
		return
	}
	_, _, afterHeal := r.Check.Worst()
	if slices.ContainsFunc(forks, func(f check.Exposure) bool { return f.Holding < f.Auditors }) {
		fmt.Fprintf(b, "Exposure of %d forks: no median or worst, since some did not reach every auditor\n", len(forks))
	} else {
		fmt.Fprintf(b, "Exposure of %d forks: median %.2f s, worst %.2f s, worst after an outage %.2f s\n",
			len(forks), ExposureOf(forks[len(forks)/2]).Seconds(), ExposureOf(forks[0]).Seconds(), afterHeal.Seconds())
	}
	for i, f := range forks {
		if !brief || i < slowest || f.Holding < f.Auditors {
			fmt.Fprintf(b, "  %v\n", f)
		}
	}
	b.WriteString("\n")
}

func (r *Report) writeLatencies(b *strings.Builder, title string, l load.Latencies) {
	if l.Offered == 0 {
		return
	}
	fmt.Fprintf(b, "%s: %d offered (%.0f/s), %d acknowledged, %d of them in time and %d after a retry\n",
		title, l.Offered, float64(l.Offered)/r.Duration.Seconds(), l.Acknowledged, l.InTime, l.Retried)
	fmt.Fprintf(b, "  latency: p50 %v, p99 %v, p99.9 %v, max %v\n", l.P50, l.P99, l.P999, l.Max)
	fmt.Fprintf(b, "  %d had no answer from their first relay; the rig shed %d, and was late by up to %v\n", l.Unanswered, l.Shed, l.Lag.Round(time.Millisecond))
	if l.AllDown > 0 {
		fmt.Fprintf(b, "  %d found all their relays down\n", l.AllDown)
	}
}

func writeFlood(b *strings.Builder, relay, kind string, rates map[string]float64) {
	total, channels := 0.0, []string{}
	for _, channel := range slices.Sorted(maps.Keys(rates)) {
		total, channels = total+rates[channel], append(channels, fmt.Sprintf("%s %.0f", channel, rates[channel]))
	}
	if total > 0 {
		fmt.Fprintf(b, "%s delivered %.0f %s: %s\n", relay, total, kind, strings.Join(channels, ", "))
	}
}

type rowWriter func(format string, cells ...any)

// writeTable aligns cells, which tabs separate.
func writeTable(w io.Writer, heading string, fill func(rowWriter)) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintf(table, "\n%s\t\n", heading)
	fill(func(format string, cells ...any) { fmt.Fprintf(table, format+"\t\n", cells...) })
	_ = table.Flush() // the report is built in memory
}

func (r *Report) writeNodes(write rowWriter, brief bool) {
	row := func(name string, u fleet.Usage) {
		write("%s\t%.1f\t%.1f\t%.1f\t%d\t%.1f\t%d",
			name, 100*u.Cores, float64(u.Memory)/(1<<20), float64(u.Disk)/(1<<20), u.Sockets, u.Traffic/(1<<10), u.Starts)
	}
	for _, u := range r.Nodes {
		if u.Malicious {
			u.Name = "(malicious) " + u.Name
		}
		if !brief {
			row(u.Name, u)
		}
	}
	for _, role := range []string{record.Relay, record.Auditor} {
		honest := slices.DeleteFunc(slices.Clone(r.Nodes), func(u fleet.Usage) bool { return u.Role != role || u.Malicious })
		if len(honest) > 0 {
			row("median "+role, quantile(honest, 0.5))
			row("highest "+role, quantile(honest, 1))
		}
	}
}

// quantile takes each column by itself.
func quantile(nodes []fleet.Usage, q float64) fleet.Usage {
	of := func(column func(fleet.Usage) float64) float64 {
		slices.SortFunc(nodes, func(a, b fleet.Usage) int { return cmp.Compare(column(a), column(b)) })
		return column(nodes[int(q*float64(len(nodes)-1))])
	}
	return fleet.Usage{
		Cores:   of(func(u fleet.Usage) float64 { return u.Cores }),
		Traffic: of(func(u fleet.Usage) float64 { return u.Traffic }),
		Memory:  int64(of(func(u fleet.Usage) float64 { return float64(u.Memory) })),
		Disk:    int64(of(func(u fleet.Usage) float64 { return float64(u.Disk) })),
		Sockets: int(of(func(u fleet.Usage) float64 { return float64(u.Sockets) })),
		Starts:  int(of(func(u fleet.Usage) float64 { return float64(u.Starts) })),
	}
}
