package fleet

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"syscall"

	"keelstone.example/treepollen/internal/rig/rigged"
)

var panicLine = regexp.MustCompile(`(?m)^(panic|fatal error): .*$`)

func (n *node) logTail(size int) []byte {
	text, err := os.ReadFile(n.command.LogFile)
	if err != nil {
		return nil // it never ran
	}
	return text[max(0, len(text)-size):]
}

// lastWords quotes the line that best explains why a node ended.
func (n *node) lastWords() string {
	tail := bytes.TrimSpace(n.logTail(1 << 20))
	line := tail[bytes.LastIndexByte(tail, '\n')+1:]
	if panics := panicLine.FindAll(tail, -1); len(panics) > 0 {
		line = panics[len(panics)-1]
	}
	return fmt.Sprintf("%.300q", line)
}

// diedOfReload recognises a process that was signalled before it could handle signals.
func diedOfReload(err error) bool {
	exit, ok := errors.AsType[*exec.ExitError](err)
	if !ok {
		return false
	}
	status, ok := exit.Sys().(syscall.WaitStatus)
	return ok && status.Signaled() && status.Signal() == rigged.Reload
}
