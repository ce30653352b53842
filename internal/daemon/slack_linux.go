package daemon

import (
	"os"
	"syscall"
	"time"
)

const (
	kernelSlack = 50 * time.Microsecond
	timerSlack  = time.Millisecond
)

// RelaxTimers lets the kernel be up to a millisecond late with the process's
// timers. Whenever a node does anything at all, a thread of the Go runtime
// otherwise wakes every 70 µs, which is a fifth of a quiet node's cost.
//
// That thread exists before any code runs, and only inherits the setting, so the
// program starts again in the same process. Call it from an init function, which
// runs on the main thread. A slack that the operator has chosen is left alone.
func RelaxTimers() {
	slack := func() time.Duration {
		nanoseconds, _, _ := syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_GET_TIMERSLACK, 0, 0)
		return time.Duration(nanoseconds)
	}
	program, err := os.Executable()
	if err != nil || slack() != kernelSlack {
		return
	}
	_, _, _ = syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
	if slack() == timerSlack {
		_ = syscall.Exec(program, os.Args, os.Environ()) //nolint:gosec // The same program. If that fails, this one goes on.
	}
}
