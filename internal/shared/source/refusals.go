package source

import (
	"slices"
	"time"
)

const (
	// maxQuestionPause ends a longer Retry-After for one question. A log is blamed only for requests that it
	// refuses, so without that question it could put off a report of withholding at will.
	maxQuestionPause = 11 * time.Minute
	// If more resources than this keep being refused, the cause is the log's rate.
	ownRefusals = 8
	// The share of refusals is taken over about so many requests.
	shareWindow = 16
)

// refusals is what a log has lately refused.
type refusals struct {
	// resources has the last few tiles and proofs that were refused, and not served since.
	resources []refusedResource
	// share is the part of the last requests that were refused. A resource counts once.
	share float64
	// renewed is when the log last refused a request without naming the end of an earlier pause, which is end.
	renewed, end time.Time
}

type refusedResource struct {
	path   string
	resume time.Time
}

func (s *refusals) find(path string) int {
	return slices.IndexFunc(s.resources, func(r refusedResource) bool { return r.path == path })
}

// note reports whether the log has refused a question for the same resource before. Only that then waits.
func (s *refusals) note(path string, isUrgent bool, stated time.Duration, now time.Time) (isOwn bool) {
	// Retry-After is in whole seconds.
	if end := now.Add(stated); stated == 0 || end.Sub(s.end).Abs() > 2*time.Second {
		s.renewed, s.end = now, end
	}
	if i := s.find(path); i >= 0 && !isUrgent {
		s.resources[i].resume = now.Add(min(stated, maxQuestionPause))
		return true
	}
	s.share += (1 - s.share) / shareWindow
	if !isUrgent {
		s.resources = append(s.resources[max(len(s.resources)+1-ownRefusals, 0):], refusedResource{path: path})
	}
	return false
}

func (s *refusals) noteAnswer(path string) {
	s.share -= s.share / shareWindow
	if i := s.find(path); i >= 0 {
		s.resources = slices.Delete(s.resources, i, i+1)
	}
}

func (s *refusals) areMany() bool { return s.share > 1.0/3 }

func (s *refusals) pauseOf(path string) (resume time.Time) {
	if i := s.find(path); i >= 0 {
		resume = s.resources[i].resume
	}
	return resume
}
