package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"

	"github.com/prometheus/procfs"
)

// pinnedCores are set aside, one for each measured process.
const pinnedCores = 3

// allowedCores are those that this process was given, before it left the pinned ones.
var allowedCores = sync.OnceValues(func() ([]uint64, error) {
	self, err := procfs.Self()
	if err != nil {
		return nil, err
	}
	status, err := self.NewStatus()
	return status.CpusAllowedList, err
})

// A layout names cores as taskset does.
type layout struct {
	pinned [pinnedCores]string
	// shared is for peers, proxies, logs and the load.
	shared string
}

// layOut divides the cores from first up, and moves this process to the shared ones. On a small
// machine some are used twice, and the figures mean little.
func layOut(ctx context.Context, first, measured int) (l layout, err error) {
	allowed, err := allowedCores()
	var cores []string
	for _, core := range allowed {
		if int(core) >= first {
			cores = append(cores, strconv.FormatUint(core, 10))
		}
	}
	if len(cores) == 0 {
		return l, fmt.Errorf("this process may use no core from %d up (%v)", first, err) //nolint:errorlint // It may be nil.
	}
	for i := range l.pinned {
		l.pinned[i] = cores[i%len(cores)]
	}
	l.pinned[0] = strings.Join(cores[:min(measured, len(cores))], ",")
	l.shared = strings.Join(cores[min(max(pinnedCores, measured), len(cores)-1):], ",")
	return l, exec.CommandContext(ctx, "taskset", "-a", "-p", "-c", l.shared, strconv.Itoa(os.Getpid())).Run()
}
