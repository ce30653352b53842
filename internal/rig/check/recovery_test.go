package check_test

import (
	"fmt"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/check"
	"keelstone.example/treepollen/internal/rig/record"
)

const recovers = "a node answers again"

func (r *run) works(node string) { r.Probe(record.Probe{Node: node, Sent: r.now, Answered: r.now}) }

// strike lets a fault of some nodes begin and end.
func (r *run) strike(kind record.FaultKind, lasts time.Duration, nodes ...string) {
	for _, node := range nodes {
		r.Fault(record.Fault{Node: node, Kind: kind, From: r.now, To: r.now.Add(lasts)})
	}
	r.wait(lasts)
}

func TestRecovery(t *testing.T) {
	mute := []string{recovers}
	answersAfter := func(node string, d time.Duration) func(*run) {
		return func(r *run) {
			r.strike(record.Paused, time.Hour, node)
			r.wait(d)
			r.works(node)
		}
	}
	// relay-1 needs four of the six other honest relays.
	amidLosses := func(lost int) func(*run) {
		return func(r *run) {
			for i := range lost {
				r.Fault(record.Fault{Node: fmt.Sprint("relay-", 2+i), Kind: record.Down, From: r.now})
			}
			r.strike(record.Down, time.Second, "relay-1")
		}
	}
	afterShortage := func(d time.Duration) func(*run) {
		return func(r *run) {
			r.strike(record.Down, time.Second, "relay-1")
			r.wait(30 * time.Second)
			others := []string{"relay-2", "relay-3", "relay-4"}
			r.strike(record.Cut, time.Hour, others...)
			r.wait(d)
			for _, node := range append(others, "relay-1") {
				r.works(node)
			}
		}
	}
	struckTwice := func(gap time.Duration) func(*run) {
		return func(r *run) {
			r.strike(record.Paused, time.Second, "relay-1")
			r.wait(gap)
			answersAfter("relay-1", 0)(r)
		}
	}
	tellAll(t, []story{
		{"a relay in time", nil, answersAfter("relay-1", time.Minute)},
		{"a late relay", mute, answersAfter("relay-1", time.Minute+time.Second)},
		{"a late auditor", mute, answersAfter("auditor-1", time.Minute+time.Second)},
		{"a relay that hangs without a fault", mute, func(r *run) {
			r.works("relay-1")
			r.wait(time.Second)
			r.Probe(record.Probe{Node: "relay-1", Sent: r.now})
		}},
		{"a roll call that is answered", nil, func(r *run) {
			r.Probe(record.Probe{Node: "relay-1", Sent: r.now})
			r.works("relay-1")
		}},
		{"a roll call during a fault", nil, func(r *run) {
			r.Probe(record.Probe{Node: "relay-1", Sent: r.now.Add(time.Second)})
			answersAfter("relay-1", 0)(r)
		}},
		{"a malicious relay", nil, answersAfter("relay-8", time.Hour)},
		{"it acknowledges only what it knew", mute, func(r *run) {
			r.strike(record.Paused, time.Second, "relay-1")
			r.visitors("relay-1", 1)
		}},
		{"it answered only before the end of its fault", mute, func(r *run) {
			r.works("relay-1")
			r.strike(record.ClockWrong, time.Second, "relay-1")
		}},
		{"faults that overlap", nil, func(r *run) {
			r.Fault(record.Fault{Node: "relay-1", Kind: record.Down, From: r.now.Add(time.Second), To: r.now.Add(2 * time.Second)})
			answersAfter("relay-1", time.Second)(r)
		}},
		{"struck again at once", nil, struckTwice(time.Second)},
		{"mute until the next fault restarted it", mute, struckTwice(2 * time.Minute)},
		{"two others are lost for good", mute, amidLosses(2)},
		{"too few are left", nil, amidLosses(3)},
		{"the clock stops while too few work", nil, afterShortage(30 * time.Second)},
		{"and then goes on", mute, afterShortage(31 * time.Second)},
	})
}

func TestANodeThatStillHasTimeIsUndecided(t *testing.T) {
	r := newRun(t)
	r.strike(record.Down, time.Second, "relay-1")
	r.Fault(record.Fault{Node: "relay-1", Kind: record.Down, From: r.now.Add(time.Hour)}) // it will leave the directory
	r.wait(time.Second)
	expect(t, r.check(), check.Undecided, recovers)
}
