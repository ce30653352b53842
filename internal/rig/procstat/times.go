package procstat

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"
)

// tick is the unit in which Linux shows a process's times.
const tick = 10 * time.Millisecond

// Times says where the time of a process's threads has gone.
type Times struct {
	User   time.Duration `json:"user"`
	System time.Duration `json:"system"`
	// Queued is the time for which they could have run, and had no core.
	Queued time.Duration `json:"queued"`
}

// CPU is the time on a core.
func (t Times) CPU() time.Duration { return t.User + t.System }

// Plus adds two spans.
func (t Times) Plus(more Times) Times {
	return Times{t.User + more.User, t.System + more.System, t.Queued + more.Queued}
}

// Since is what was added after an earlier reading. A thread that ends takes its wait with it.
func (t Times) Since(earlier Times) Times {
	return Times{t.User - earlier.User, t.System - earlier.System, max(t.Queued-earlier.Queued, 0)}
}

// ReadTimes returns a process's totals since it started.
func ReadTimes(pid int) (Times, error) {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return Times{}, err
	}
	stat, err := proc.Stat()
	if err != nil {
		return Times{}, err
	}
	t := Times{User: time.Duration(stat.UTime) * tick, System: time.Duration(stat.STime) * tick}
	threads, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))
	for _, path := range threads {
		var ran, queued time.Duration
		line, _ := os.ReadFile(path) // The thread may have ended.
		if _, err := fmt.Sscan(string(line), &ran, &queued); err == nil {
			t.Queued += queued
		}
	}
	return t, err
}

// Cores says what some cores have done, in seconds of one core.
type Cores struct {
	Busy float64 `json:"busy"`
	Idle float64 `json:"idle"`
	// Stolen is the time for which a virtual machine had work, and its host ran something else.
	Stolen float64 `json:"stolen"`
}

// Total is all of their time.
func (c Cores) Total() float64 { return c.Busy + c.Idle + c.Stolen }

// Plus adds two spans.
func (c Cores) Plus(more Cores) Cores {
	return Cores{c.Busy + more.Busy, c.Idle + more.Idle, c.Stolen + more.Stolen}
}

// Since is what was added after an earlier reading.
func (c Cores) Since(earlier Cores) Cores {
	return Cores{c.Busy - earlier.Busy, c.Idle - earlier.Idle, c.Stolen - earlier.Stolen}
}

// ReadCores returns the totals of the cores that this process may use, whoever has used them.
func ReadCores() (sum Cores, err error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return sum, err
	}
	stat, err := fs.Stat()
	if err != nil {
		return sum, err
	}
	self, err := fs.Self()
	if err != nil {
		return sum, err
	}
	status, err := self.NewStatus()
	for _, core := range status.CpusAllowedList {
		c := stat.CPU[int64(core)]
		sum = sum.Plus(Cores{c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ, c.Idle + c.Iowait, c.Steal})
	}
	return sum, err
}
