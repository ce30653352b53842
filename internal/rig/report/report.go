// Package report merges what the machines of a run left behind, has the checker judge the promises,
// and adds the figures and the scenario's own expectations.
package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"keelstone.example/treepollen/internal/rig/check"
	"keelstone.example/treepollen/internal/rig/fleet"
	"keelstone.example/treepollen/internal/rig/load"
	"keelstone.example/treepollen/internal/rig/plan"
	"keelstone.example/treepollen/internal/rig/record"
	"keelstone.example/treepollen/internal/rig/timeline"
)

// A Report is the outcome of a run. Durations in its JSON are nanoseconds.
type Report struct {
	Scenario string        `json:"scenario"`
	Seed     uint64        `json:"seed"`
	Duration time.Duration `json:"duration"`
	Passed   bool          `json:"passed"`

	Check       *check.Report      `json:"check"`
	HandIns     load.Latencies     `json:"hand_ins"`
	Targeted    load.Latencies     `json:"targeted,omitzero"` // the hand-ins at relays under attack
	Cost        Cost               `json:"cost"`
	ByRelay     []RelayHandIns     `json:"by_relay"`
	BySecond    []load.Second      `json:"by_second"`
	Fates       load.Fates         `json:"fates"`
	FollowOneIn uint32             `json:"follow_one_in"`
	Nodes       []fleet.Usage      `json:"nodes"`
	Limits      Limits             `json:"limits"`
	Machines    []timeline.Machine `json:"machines"`
	Rig         []timeline.Process `json:"rig"`
	Signatures  *fleet.Signatures  `json:"signatures,omitempty"`
	Census      *fleet.Census      `json:"census,omitempty"`
	// Missed lists the expectations that were not met, and anything else that went wrong.
	Missed []string `json:"missed"`
	// Unfinished lists the machines without clients that did not see the run out.
	Unfinished []int `json:"unfinished,omitempty"`

	schedule timeline.Schedule
	faults   []record.Fault
	steps    map[string][]record.Step // by fork
	drivers  []Part
}

// Judge reports on the run whose folders are dirs, or lie below them.
func Judge(dirs ...string) (*Report, error) {
	parts, err := readParts(dirs)
	if err != nil {
		return nil, err
	}
	whole, err := merge(parts)
	if err != nil {
		return nil, err
	}
	facts, err := record.Read(dirs...)
	if err != nil {
		return nil, err
	}
	s := whole.Scenario
	r := &Report{Scenario: s.Name, Seed: s.Seed, Duration: s.Duration.Duration, Check: whole.Check(facts), Nodes: whole.Usage, Missed: whole.Troubles}
	if r.HandIns, err = load.Sum(whole.Tallies); err != nil {
		return nil, err
	}
	if r.ByRelay, err = byRelay(whole.Tallies); err != nil {
		return nil, err
	}
	r.Cost, r.Census, r.Signatures = costOf(whole, r.HandIns.Acknowledged), whole.Census, whole.Signatures
	r.BySecond, r.Fates, r.FollowOneIn = whole.Seconds, whole.Fates, whole.FollowOneIn
	r.Limits, r.Machines, r.Rig = whole.Limits, whole.Hosts, whole.Rig
	r.schedule, r.faults = timeline.Cut(whole.Until.Add(-r.Duration), r.Duration), spans(facts)
	r.steps = stepsOf(facts)
	for _, machine := range whole.Drivers {
		if driver, finished := parts[machine]; finished {
			r.drivers = append(r.drivers, driver)
		}
	}
	targeted := slices.DeleteFunc(slices.Clone(whole.Tallies), func(t load.Tally) bool { return !slices.Contains(whole.Targets, t.Relay) })
	if r.Targeted, err = load.Sum(targeted); err != nil {
		return nil, err
	}
	for machine := range whole.Machines {
		if _, finished := parts[machine]; !finished {
			r.Unfinished = append(r.Unfinished, machine)
		}
	}
	r.expect(whole, facts)
	r.Passed = r.Check.OK() && len(r.Missed) == 0
	return r, nil
}

// Awaited says what a run that has recorded these facts so far still waits for, if anything.
func Awaited(part Part, facts *record.Record) string {
	verdicts, want := part.Check(facts), part.Scenario.Expect
	for _, v := range slices.Concat(verdicts.Promises[:], verdicts.Rules) {
		if awaited := v.Awaited(); awaited != "" {
			return awaited
		}
	}
	// A fork that a machine without clients hands in is only in that machine's record.
	if len(facts.Forks) < part.Forks || len(verdicts.Forks) < part.Forks && timesForks(want) {
		return "forks that cannot be timed yet"
	}
	return strings.Join(missingReports(want, facts), "; ")
}

// Check has the checker judge facts by the scenario's settings.
func (p Part) Check(facts *record.Record) *check.Report {
	s := p.Scenario
	options := check.Options{
		Deadline: s.Expect.Deadline.Duration, Lease: s.Network.Lease.Duration, Withholding: s.Network.Withholding.Duration, Until: p.Until,
	}
	for _, m := range s.Malicious {
		options.Replays = options.Replays || m.ReplayRate > 0
	}
	for _, log := range slices.Concat(s.Expect.Withholding, s.Expect.MayReport) {
		options.MayWithhold = append(options.MayWithhold, plan.OriginOf(log))
	}
	return check.Run(facts, options)
}

func merge(parts map[int]Part) (whole Part, err error) {
	machines := slices.Sorted(maps.Keys(parts))
	whole = parts[machines[0]]
	whole.Forgers, whole.Seconds = maps.Collect(maps.All(whole.Forgers)), slices.Clone(whole.Seconds)
	for _, machine := range machines[1:] {
		part := parts[machine]
		if !part.Until.Equal(whole.Until) || part.Scenario.Seed != whole.Scenario.Seed {
			return whole, fmt.Errorf("machines %d and %d are from different runs", whole.Machine, machine)
		}
		if !part.Epoch.Equal(whole.Epoch) {
			return whole, fmt.Errorf("machines %d and %d had different logs: their --stores were not bound with one --epoch", whole.Machine, machine)
		}
		whole.Usage = append(whole.Usage, part.Usage...)
		whole.Hosts, whole.Rig = append(whole.Hosts, part.Hosts...), append(whole.Rig, part.Rig...)
		whole.Limits.RoundTrip = max(whole.Limits.RoundTrip, part.Limits.RoundTrip)
		whole.Tallies = append(whole.Tallies, part.Tallies...)
		whole.Seconds = load.AddSeconds(whole.Seconds, part.Seconds)
		whole.Fates.Add(part.Fates)
		whole.Spent.Add(1, part.Spent)
		whole.Troubles = append(whole.Troubles, part.Troubles...)
		maps.Copy(whole.Forgers, part.Forgers)
	}
	for _, driver := range whole.Drivers {
		if _, finished := parts[driver]; !finished {
			whole.Troubles = append(whole.Troubles, fmt.Sprintf("machine %d, a driver, left no finished part", driver))
		}
	}
	slices.SortFunc(whole.Usage, byName)
	return whole, nil
}

func sortedSet(names []string) []string {
	slices.Sort(names)
	return slices.Compact(names)
}
