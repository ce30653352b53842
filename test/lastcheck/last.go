package main

// last-check: five runs side by side, and one table of the rows.

import (
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

//go:embed promises.md
var promises string

type run struct {
	name, flags string
	row         string // the row that any break in this run breaks too
	port        int
	seconds     float64
}

// splitCores gives the overloaded network one core, and the other runs the rest.
func splitCores() (one, rest string) {
	_, list, _ := strings.Cut(readFile("/proc/self/status"), "Cpus_allowed_list:")
	var cores []string
	for _, span := range strings.Split(strings.Fields(list)[0], ",") {
		var lo, hi int
		fmt.Sscanf(span, "%d-%d", &lo, &hi)
		for core := lo; core <= max(lo, hi); core++ {
			cores = append(cores, fmt.Sprint(core))
		}
	}
	if len(cores) < 3 {
		abort("last-check needs three cores")
	}
	return cores[0], strings.Join(cores[1:], ",")
}

func lastCheck(bin, releasedBin, out string, only []string) (exit int) {
	one, rest := splitCores()
	liar := "-relays 8 -liar " + bin + "/pollenrig "
	runs := []*run{
		{name: "faults", port: 10000, row: "O11", flags: "-for 0 -faults " + *faultList + ",at-ack"},
		{name: "liars", port: 10200, row: "B14", flags: liar + "-for 150 -faults kill,pause,wipe,restore,cut,split,at-ack,at-ack"},
		{name: "privacy", port: 10400, flags: liar + "-embargo -for 60 -faults kill,pause,wipe,restore,split,blackout"},
		{name: "upgrade", port: 10600, row: "O12", flags: "-upgrade-from " + releasedBin + "/treepollen -for 0 -faults kill,wipe,restore,edition,blackout,at-ack"},
		{name: "overload", port: 10800, row: "N2", flags: "-node-cores " + one + " -rate 100 -overload 24 -for 45 -faults kill -drain 240 -last-wipe="},
	}
	runs = slices.DeleteFunc(runs, func(r *run) bool { return len(only) > 0 && !slices.Contains(only, r.name) })
	self, err := os.Executable()
	must(err)
	ctx, cancel := context.WithTimeout(context.Background(), 460*time.Second)
	defer cancel()
	each(runs, func(r *run) {
		args := fmt.Sprintf("-c %s %s -in-turn -auditors 4 -rate 35 -fresh 0.6 -drain 90 -seed %d -record %s/%s.jsonl %s load %s/treepollen %d",
			rest, self, *seed, out, r.name, r.flags, bin, r.port)
		log, err := os.Create(filepath.Join(out, r.name+".log"))
		must(err)
		cmd := exec.CommandContext(ctx, "taskset", strings.Fields(args)...)
		cmd.Stdout, cmd.Stderr, cmd.WaitDelay = log, log, 5*time.Second
		cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
		cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
		cmd.Run()
		r.seconds = now()
	})

	judged, broken := map[string]int{}, map[string][]string{}
	for _, r := range runs {
		var s summary
		var findings []string
		for line := range strings.Lines(readFile(filepath.Join(out, r.name+".log"))) {
			if text, ok := strings.CutPrefix(line, "SUMMARY "); ok {
				must(json.Unmarshal([]byte(text), &s))
			} else if _, label, ok := strings.Cut(line, "s BROKEN "); ok {
				exit, findings = 1, append(findings, line)
				for _, id := range append(rowsOf(label), r.row) {
					broken[id] = slices.Compact(append(broken[id], r.name))
				}
			} else if strings.HasPrefix(line, "HARNESS") || strings.HasPrefix(line, "panic") {
				findings = append(findings, line)
			}
		}
		for id, count := range s.Judged {
			judged[id] += count
		}
		if s.Judged == nil {
			if fmt.Printf("%-9s DID NOT FINISH (%.0f s)\n", r.name, r.seconds); exit == 0 {
				exit = 2
			}
		} else {
			fmt.Printf("%-9s %3.0f s, %d answered hand-ins, %d heads followed, %d forks, the worst in %d s (faults included); %v\n",
				r.name, r.seconds, s.HandIns, s.Judged["A1"], s.Judged["B2"], s.WorstFork, s.Faults)
		}
		for _, line := range findings {
			fmt.Printf("    %.400s\n", strings.TrimSpace(line))
		}
	}
	tally := map[string]int{}
	for line := range strings.Lines(promises) {
		cells := strings.Split(line, "|")
		if len(cells) < 4 || cells[1] == "id" || cells[1] == "-" {
			continue
		}
		state, detail := "not judged", ""
		if in := broken[cells[1]]; in != nil {
			state, detail = "BROKEN", strings.Join(in, ",")
		} else if judged[cells[1]] > 0 {
			state, detail = "held", fmt.Sprint(judged[cells[1]])
		}
		tally[state]++
		fmt.Printf("%-10s %-4s %8s  %.110s\n", state, cells[1], detail, cells[2])
	}
	fmt.Printf("%d rows held, %d BROKEN, %d not judged, in %.0f s, seed %d; exit %d. Records and logs: %s\n",
		tally["held"], tally["BROKEN"], tally["not judged"], now(), *seed, exit, out)
	return exit
}
