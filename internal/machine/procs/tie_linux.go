package procs

import (
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// startTied has the kernel kill the child when the calling thread ends.
// The child inherits that thread's timer slack, for which zero is the default.
func startTied(cmd *exec.Cmd, slack time.Duration) (release func(), err error) {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0) // A sandbox may refuse, which costs only wake-ups.
	defer func() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) }()
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	return func() {}, cmd.Start()
}
