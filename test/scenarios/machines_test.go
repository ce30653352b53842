package scenarios_test

import (
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/rig/check"
	"keelstone.example/treepollen/internal/rig/plan"
)

// A cluster is five copies of the rig, which stand in for five machines.
type cluster struct {
	t         *testing.T
	scenario  string
	flags     []string
	data, out string
	start     time.Time
	machines  []*exec.Cmd
}

func startCluster(t *testing.T, scenario, host string, flags ...string) *cluster {
	t.Helper()
	c := &cluster{t: t, scenario: scenario, data: t.TempDir(), out: recordDir(t), start: time.Now().Add(4 * time.Second)}
	list := strings.ReplaceAll("driver=H,driver=H,relay=H,relay=H,auditor=H", "H", host)
	c.flags = slices.Concat(flags, []string{"--machines", list, "--start", strconv.FormatInt(c.start.Unix(), 10)})
	for index := range 5 {
		c.machines = append(c.machines, c.boot(index))
	}
	return c
}

func (c *cluster) boot(index int) *exec.Cmd {
	name := strconv.Itoa(index)
	own := []string{"--data", filepath.Join(c.data, name), "--index", name}
	cmd := rig(c.t, c.scenario, filepath.Join(c.out, name), slices.Concat(own, c.flags)...)
	if err := cmd.Start(); err != nil {
		c.t.Fatal(err)
	}
	return cmd
}

func (c *cluster) wait() {
	for i, machine := range c.machines {
		if err := machine.Wait(); err != nil {
			c.t.Errorf("machine %d: %v", i, err)
		}
	}
}

func TestRunsOnSeveralMachines(t *testing.T) {
	q := newQueue(t)
	defer q.Wait()
	q.run("two runs share machines and end early", 2*coresFor("two-cores/slow-log"), twoRunsShareMachinesAndEndEarly)
	q.run("a machine carries on after a crash", coresFor("small"), aMachineCarriesOnAfterACrash)
}

func aMachineCarriesOnAfterACrash(t *testing.T) {
	c := startCluster(t, "small", plan.ThisMachine()[0].Host)
	time.Sleep(time.Until(c.start.Add(10 * time.Second)))
	_, _ = c.machines[2].Process.Kill(), c.machines[2].Wait() // it fails, having been killed
	time.Sleep(time.Second)
	c.machines[2] = c.boot(2)
	c.wait()
	if r := passed(t, c.out); len(r.Nodes) != 7 {
		t.Errorf("figures for %d nodes, want 7", len(r.Nodes))
	}
}

func twoRunsShareMachinesAndEndEarly(t *testing.T) {
	const scenario, settle = "two-cores/slow-log", 5 * time.Minute
	host := plan.ThisMachine()[0].Host
	for _, c := range []*cluster{startCluster(t, scenario, host), startCluster(t, scenario, host, "--first-port", "9000")} {
		if c.wait(); time.Since(c.start) > settle {
			t.Error("a machine took all of the settling time")
		}
		if !slices.ContainsFunc(passed(t, c.out).Check.Rules, func(v check.Verdict) bool {
			return strings.Contains(v.Name, "withholding") && v.State == check.Held
		}) {
			t.Error("no auditor reported the slow log")
		}
	}
}
