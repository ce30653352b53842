//go:build race

package bubble

import "runtime"

// The race detector crashes when two threads run one bubble's timers
// (golang.org/issue/78156). It finds races on one thread too.
func init() {
	runtime.GOMAXPROCS(1)
	UnderRaceDetector = true
}
