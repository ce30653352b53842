package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"keelstone.example/treepollen/internal/rig/simlog"
)

// Limits of a scenario.
const (
	MaxNodes   = 1000
	MaxClients = 1 << 26
	maxRate    = 1e6
	maxForks   = 100_000
	maxLength  = 24 * time.Hour

	maxHeadsPerHour = 1_000_000
)

// problems collects everything that is wrong with a file, so that one attempt shows it all.
type problems []error

func (p *problems) unless(ok bool, format string, args ...any) {
	if !ok {
		*p = append(*p, fmt.Errorf(format, args...))
	}
}

func oneOf[T ~string](p *problems, field string, value T, allowed ...T) {
	p.unless(slices.Contains(allowed, value), "%s is %q, want one of %q", field, value, allowed)
}

func within[T cmp.Ordered](p *problems, field string, value, low, high T) {
	p.unless(low <= value && value <= high, "%s is %v, want %v to %v", field, value, low, high)
}

func (s *Scenario) validate() error {
	p := new(problems)
	p.unless(s.Version == Version, "version is %d, want %d", s.Version, Version)
	within(p, "warmup", s.Warmup.Duration, 0, maxLength)
	within(p, "duration", s.Duration.Duration, time.Second, maxLength)
	within(p, "settle", s.Settle.Duration, 0, maxLength)
	within(p, "network.relays", s.Network.Relays, 3, MaxNodes-1)
	within(p, "network.auditors", s.Network.Auditors, 1, MaxNodes-s.Network.Relays)
	within(p, "network.zones", s.Network.Zones, 0, s.Network.Relays)
	within(p, "network.standard_logs", s.Network.StandardLogs, 0, len(standardLogs))
	p.unless(s.Network.StandardLogs+len(s.Logs) > 0, "there is no log")
	within(p, "network.history", s.Network.History.Duration, 0, Oldest)
	within(p, "network.disk_budget_mib", s.Network.DiskBudgetMiB, 0, 1<<20)
	p.unless(s.Expect.Signatures == 0 || s.Network.History.Duration > 0, "expect.signatures needs network.history")
	p.unless(s.Network.History.Duration == 0 || len(s.Changes) == 0, "network.history does not go with change")
	p.unless(!s.Expect.LookUpLater || s.Network.Window.Duration == 0, "expect.look_up_later does not go with network.window")
	within(p, "load.round_trip", s.Load.RoundTrip.Duration, 0, time.Second)
	within(p, "expect.ack_share", s.Expect.AckShare, 0, 1)
	within(p, "expect.let_go", s.Expect.LetGo, 0, 1)
	within(p, "expect.copies", s.Expect.Copies, 0, s.Network.Auditors)
	p.unless(s.Expect.MovedShares == 0 || s.Expect.MovedShares > 0 && len(s.Changes) > 0 && len(s.Faults) == 0, "expect.moved_shares must be positive, and needs a change and no faults")
	s.validateStored(p)
	s.validateLoad(p)
	s.validateLogs(p)
	s.validateForks(p)
	s.validateFaults(p)
	for _, m := range s.Malicious {
		p.unless(len(m.Ranks)+len(m.Nodes) > 0 && len(m.Behave) > 0, "malicious needs behave, and ranks or nodes")
		for _, rank := range m.Ranks {
			within(p, "malicious.ranks", rank, 1, s.Network.Relays)
		}
		within(p, "malicious.forged_rate", m.ForgedRate, 0, maxRate)
		within(p, "malicious.replay_rate", m.ReplayRate, 0, maxRate)
	}
	for _, c := range s.Changes {
		within(p, "change.at", c.At.Duration, 0, s.Duration.Duration)
	}
	p.unless(slices.IsSortedFunc(s.Changes, func(a, b Change) int { return cmp.Compare(a.At.Duration, b.At.Duration) }), "changes are out of order")
	return errors.Join(*p...)
}

func (s *Scenario) validateStored(p *problems) {
	if s.Stored == (Stored{}) {
		return
	}
	p.unless(slices.ContainsFunc(s.Logs, func(l Log) bool { return l.Name == s.Stored.Log && l.Timestamped }), "stored.log must name a log with timestamped = true")
	p.unless(s.Network.Auditors == 3, "stored needs three auditors, so that each is home to every head")
	p.unless(s.Network.History.Duration == 0 && len(s.Changes) == 0, "stored goes neither with network.history nor with change")
	within(p, "stored.heads", s.Stored.Heads, 0, 100_000_000)
	within(p, "stored.over", s.Stored.Over.Duration, time.Second, Oldest)
}

func (s *Scenario) validateLoad(p *problems) {
	l := s.Load
	within(p, "load.rate", l.Rate, 0, maxRate)
	within(p, "load.clients", l.Clients, 1, MaxClients)
	within(p, "load.new_connections", l.NewConnections, 0, 1)
	within(p, "load.private_rate", l.PrivateRate, 0, 10_000)
	within(p, "load.bad_heads", l.BadHeads, 0, 1)
	var previous time.Duration
	for _, step := range l.Steps {
		within(p, "load.step.at", step.At.Duration, previous, s.Duration.Duration)
		within(p, "load.step.rate", step.Rate, 0, maxRate)
		previous = step.At.Duration
	}
}

