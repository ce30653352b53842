// Package bubble runs tests under a simulated clock, safely also with the race
// detector. Only tests import it.
package bubble

import (
	"testing"
	"testing/synctest"
)

// UnderRaceDetector is set if the tests run with -race, and so on one thread.
var UnderRaceDetector bool

// Test is synctest.Test.
func Test(t *testing.T, test func(*testing.T)) {
	t.Helper()
	synctest.Test(t, test)
}
