package report

import (
	"fmt"
	"maps"
	"slices"

	"keelstone.example/treepollen/internal/rig/plan"
	"keelstone.example/treepollen/internal/rig/record"
	"keelstone.example/treepollen/internal/rig/scenario"
)

// An accusation is something that a status can say against a log.
type accusation struct {
	what    string
	against []string // the logs that have earned it
	made    func(record.Status) bool
}

func overBudget(want scenario.Expect) accusation {
	return accusation{"over its budget", want.OverBudget, func(s record.Status) bool { return s.OverBudget }}
}

func withholding(want scenario.Expect) accusation {
	return accusation{"withholding", want.Withholding, func(s record.Status) bool { return s.Withholding }}
}

// accusers returns the nodes that have made an accusation, by origin.
func (a accusation) accusers(facts *record.Record) map[string][]string {
	nodes := map[string][]string{}
	for _, s := range facts.Statuses {
		if a.made(s) {
			nodes[s.Origin] = append(nodes[s.Origin], s.Node)
		}
	}
	return nodes
}

func missingReports(want scenario.Expect, facts *record.Record) (missed []string) {
	for _, a := range []accusation{overBudget(want), withholding(want)} {
		accusers := a.accusers(facts)
		for _, log := range a.against {
			var silent []string
			for _, n := range facts.Nodes {
				if n.Role == record.Auditor && !slices.Contains(accusers[plan.OriginOf(log)], n.Name) {
					silent = append(silent, n.Name)
				}
			}
			if silent = sortedSet(silent); len(silent) > 0 {
				missed = append(missed, fmt.Sprintf("%d auditors, such as %s, never reported %s as %s", len(silent), silent[0], log, a.what))
			}
		}
	}
	return missed
}

// unexpectedReports leaves those of withholding to the checker, which knows when a fork makes them true.
func unexpectedReports(want scenario.Expect, facts *record.Record) (missed []string) {
	a := overBudget(want)
	accusers := a.accusers(facts)
	for _, log := range slices.Concat(a.against, want.MayReport) {
		delete(accusers, plan.OriginOf(log))
	}
	for _, origin := range slices.Sorted(maps.Keys(accusers)) {
		nodes := sortedSet(accusers[origin])
		missed = append(missed, fmt.Sprintf("%d nodes, such as %s, reported %s as %s", len(nodes), nodes[0], origin, a.what))
	}
	return missed
}