func (s *Scenario) validateLogs(p *problems) {
	oneOf(p, "network.log_api", cmp.Or(s.Network.LogAPI, simlog.Tiles), simlog.APIs()...)
	for _, l := range s.Logs {
		p.unless(l.Name != "" && strings.Trim(l.Name, "abcdefghijklmnopqrstuvwxyz0123456789-") == "" && l.Name != Spread,
			"log.name is %q, want lower-case letters, digits and dashes", l.Name)
		oneOf(p, "log.api", cmp.Or(l.API, simlog.Tiles), simlog.APIs()...)
		within(p, "log.quirks_at", l.QuirksAt.Duration, 0, s.Duration.Duration)
		within(p, "log.size", l.Size, 0, simlog.MaxSize/2)
		within(p, "log.growth", l.Growth, 0, 10_000)
		within(p, "log.heads_per_hour", l.HeadsPerHour, 0, maxHeadsPerHour)
		for _, quirk := range l.Quirks {
			err := quirk.UnmarshalText([]byte(quirk)) // the TOML decoder does not call it for strings
			p.unless(err == nil, "log.quirks: %v", err)
		}
		if l.SignEvery.Duration != 0 {
			within(p, "log.sign_every", l.SignEvery.Duration, 100*time.Millisecond, maxLength)
		}
	}
	for _, f := range s.Floods {
		oneOf(p, "flood.kind", f.Kind, Replay, Current, Ahead, Witness)
		p.unless(len(f.Nodes) > 0, "flood.nodes is empty")
		within(p, "flood.at", f.At.Duration, 0, s.Duration.Duration)
		within(p, "flood.for", f.For.Duration, time.Second, s.Duration.Duration-f.At.Duration)
		within(p, "flood.rate", f.Rate, 0.01, maxRate)
		within(p, "flood.addresses", f.Addresses, 1, 10_000)
		within(p, "flood.padding", f.Padding, 0, 8000)
	}
	for _, t := range s.Tags {
		oneOf(p, "tags.by", t.By, simlog.TagSize, simlog.TagBackdated, simlog.TagTimestamp, simlog.TagExtension, simlog.TagSignature, simlog.TagSignatureLine)
		within(p, "tags.at", t.At.Duration, 0, s.Duration.Duration)
		within(p, "tags.for", t.For.Duration, time.Second, s.Duration.Duration-t.At.Duration)
		within(p, "tags.rate", t.Rate, 0.01, 10_000)
	}
}

func (s *Scenario) validateForks(p *problems) {
	for _, f := range s.Forks {
		p.unless(len(f.Shapes) > 0, "fork.shapes is empty")
		for _, shape := range f.Shapes {
			oneOf(p, "fork.shapes", shape, SameSize, Smaller, Rival, Larger, Old, Rewritten, Split, Dark)
		}
		p.unless(slices.Contains(f.Shapes, Split) == (len(f.Side) > 0), "fork.side goes with the shape %q, and only with it", Split)
		within(p, "fork.age", f.Age.Duration, 0, Oldest)
		within(p, "fork.count", f.Count, 0, maxForks)
		within(p, "fork.every", f.Every.Duration, 0, s.Duration.Duration)
		within(p, "fork.at", f.At.Duration, 0, s.Duration.Duration-time.Duration(max(f.Count-1, 0))*f.Every.Duration)
		for _, fault := range f.OnAck {
			s.validateFault(p, fault)
			p.unless(fault.At.Duration == 0 && !fault.InTurn, "fork.on_ack strikes at the acknowledgement, and takes no at or in_turn")
		}
	}
}

func (s *Scenario) validateFaults(p *problems) {
	for _, f := range s.Faults {
		s.validateFault(p, f)
	}
	random := s.RandomFaults
	if random.MeanGap.Duration != 0 {
		within(p, "random_faults.mean_gap", random.MeanGap.Duration, 100*time.Millisecond, maxLength)
	}
	within(p, "random_faults.longest", random.Longest.Duration, 2*time.Second, maxLength)
	for _, kind := range random.Kinds {
		oneOf(p, "random_faults.kinds", kind, faultKinds...)
	}
}

func (s *Scenario) validateFault(p *problems, f Fault) {
	oneOf(p, "fault.kind", f.Kind, faultKinds...)
	within(p, "fault.at", f.At.Duration, 0, s.Duration.Duration)
	within(p, "fault.for", f.For.Duration, 0, maxLength)
	p.unless(len(f.Nodes) > 0, "fault.nodes is empty")
	p.unless((f.Kind == ClockStep) == (f.Step.Duration != 0), "fault.step goes with the kind %q, and only with it", ClockStep)
	p.unless(len(f.From) == 0 || OfLinks(f.Kind), "fault.from goes with faults of links only")
	p.unless((f.Kind == SlowLink) == (f.Kbits != 0), "fault.kbits goes with the kind %q, and only with it", SlowLink)
	within(p, "fault.kbits", f.Kbits, 0, maxRate)
	p.unless(!f.InTurn || f.For.Duration > 0 && !OfLinks(f.Kind), "fault.in_turn needs for, and a fault of nodes")
}
