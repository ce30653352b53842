package api

import "strings"

const betweenProblems = ". Also, "

// Adrift is why a relay that still takes hand-ins gives no list of forks.
const Adrift = "this relay has no recent word from an auditor that reaches most of the network, so it cannot know of new forks"

// AddProblems adds to Problem those that are not empty, so that none hides another.
func (s *Status) AddProblems(problems ...string) {
	for _, problem := range problems {
		if problem != "" && s.Problem != "" {
			s.Problem += betweenProblems
		}
		s.Problem += problem
	}
}

// Problems takes Problem apart again.
func (s Status) Problems() []string {
	if s.Problem == "" {
		return nil
	}
	return strings.Split(s.Problem, betweenProblems)
}
