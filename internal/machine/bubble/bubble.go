// Package bubble runs tests under a simulated clock, safely also with the race
// detector. Only tests import it.
package bubble

import (
	"runtime"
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

// RunRoomily is m.Run for simulations that measure no memory. Their heaps are small and their
// goroutines many, so it has the collector wait for a fixed amount of garbage more.
func RunRoomily(m *testing.M) int {
	defer runtime.KeepAlive(make([]byte, 128<<20))
	return m.Run()
}
