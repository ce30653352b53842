package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"keelstone.example/treepollen/internal/rig/load"
	"keelstone.example/treepollen/internal/rig/timeline"
)

// aftermath is how long after an interval a driver's delay can still make that interval's hand-ins late.
const aftermath = 2

// secondsOf returns the seconds of an interval, and some more, as far as there are any.
func (r *Report) secondsOf(i, more int, seconds []load.Second) []load.Second {
	return seconds[min(r.firstSecond(i), len(seconds)):min(r.firstSecond(i+1)+more, len(seconds))]
}

func (r *Report) firstSecond(i int) int {
	return int(time.Duration(i) * r.schedule.Length / time.Second)
}

// keptUp goes by a driver's own timers, and never by how its hand-ins fared.
func (r *Report) keptUp(driver Part, i int) bool {
	clients := slices.DeleteFunc(slices.Clone(driver.Rig), func(p timeline.Process) bool { return p.Task == "logs" || p.Task == "observer" })
	return max(rigDuring(i, clients).Late, load.SumSeconds(r.secondsOf(i, aftermath, driver.Seconds)).Lag) < rigLate
}

// writeDrivers sets the hand-ins of the drivers that kept up beside those of all. Where the first were late, the rig is not to blame.
func (r *Report) writeDrivers(w io.Writer) {
	if len(r.drivers) < 2 {
		return
	}
	writeTable(w, "until\tall: in 2 s %\tdrivers that kept up\ttheirs: in 1 s %\tin 2 s %\tlate\tmost at\tdrivers behind (% stolen)", func(row rowWriter) {
		for i := range r.schedule.Count {
			var seconds []load.Second
			var behind []string
			lateAt := map[string]int64{}
			for _, driver := range r.drivers {
				if !r.keptUp(driver, i) {
					host := driver.Hosts[0]
					behind = append(behind, fmt.Sprintf("%s (%.0f)", host.Host, stolenShare(host.Intervals[i])))
					continue
				}
				seconds = append(seconds, r.secondsOf(i, 0, driver.Seconds)...)
				for _, t := range driver.Tallies {
					for second := r.firstSecond(i); second < r.firstSecond(i+1); second++ {
						lateAt[t.Relay] += t.LateAt[second]
					}
				}
			}
			all, theirs := r.handInsDuring(i), load.SumSeconds(seconds)
			row("%v\t%.3f\t%d of %d\t%.3f\t%.3f\t%d\t%s\t%s", r.endOf(i), percent(all.Within[1], all.Offered), len(r.drivers)-len(behind), len(r.drivers),
				percent(theirs.Within[0], theirs.Offered), percent(theirs.Within[1], theirs.Offered), theirs.Late, largest(lateAt, 3), cmp.Or(strings.Join(behind, ", "), "-"))
		}
	})
}

// largest names the few keys with the highest counts.
func largest[Count int64 | float64](counts map[string]Count, few int) string {
	names := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b)) })
	var named []string
	for _, name := range names[:min(few, len(names))] {
		if counts[name] >= 1 {
			named = append(named, fmt.Sprintf("%s: %.0f", name, float64(counts[name])))
		}
	}
	return cmp.Or(strings.Join(named, ", "), "-")
}
