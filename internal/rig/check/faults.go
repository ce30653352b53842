package check

import (
	"slices"
	"time"

	"keelstone.example/treepollen/internal/rig/record"
)

// faults has one entry for each fault. To is zero if it never ended.
type faults []record.Fault

var outages = []record.FaultKind{record.Down, record.Paused, record.Cut, record.DiskLost}

func mergeFaults(reports []record.Fault) (merged faults) {
	type identity struct {
		node string
		kind record.FaultKind
		from int64
	}
	index := map[identity]int{}
	for _, fault := range reports {
		if fault.Kind == record.DiskLost {
			fault.To = latest(fault.To, fault.From) // an instant, unless it says otherwise
		}
		id := identity{fault.Node, fault.Kind, fault.From.UnixNano()}
		if i, known := index[id]; known {
			merged[i].To = latest(merged[i].To, fault.To)
		} else {
			index[id] = len(merged)
			merged = append(merged, fault)
		}
	}
	return merged
}

// of returns the node's faults of the given kinds that touch the span from..to.
func (all faults) of(node string, from, to time.Time, kinds ...record.FaultKind) (found faults) {
	for _, fault := range all {
		if fault.Node == node && slices.Contains(kinds, fault.Kind) && !fault.From.After(to) && (fault.To.IsZero() || !fault.To.Before(from)) {
			found = append(found, fault)
		}
	}
	return found
}

// lasting reports whether one of the faults never ended.
func (all faults) lasting() bool {
	return slices.ContainsFunc(all, func(fault record.Fault) bool { return fault.To.IsZero() })
}

// spare reports whether no fault, of any node, lies between from and to.
func (all faults) spare(from, to time.Time) bool {
	return !slices.ContainsFunc(all, func(fault record.Fault) bool {
		return fault.From.Before(to) && (fault.To.IsZero() || fault.To.After(from))
	})
}

// lastEnd returns when the last of the faults that were over by t ended.
func (all faults) lastEnd(t time.Time) (end time.Time) {
	for _, fault := range all {
		if !fault.To.After(t) {
			end = latest(end, fault.To)
		}
	}
	return end
}

// connected reports whether the node works at the end of the record.
func (f *facts) connected(node string) bool {
	return !f.faults.of(node, f.End, f.End, outages...).lasting()
}

// mayHaveHeirs reports whether the relay's lease can have lapsed between from
// and to. It was last renewed some time before the fault, so half a lease of
// silence is enough.
func (f *facts) mayHaveHeirs(relay string, from, to time.Time) bool {
	var silent time.Duration
	for _, fault := range f.faults.of(relay, from, to, record.Down, record.Paused, record.Cut, record.Hindered) {
		silent += earliest(fault.To, to).Sub(fault.From)
	}
	return silent >= f.Lease/2
}
