//go:build race

package sim_test

import "runtime"

// The race detector can crash when two threads run one simulation's timers
// (golang.org/issue/78156). It finds races on one thread too, but too slowly for
// the long tests.
func init() {
	runtime.GOMAXPROCS(1)
	underRaceDetector = true
}
