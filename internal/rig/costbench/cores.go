package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"sync"

	"github.com/prometheus/procfs"
)

// allowedCores are those that this process was given, before it moved to the load's.
var allowedCores = sync.OnceValues(func() ([]uint64, error) {
	self, err := procfs.Self()
	if err != nil {
		return nil, err
	}
	status, err := self.NewStatus()
	return status.CpusAllowedList, err
})

// A layout says which cores run the servers, and which make the load.
type layout struct{ servers, load []uint64 }

// layOut gives each node a core, and the load the next ones. If there are too
// few, the load gets the last third, and nodes share.
func (o options) layOut() (l layout, err error) {
	cores, err := allowedCores()
	if err != nil {
		return l, err
	}
	for _, core := range cores {
		if core >= uint64(o.firstCore) {
			l.servers = append(l.servers, core)
		}
	}
	all := l.servers
	if len(all) == 0 {
		return l, fmt.Errorf("this process may use no core from %d up", o.firstCore)
	}
	nodes := min(max(o.relays, spareRelays)+auditors, len(all)-min(o.loadCores, len(all)/3))
	return layout{all[:nodes], all[nodes:min(nodes+o.loadCores, len(all))]}, nil
}

// coreOf places the n-th server. The first, which is measured, shares last.
func (l layout) coreOf(n int) string {
	if last := len(l.servers) - 1; n > last {
		n = last - (n-last-1)%max(last, 1)
	}
	return strconv.FormatUint(l.servers[n], 10)
}

// moveLoad takes this process off the servers' cores, if there are any others.
func (l layout) moveLoad(ctx context.Context) error {
	if len(l.load) == 0 {
		return nil
	}
	var cores []string
	for _, core := range l.load {
		cores = append(cores, strconv.FormatUint(core, 10))
	}
	runtime.GOMAXPROCS(len(cores))
	return exec.CommandContext(ctx, "taskset", "-a", "-p", "-c", strings.Join(cores, ","), strconv.Itoa(os.Getpid())).Run()
}
