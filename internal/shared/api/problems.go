package api

import "strings"

const betweenProblems = ". Also, "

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
