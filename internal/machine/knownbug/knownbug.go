// Package knownbug marks the tests of the bugs under "Known issues" in the README.
//
// A marked test runs in full. It passes the bug's own symptom here, and reports every other failure as usual.
package knownbug

import "testing"

// Expect excuses a symptom that shows in every run. If it is nil the test fails, so that a fix removes the mark.
func Expect(t testing.TB, id string, symptom error) {
	t.Helper()
	if symptom == nil {
		t.Errorf("known bug %s no longer shows: remove this mark and its line in the README", id)
	}
	Allow(t, id, symptom)
}

// Allow excuses a symptom that shows only in some runs.
func Allow(t testing.TB, id string, symptom error) {
	t.Helper()
	if symptom != nil {
		t.Logf("EXPECTED FAILURE, known bug %s: %v", id, symptom)
	}
}
