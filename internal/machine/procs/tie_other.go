//go:build !linux

package procs

import (
	"os/exec"
	"strconv"
	"syscall"
	"time"
)

// startTied gives the child a watchdog, where the kernel offers no way to tie
// it to its parent. The watchdog reads a pipe from this process: a line
// dismisses it, and the end of the pipe means that this process has died.
func startTied(cmd *exec.Cmd, _ time.Duration) (release func(), err error) {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	watchdog := exec.Command("/bin/sh", "-c", `read -r line || kill -9 "$0"`, strconv.Itoa(cmd.Process.Pid))
	watchdog.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	pipe, err := watchdog.StdinPipe()
	if err == nil {
		err = watchdog.Start()
	}
	if err != nil {
		_, _ = cmd.Process.Kill(), cmd.Wait()
		return nil, err
	}
	return func() {
		_, _ = pipe.Write([]byte("\n"))
		_ = watchdog.Wait()
	}, nil
}
