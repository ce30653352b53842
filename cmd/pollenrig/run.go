package main

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"runtime/pprof"
	"time"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/run"
)

type runFlags struct {
	planFlags
	reportFlags
	index, drivers                      int
	start                               int64
	data, out, product, stores, profile string
	task                                string
	profileAt                           []time.Duration
	ownCores, wholeSettle               bool
}

func newRunCommand() *cobra.Command {
	var f runFlags
	cmd := &cobra.Command{
		Use:   "run SCENARIO.toml",
		Short: "Run a scenario and judge it",
		Long: `Run starts a scenario's nodes as real processes, plays its logs, clients and
faults, and prints a verdict for each promise. It exits with 1 if a promise was
broken or an expectation missed, and with 2 if the run could not be carried out.

With --machines it does one machine's part and judges nothing. Give every machine
the same command but for --index, and then their --out folders to "pollenrig check".
A machine without clients may be stopped, and given the same command again.`,
		Example: `  pollenrig run scenarios/random-faults.toml --seed 7
  pollenrig run scenarios/full-hourly.toml --drivers 4 --brief
  pollenrig run scenarios/full-hourly.toml --machines 'driver=load[0-7],small[0-479]' \
      --index 12 --start 1800000000 --data /var/tmp/rig --out results`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return f.run(cmd, args[0]) },
	}
	f.planFlags.register(cmd)
	f.reportFlags.register(cmd)
	flags := cmd.Flags()
	flags.IntVar(&f.index, "index", 0, "this machine's place in --machines, from 0")
	flags.IntVar(&f.drivers, "drivers", 0, "play the clients and logs from this many processes of their own; a full network on one machine needs 4")
	flags.Int64Var(&f.start, "start", 0, "Unix time at which the warm-up begins; leave the nodes time to start")
	flags.StringVar(&f.data, "data", "", "folder for the nodes (default: temporary)")
	flags.StringVar(&f.out, "out", "", "folder for the record (default: temporary, kept on failure)")
	flags.StringVar(&f.product, "product", "", "a treepollen binary to run the nodes with (default: the daemon built into the rig)")
	flags.StringVar(&f.stores, "stores", "", "folder that keeps the almanac's pages of the scenario's history for later runs; put it on the file system of --data")
	flags.StringVar(&f.profile, "cpu-profile", "", "file for a CPU profile of this process, or with --drivers of the first driver's clients")
	flags.DurationSliceVar(&f.profileAt, "profile-at", nil, "moments of the duration from which the nodes numbered 1, 10, 30, 100 and 300 to 309 leave 10 s of CPU profile in --out")
	flags.BoolVar(&f.ownCores, "own-cores", false, "give each target of malicious relays, and the clients, cores that nothing else of the run uses")
	flags.BoolVar(&f.wholeSettle, "whole-settle", false, "take all of the settling time, even if nothing is left to wait for")
	flags.StringVar(&f.task, "task", "", "a driver sets this for its own processes")
	must.Do(flags.MarkHidden("task"))
	cmd.MarkFlagsRequiredTogether("machines", "index", "start")
	cmd.MarkFlagsMutuallyExclusive("drivers", "machines")
	cmd.MarkFlagsMutuallyExclusive("drivers", "own-cores")
	return cmd
}

func (f *runFlags) run(cmd *cobra.Command, path string) error {
	config, err := f.configure(cmd, path)
	if err != nil {
		return err
	}
	debug.SetGCPercent(400) // the clients' heap is small, and each collection delays their schedule
	if f.task != "" {
		return run.RunTask(cmd.Context(), config, f.task, cmd.InOrStdin(), cmd.OutOrStdout())
	}
	if f.profile != "" && f.drivers == 0 {
		file, err := os.Create(f.profile)
		if err != nil {
			return fmt.Errorf("--cpu-profile: %w", err)
		}
		defer file.Close()
		must.Do(pprof.StartCPUProfile(file))
		defer pprof.StopCPUProfile()
	}
	if f.machines != "" {
		return run.Run(cmd.Context(), config)
	}
	scratch, err := os.MkdirTemp("", "pollenrig-")
	if err != nil {
		return err
	}
	config.Data, config.Out = cmp.Or(f.data, filepath.Join(scratch, "data")), cmp.Or(f.out, filepath.Join(scratch, "out"))
	defer os.Remove(scratch)                           // if nothing is kept in it
	defer os.RemoveAll(filepath.Join(scratch, "data")) // large, and its logs are in out
	if f.drivers > 0 {
		err = f.runInParts(cmd, path, config)
	} else {
		err = run.Run(cmd.Context(), config)
	}
	if err == nil {
		err = f.judge(cmd, config.Out)
	}
	if err != nil {
		config.Log.Info("the record and the nodes' logs are kept", "in", config.Out)
		return err
	}
	return os.RemoveAll(scratch)
}

func (f *runFlags) configure(cmd *cobra.Command, path string) (config run.Config, err error) {
	config = run.Config{
		Args: os.Args[1:], Machine: f.index, Data: f.data, Out: f.out, Stores: f.stores, OwnCores: f.ownCores, WholeSettle: f.wholeSettle, ProfileAt: f.profileAt,
		Log: slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil)),
	}
	if config.Plan, err = f.plan(cmd, path); err != nil {
		return config, err
	}
	if config.Rig, err = os.Executable(); err != nil {
		return config, err
	}
	if f.product != "" {
		if config.Product, err = exec.LookPath(f.product); err != nil {
			return config, fmt.Errorf("--product: %w", err)
		}
	}
	if f.drivers < 0 || f.drivers > maxDrivers {
		return config, fmt.Errorf("--drivers is %d, want 0 to %d", f.drivers, maxDrivers)
	}
	if f.machines == "" {
		return config, errors.Join(requireEmpty(f.data), requireEmpty(f.out))
	}
	if f.data == "" || f.out == "" {
		return config, errors.New("--machines needs --data and --out")
	}
	if count := len(config.Plan.Machines); f.index < 0 || f.index >= count {
		return config, fmt.Errorf("--index is %d, want 0 to %d", f.index, count-1)
	}
	config.Start = time.Unix(f.start, 0)
	return config, nil
}

func requireEmpty(dir string) error {
	if entries, err := os.ReadDir(dir); err == nil && len(entries) > 0 {
		return fmt.Errorf("%s is not empty, and two runs must not mix", dir)
	}
	return nil
}
