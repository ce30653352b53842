// Package procs runs nodes, and programs like them, as child processes.
//
// A child never outlives its parent, even a parent that is killed outright.
// It has a process group of its own, so Ctrl-C reaches only the parent, which
// can then stop its children in good order.
package procs

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"
)

// stopGrace is the usual StopGrace.
const stopGrace = 10 * time.Second

// Command describes a process. It can be started again after each end.
type Command struct {
	Path    string
	Args    []string
	Env     []string  // added to this process's environment
	Output  io.Writer // gets standard output and error; nil discards them
	LogFile string    // if set, the output is appended here instead
	// TimerSlack is how late Linux may fire the process's timers, to save wake-ups.
	TimerSlack time.Duration
	// StopGrace is how long the process gets between SIGTERM and SIGKILL.
	StopGrace time.Duration
}

// Serve is the command that runs the node in nodeDir with a treepollen binary.
func Serve(binary, nodeDir string) Command {
	return Command{Path: binary, Args: []string{"serve", "--", nodeDir}}
}

// Process is a started Command. Its methods may be called at any time, also
// after it has ended.
type Process struct {
	cmd   *exec.Cmd
	grace time.Duration
	done  chan struct{}
	err   error
}

// Start starts a process.
func Start(c Command) (*Process, error) {
	cmd := exec.Command(c.Path, c.Args...)
	cmd.Env = append(os.Environ(), c.Env...)
	cmd.Stdout = c.Output
	cmd.WaitDelay = time.Second // a grandchild may keep the output open
	if c.LogFile != "" {
		file, err := os.OpenFile(c.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		cmd.Stdout = file
	}
	cmd.Stderr = cmd.Stdout

	p := &Process{cmd: cmd, grace: cmp.Or(c.StopGrace, stopGrace), done: make(chan struct{})}
	started := make(chan error)
	go func() {
		// Linux ties a child to the thread that started it, so keep that thread.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		release, err := startTied(cmd, c.TimerSlack)
		started <- err
		if err == nil {
			p.err = cmd.Wait()
			release()
			close(p.done)
		}
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("starting %s: %w", c.Path, err)
	}
	return p, nil
}

// Pid is the process's id.
func (p *Process) Pid() int { return p.cmd.Process.Pid }

// Done is closed when the process has ended.
func (p *Process) Done() <-chan struct{} { return p.done }

// Wait waits for the end, and returns nil if the exit status was 0.
func (p *Process) Wait() error {
	<-p.done
	return p.err
}

// Stop asks the process to end, kills it if it has not after its grace, and
// returns what Wait does.
func (p *Process) Stop() error {
	p.Signal(syscall.SIGTERM)
	p.Resume()
	select {
	case <-p.done:
	case <-time.After(p.grace):
		p.Kill()
	}
	return p.err
}

// Kill ends the process as a crash would, and waits until it is gone.
func (p *Process) Kill() {
	p.Signal(syscall.SIGKILL)
	<-p.done
}

// Pause freezes the process.
func (p *Process) Pause() { p.Signal(syscall.SIGSTOP) }

// Resume undoes Pause.
func (p *Process) Resume() { p.Signal(syscall.SIGCONT) }

// Signal sends a signal and does not wait.
func (p *Process) Signal(signal os.Signal) {
	_ = p.cmd.Process.Signal(signal) // fails only if the process has ended
}

// StopAll stops the processes side by side. It skips nil entries.
func StopAll(processes ...*Process) {
	var stopping sync.WaitGroup
	for _, p := range processes {
		if p != nil {
			stopping.Go(func() { _ = p.Stop() }) // Wait still tells how each ended
		}
	}
	stopping.Wait()
}
