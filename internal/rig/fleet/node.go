package fleet

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/procs"
	"keelstone.example/treepollen/internal/rig/plan"
	"keelstone.example/treepollen/internal/rig/procstat"
	"keelstone.example/treepollen/internal/rig/rigged"
	"keelstone.example/treepollen/internal/rig/scenario"
)

const (
	restartDelay = time.Second // what a service manager would wait
	keptLog      = 8 << 10
	maxTroubles  = 5
)

var killing = []string{scenario.Kill, scenario.PowerLoss, scenario.OldDisk, scenario.EmptyDisk, scenario.Damage}

type node struct {
	*plan.Node
	dir     string
	command procs.Command
	rigged  bool
	given   map[string]int64 // the sizes of the history's pages, by their names
	random  *rand.Rand
	cores   []int // nil leaves the choice to the kernel

	mu      sync.Mutex
	process *procs.Process // nil while down
	absent  bool           // not yet or no longer part of the run
	faults  []*plan.Fault  // in force
	mayExit bool           // its disk has failed, and stopping is the right answer to that
	last    procstat.Sample
	usage   Usage

	ranToTheEnd bool
}

func (n *node) touchedBy(f plan.Fault) bool {
	if f.OfLinks() {
		return len(f.Blocks(n.Node)) > 0
	}
	return slices.Contains(f.Nodes, n.Node)
}

func (n *node) suffers(kinds ...string) bool {
	return slices.ContainsFunc(n.faults, func(f *plan.Fault) bool { return slices.Contains(kinds, f.Kind) })
}

func (n *node) begin(f *plan.Fault) {
	n.change(func() {
		n.faults = append(n.faults, f)
		if slices.Contains(killing, f.Kind) {
			n.kill()
			n.report(n.spoilDisk(f.Kind))
		}
		n.mayExit = n.mayExit || f.Kind == scenario.Damage || scenario.FailsTheDisk(f.Kind)
	})
}

func (n *node) end(f *plan.Fault) {
	n.change(func() { n.faults = slices.DeleteFunc(n.faults, func(g *plan.Fault) bool { return g == f }) })
}

// change edits the node's state, and then brings its process in line with it.
func (n *node) change(edit func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	edit()
	if n.absent || n.suffers(killing...) {
		n.kill()
		return
	}
	n.report(n.conditions().Write(n.dir))
	if n.process == nil {
		n.report(n.start())
	} else if n.rigged {
		n.process.Signal(rigged.Reload)
	}
	n.pauseOrResume()
}

func (n *node) pauseOrResume() {
	switch {
	case n.process == nil:
	case n.suffers(scenario.Pause):
		n.process.Pause()
	default:
		n.process.Resume()
	}
}

func (n *node) conditions() rigged.Conditions {
	c := rigged.Conditions{DiskFull: n.suffers(scenario.FullDisk), DiskHung: n.suffers(scenario.HungDisk), Kbits: map[string]int{}}
	for _, f := range n.faults {
		c.SkewMillis += f.Step.Milliseconds()
		for _, caller := range plan.Names(f.Blocks(n.Node)) {
			if f.Kind == scenario.SlowLink {
				c.Kbits[caller] = min(f.Kbits, cmp.Or(c.Kbits[caller], f.Kbits))
			} else {
				c.Blocked = append(c.Blocked, caller)
			}
		}
	}
	return c
}

func (n *node) start() error {
	process, err := procs.Start(n.command)
	if err != nil {
		return err
	}
	n.process, n.last = process, procstat.Sample{}
	n.usage.Starts++
	go n.watch(process)
	return pin(process.Pid(), n.cores)
}

func (n *node) kill() {
	if n.process != nil {
		n.process.Kill()
		n.process = nil
	}
}

// watch restarts a process that ends without the rig's doing.
func (n *node) watch(process *procs.Process) {
	err := process.Wait()
	n.mu.Lock()
	unasked := n.process == process
	if unasked {
		n.process = nil
		if !n.mayExit && !diedOfReload(err) {
			n.report(fmt.Errorf("ended by itself (%w): %s", err, n.lastWords()))
		}
	}
	n.mu.Unlock()
	if unasked {
		time.Sleep(restartDelay)
		n.change(func() {})
	}
}

func (n *node) report(err error) {
	if err != nil && len(n.usage.Troubles) < maxTroubles {
		n.usage.Troubles = append(n.usage.Troubles, time.Now().Format("15:04:05.000 ")+err.Error())
	}
}

func (n *node) stop(out string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.absent, n.ranToTheEnd = true, n.process != nil
	n.usage.Disk = n.diskSize()
	if process := n.process; process != nil {
		n.process = nil
		if err := process.Stop(); err != nil && !n.mayExit && n.Malicious == nil {
			n.report(fmt.Errorf("did not stop cleanly (%w): %s", err, n.lastWords()))
		}
	}
	if floods, err := os.ReadFile(n.floodsFile()); err == nil {
		n.report(json.Unmarshal(floods, &n.usage.Floods))
	}
	n.report(os.WriteFile(filepath.Join(out, n.Name+".log"), n.logTail(keptLog), 0o600))
}
