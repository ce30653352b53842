package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/rig/check"
	"keelstone.example/treepollen/internal/rig/fleet"
	"keelstone.example/treepollen/internal/rig/load"
	"keelstone.example/treepollen/internal/rig/record"
	"keelstone.example/treepollen/internal/rig/scenario"
)

func (r *Report) miss(format string, args ...any) {
	r.Missed = append(r.Missed, fmt.Sprintf(format, args...))
}

func (r *Report) expect(whole Part, facts *record.Record) {
	want := whole.Scenario.Expect
	r.expectForks(want, whole.Forks)
	if h := r.HandIns; float64(h.InTime) < want.AckShare*float64(h.Offered) {
		r.miss("%.3f%% of hand-ins were acknowledged in time, want %.3f%%", 100*float64(h.InTime)/float64(h.Offered), 100*want.AckShare)
	}
	if least, from := worstMinute(r.BySecond, func(s load.Second) int64 { return s.Offered - s.Late }); want.AckWithin.Duration > 0 && least < 100*want.AckShare {
		r.miss("in the minute from second %d, %.3f%% of hand-ins were acknowledged in time, want %.3f%%", from, least, 100*want.AckShare)
	}
	if share := percent(r.Fates.Released(), r.Fates.Taken); share < 100*want.LetGo {
		r.miss("%.3f%% of heads were let go, want %.3f%%", share, 100*want.LetGo)
	}
	provable := slices.DeleteFunc(slices.Clone(r.Check.Forks), func(f check.Exposure) bool { return f.Shape == scenario.Larger || f.Proving == 0 })
	if want.VictimsTold && r.Check.VictimsTold < len(provable) {
		r.miss("%d victims got evidence, want at least %d", r.Check.VictimsTold, len(provable))
	}
	for _, n := range r.Nodes {
		if n.Role == record.Relay && !n.Malicious {
			r.expectSize(n.Name, "memory", n.Memory, want.RelayMemoryMiB)
			r.expectSize(n.Name, "disk", n.PeakDisk(), want.RelayDiskMiB)
		}
		if !n.Malicious {
			r.expectSize(n.Name, "memory", n.Memory, want.MemoryMiB)
		}
		for _, trouble := range n.Troubles {
			r.miss("%s: %s", n.Name, trouble)
		}
	}
	r.Missed = slices.Concat(r.Missed, missingReports(want, facts), unexpectedReports(want, facts))
	r.expectForgers(whole, facts)
	r.expectCopies(want)
}

func (r *Report) expectCopies(want scenario.Expect) {
	c := cmp.Or(r.Census, new(fleet.Census))
	if want.Copies > 0 && (c.Heads == 0 || min(c.Auditors, c.Relays) < want.Copies) {
		r.miss("of %d old heads, some are at only %d auditors or %d relays, want %d", c.Heads, c.Auditors, c.Relays, want.Copies)
	}
	if s := cmp.Or(r.Signatures, new(fleet.Signatures)); want.Signatures > 0 && (s.OnlyInPages == 0 || s.Relays < want.Signatures) {
		r.miss("of %d acknowledged heads, %d are only in pages and some are at only %d relays, want some and %d", s.Heads, s.OnlyInPages, s.Relays, want.Signatures)
	}
	if want.MovedShares > 0 && (c.Moved == 0 || float64(c.Moved) > want.MovedShares*c.EvenShare) {
		r.miss("the last edition moved %d copies, want 1 to %.0f", c.Moved, want.MovedShares*c.EvenShare)
	}
}

func (r *Report) expectSize(node, of string, bytes, limitMiB int64) {
	if limitMiB > 0 && bytes > limitMiB<<20 {
		r.miss("%s took %d MiB of %s, want at most %d", node, bytes>>20, of, limitMiB)
	}
}

// ExposureOf is the time that counts for a fork: until it was proven everywhere, or held everywhere
// if no proof could exist when it was handed in.
func ExposureOf(f check.Exposure) time.Duration {
	if f.Shape == scenario.Larger {
		return f.Held
	}
	return max(f.Held, f.Proven)
}

func timesForks(want scenario.Expect) bool {
	return want.Exposure.Duration > 0 || want.Held.Duration > 0 || want.AfterHeal.Duration > 0
}

func (r *Report) expectForks(want scenario.Expect, planned int) {
	// The checker may excuse a fork, such as one that waits for a crowd. A goal for its time may not.
	timed := len(r.Check.Forks)
	if timed < planned && (timesForks(want) || timed == 0) {
		r.miss("only %d of %d forks could be timed", timed, planned)
	}
	over := func(what string, limit time.Duration, took func(check.Exposure) time.Duration) {
		late := slices.DeleteFunc(slices.Clone(r.Check.Forks), func(f check.Exposure) bool { return took(f) <= limit })
		if limit > 0 && len(late) > 0 {
			worst := slices.MaxFunc(late, func(a, b check.Exposure) int { return cmp.Compare(took(a), took(b)) })
			r.miss("%s of %d forks is over %v; the worst is %s at %v", what, len(late), limit, worst.Name, took(worst).Round(time.Millisecond))
		}
	}
	over("the exposure", want.Exposure.Duration, ExposureOf)
	over("the time until held", want.Held.Duration, func(f check.Exposure) time.Duration { return f.Held })
	over("the time after healing", want.AfterHeal.Duration, func(f check.Exposure) time.Duration { return f.AfterHeal })
}

func (r *Report) expectForgers(whole Part, facts *record.Record) {
	for _, accuser := range slices.Sorted(maps.Keys(whole.Forgers)) {
		for _, accused := range whole.Forgers[accuser] {
			if !slices.ContainsFunc(facts.Nodes, func(n record.Node) bool { return n.Name == accused && n.Malicious }) {
				r.miss("%s names %s, which is honest, as a forger", accuser, accused)
			}
		}
	}
	for _, target := range whole.Targets {
		if named, honest := whole.Forgers[target]; whole.Scenario.Expect.Forgers && honest && len(named) == 0 {
			r.miss("%s was attacked, and names no forger", target)
		}
	}
}

// byName puts relays first, and relay-2 before relay-10.
func byName(a, b fleet.Usage) int {
	return cmp.Or(cmp.Compare(b.Role, a.Role), cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name))
}
