package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/rig/load"
)

// RelayHandIns is how the hand-ins fared that went first to one relay.
type RelayHandIns struct {
	Relay string `json:"relay"`
	load.Latencies
	// LateAt counts the late ones by the second in which they were due.
	LateAt map[int]int64 `json:"late_at,omitempty"`
}

func (h RelayHandIns) late() (count int64) {
	for _, n := range h.LateAt {
		count += n
	}
	return count
}

// byRelay merges the drivers' tallies. The relays with the most late hand-ins come first.
func byRelay(tallies []load.Tally) (relays []RelayHandIns, err error) {
	grouped := map[string][]load.Tally{}
	for _, t := range tallies {
		grouped[t.Relay] = append(grouped[t.Relay], t)
	}
	for relay, group := range grouped {
		h := RelayHandIns{Relay: relay, LateAt: map[int]int64{}}
		if h.Latencies, err = load.Sum(group); err != nil {
			return nil, err
		}
		for _, t := range group {
			for second, count := range t.LateAt {
				h.LateAt[second] += count
			}
		}
		relays = append(relays, h)
	}
	slices.SortFunc(relays, func(a, b RelayHandIns) int {
		return cmp.Or(cmp.Compare(b.late(), a.late()), cmp.Compare(b.Offered, a.Offered), cmp.Compare(a.Relay, b.Relay))
	})
	return relays, nil
}

// writeLateness shows when and where hand-ins were late, if any were.
func (r *Report) writeLateness(w io.Writer, brief bool) {
	const worstRelays = 10
	late := slices.DeleteFunc(slices.Clone(r.ByRelay), func(h RelayHandIns) bool { return len(h.LateAt) == 0 })
	if len(late) == 0 {
		return
	}
	const firstSeconds = 20
	rows := 0
	writeTable(w, "second\toffered\tlate\tat relays\tmost at\tthere\tslowest\trig late by", func(row rowWriter) {
		for second, s := range r.BySecond {
			hit := slices.DeleteFunc(slices.Clone(late), func(h RelayHandIns) bool { return h.LateAt[second] == 0 })
			if len(hit) > 0 && (!brief || rows < firstSeconds) {
				rows++
				worst := slices.MaxFunc(hit, func(a, b RelayHandIns) int { return cmp.Compare(a.LateAt[second], b.LateAt[second]) })
				row("%d\t%d\t%d\t%d\t%s\t%d\t%v\t%v", second, s.Offered, s.Late, len(hit), worst.Relay, worst.LateAt[second],
					s.Slowest.Round(time.Millisecond), s.Lag.Round(time.Millisecond))
			}
		}
	})
	if brief {
		late = late[:min(len(late), worstRelays)]
	}
	writeTable(w, "relay\thost\toffered\tlate\tin seconds\tunanswered\tretried\tp50\tp99\tCPU %", func(row rowWriter) {
		for _, h := range late {
			node, seconds := r.node(h.Relay), slices.Sorted(maps.Keys(h.LateAt))
			row("%s\t%s\t%d\t%d\t%s\t%d\t%d\t%v\t%v\t%.1f", h.Relay, node.Host, h.Offered, h.late(),
				fmt.Sprintf("%d of %d-%d", len(seconds), seconds[0], seconds[len(seconds)-1]),
				h.Unanswered, h.Retried, h.P50.Round(time.Millisecond), h.P99.Round(time.Millisecond), 100*node.Cores)
		}
	})
}
