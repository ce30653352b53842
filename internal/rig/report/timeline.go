package report

import (
	"fmt"
	"io"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/rig/fleet"
	"keelstone.example/treepollen/internal/rig/load"
	"keelstone.example/treepollen/internal/rig/record"
)

func percent(part, whole int64) float64 { return 100 * float64(part) / float64(max(1, whole)) }

// worstMinute returns the least percentage of good hand-ins in any 60 seconds, and when those began.
func worstMinute(seconds []load.Second, good func(load.Second) int64) (least float64, from int) {
	least = 100
	for i := range max(1, len(seconds)-59) {
		if sum := load.SumSeconds(seconds[i:min(i+60, len(seconds))]); sum.Offered > 0 && percent(good(sum), sum.Offered) < least {
			least, from = percent(good(sum), sum.Offered), i
		}
	}
	return least, from
}

func (r *Report) writeShares(w io.Writer) {
	all := load.SumSeconds(r.BySecond)
	for i := range all.Within {
		least, from := worstMinute(r.BySecond, func(s load.Second) int64 { return s.Within[i] })
		fmt.Fprintf(w, "  acknowledged within %d s: %.3f%%; in the worst minute, from second %d: %.3f%%\n", i+1, percent(all.Within[i], all.Offered), from, least)
	}
}

func (r *Report) writeFates(w io.Writer) {
	f := r.Fates
	fmt.Fprintf(w, "Heads: %d taken by honest relays; let go at once %.2f%%", f.Taken, percent(f.LetGo[0], f.Taken))
	sum := f.LetGo[0]
	for i, after := range load.CollectAt {
		sum += f.LetGo[i+1]
		fmt.Fprintf(w, ", by %v %.2f%%", after, percent(sum, f.Taken))
	}
	fmt.Fprintf(w, "\n  %d were held, %d conflicting; %d tickets were forgotten; %d of %d victims got evidence\n",
		f.Held, f.Conflicting, f.Forgotten, r.Check.VictimsTold, len(r.Check.Forks))
	fmt.Fprintf(w, "  the checker follows one ordinary head in %d\n", r.FollowOneIn)
	if r.Check.LogRequests > 0 {
		fmt.Fprintf(w, "Logs: %d requests, %d of them about old ranges\n", r.Check.LogRequests, r.Check.OldLogRequests)
	}
}

// writeTimeline shows whether acknowledgements, memory and disks stay flat.
func (r *Report) writeTimeline(w io.Writer) {
	const heading = "until\tin 1 s %\tin 2 s %\trelay memory\trelay disk\tauditor memory\tauditor disk"
	memory, disk := func(p fleet.Point) int64 { return p.Memory }, func(p fleet.Point) int64 { return p.Disk }
	writeTable(w, heading, func(row rowWriter) {
		for i := range fleet.Points {
			sum := load.SumSeconds(r.BySecond[i*len(r.BySecond)/fleet.Points : (i+1)*len(r.BySecond)/fleet.Points])
			if sum.Offered > 0 {
				row("%v\t%.3f\t%.3f\t%s\t%s\t%s\t%s", (r.Duration * time.Duration(i+1) / fleet.Points).Round(time.Second),
					percent(sum.Within[0], sum.Offered), percent(sum.Within[1], sum.Offered),
					r.spread(record.Relay, i, memory), r.spread(record.Relay, i, disk),
					r.spread(record.Auditor, i, memory), r.spread(record.Auditor, i, disk))
			}
		}
	})
	fmt.Fprintln(w, "  (MiB, at the median and the highest honest node)")
}

func (r *Report) spread(role string, point int, of func(fleet.Point) int64) string {
	var values []int64
	for _, u := range r.Nodes {
		if u.Role == role && !u.Malicious && u.Timeline[point].Memory > 0 {
			values = append(values, of(u.Timeline[point]))
		}
	}
	if len(values) == 0 {
		return "-"
	}
	slices.Sort(values)
	return fmt.Sprintf("%d / %d", values[len(values)/2]>>20, slices.Max(values)>>20)
}
