package check

import (
	"maps"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/rig/record"
)

// recoveryTime leaves room for an auditor to fill an empty disk on a machine that has no core to spare.
const recoveryTime = time.Minute

// RecoveryRule names the verdict on how soon nodes work again.
const RecoveryRule = "a node answers again after its faults, and a relay at each roll call"

// checkRecovery asks that a node works again each time that its faults are over, and a relay also
// at each roll call. No other rule misses a mute relay, since its clients go on to the next.
func (f *facts) checkRecovery() Verdict {
	v := newVerdict(RecoveryRule)
	own, answers := map[string]faults{}, map[string][]record.Probe{}
	for _, fault := range f.faults {
		if f.honest(fault.Node) {
			own[fault.Node] = append(own[fault.Node], fault)
		}
	}
	rollCalls := map[string][]time.Time{}
	for _, p := range f.Probes {
		if p.Answered.IsZero() {
			rollCalls[p.Node] = append(rollCalls[p.Node], p.Sent)
		} else {
			answers[p.Node] = append(answers[p.Node], p)
		}
	}
	shortages := f.shortages()
	for _, node := range slices.Sorted(maps.Keys(own)) {
		for _, calm := range own[node].calms(f.End) {
			f.awaitAnswer(&v, node, "its fault ended", calm, answers[node], shortages)
		}
		if own[node].lasting() {
			v.Excused["node with a fault that was never undone"]++
		}
	}
	for _, node := range slices.Sorted(maps.Keys(rollCalls)) {
		for _, at := range rollCalls[node] {
			if calm := own[node].calmFrom(at, f.End); calm.to.After(at) {
				f.awaitAnswer(&v, node, "the roll call", calm, answers[node], shortages)
			}
		}
	}
	return v
}

// calmFrom returns the span from a moment to the next fault. It is empty if a fault is in force then.
func (all faults) calmFrom(at, end time.Time) span {
	for _, fault := range all {
		if fault.To.IsZero() || fault.To.After(at) {
			end = earliest(end, latest(at, fault.From))
		}
	}
	return span{at, end}
}

func (f *facts) awaitAnswer(v *Verdict, node, cause string, calm span, answers []record.Probe, shortages []span) {
	mute, answered := calm, false
	for _, p := range answers {
		if !p.Sent.Before(mute.from) && !p.Answered.After(mute.to) {
			mute.to, answered = p.Answered, true
		}
	}
	waited, short := mute.to.Sub(mute.from), false
	for _, s := range shortages {
		waited -= max(0, earliest(s.to, mute.to).Sub(latest(s.from, mute.from)))
		short = short || s.to.Equal(f.End)
	}
	what := "%s had not answered %v after " + cause + " at %s"
	switch waited, ended := waited.Round(time.Millisecond), calm.from.Format("15:04:05.000"); {
	case waited > min(recoveryTime, f.Deadline):
		if v.fail(what, node, waited, ended); !answered && !short && !calm.to.Before(f.End) {
			v.Mute = append(v.Mute, node)
		}
	case answered:
		v.pass()
	case calm.to.Before(f.End):
		v.Excused["struck again before it had answered"]++
	case short:
		v.Excused["too few relays are left to make copies"]++
	default:
		v.wait(what, node, waited, ended)
	}
}

// calms lists the spans before end that follow one of the faults, and that none of them touches.
func (all faults) calms(end time.Time) (found []span) {
	var over time.Time
	for _, fault := range slices.SortedFunc(slices.Values(all), func(a, b record.Fault) int { return a.From.Compare(b.From) }) {
		if !over.IsZero() && over.Before(earliest(fault.From, end)) {
			found = append(found, span{over, earliest(fault.From, end)})
		}
		over = latest(over, earliest(fault.To, end))
	}
	if over.Before(end) {
		found = append(found, span{over, end})
	}
	return found
}

// shortages lists the spans in which too few honest relays worked for one of them to get its copies.
func (f *facts) shortages() (found []span) {
	honest := 0
	for name, node := range f.nodes {
		if node.Role == record.Relay && f.honest(name) {
			honest++
		}
	}
	out, moments := faults{}, []time.Time{f.End}
	for _, fault := range f.faults {
		if f.nodes[fault.Node].Role == record.Relay && f.honest(fault.Node) && fault.Kind != record.ClockWrong {
			fault.From, fault.To = earliest(fault.From, f.End), earliest(fault.To, f.End)
			out, moments = append(out, fault), append(moments, fault.From, fault.To)
		}
	}
	slices.SortFunc(moments, time.Time.Compare)
	moments = slices.CompactFunc(moments, time.Time.Equal)
	for i, at := range moments[:len(moments)-1] {
		missing := map[string]bool{}
		for _, fault := range out {
			if !fault.From.After(at) && fault.To.After(at) {
				missing[fault.Node] = true
			}
		}
		if honest-len(missing) <= f.crowds.copies {
			found = append(found, span{at, moments[i+1]})
		}
	}
	return found
}
