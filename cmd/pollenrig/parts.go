package main

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"keelstone.example/treepollen/internal/machine/procs"
	"keelstone.example/treepollen/internal/rig/run"
)

const (
	maxDrivers = 64
	// The warm-up begins when the nodes have had this long to start.
	startTime, startTimePerNode = 5 * time.Second, 30 * time.Millisecond
	// nodesNice lets the drivers go first. Real clients and logs do not slow down when nodes are busy.
	nodesNice = 5
)

// runInParts runs each driver, and the nodes, as a machine of its own on this one.
func (f *runFlags) runInParts(cmd *cobra.Command, path string, config run.Config) error {
	host := config.Plan.Machines[0].Host
	ahead := startTime + time.Duration(len(config.Plan.Nodes))*startTimePerNode
	if config.Plan.Scenario.Network.History.Duration > 0 {
		config.Stores = cmp.Or(config.Stores, filepath.Join(config.Data, "history"))
		if err := run.Bind(config, time.Now()); err != nil {
			return err
		}
		ahead = startTime + run.PastEnds(config.Plan)
	}
	start := time.Now().Add(ahead)
	parts, ctx := errgroup.WithContext(cmd.Context())
	for index := range f.drivers + 1 {
		part := procs.Command{
			Path: config.Rig, Output: cmd.ErrOrStderr(),
			Args: []string{
				"run", "--machines=" + strings.Repeat("driver="+host+",", f.drivers) + host, fmt.Sprint("--index=", index),
				fmt.Sprint("--start=", start.Unix()), fmt.Sprint("--seed=", config.Plan.Scenario.Seed),
				fmt.Sprint("--first-port=", f.firstPort), fmt.Sprint("--whole-settle=", f.wholeSettle), "--product=" + config.Product,
				"--stores=" + config.Stores, "--data=" + config.Data, "--out=" + filepath.Join(config.Out, fmt.Sprint(index)),
			},
			// With more threads, a driver spends more on looking for work than on the work.
			Env: []string{fmt.Sprint("GOMAXPROCS=", max(2, runtime.GOMAXPROCS(0)/2/f.drivers))},
		}
		if index == 0 {
			part.Args = append(part.Args, "--cpu-profile="+f.profile)
		}
		for _, at := range f.profileAt {
			part.Args = append(part.Args, fmt.Sprint("--profile-at=", at))
		}
		part.Args = append(part.Args, "--", path)
		parts.Go(func() error {
			if err := runPart(ctx, part, index == f.drivers); err != nil {
				return fmt.Errorf("part %d of the run: %w", index, err)
			}
			return nil
		})
	}
	return parts.Wait()
}

func runPart(ctx context.Context, part procs.Command, hasNodes bool) error {
	process, err := procs.Start(part)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = process.Stop() })() // Wait tells how it ended.
	if hasNodes {
		// This fails only if the part has ended, or is nicer already.
		_ = syscall.Setpriority(syscall.PRIO_PGRP, process.Pid(), nodesNice)
	}
	return process.Wait()
}
