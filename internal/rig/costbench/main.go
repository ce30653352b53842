// Costbench measures what hand-ins cost one relay on one core.
//
//	go run ./internal/rig/costbench
//	go run ./internal/rig/costbench -rows settled,tls -repeats 5
//
// It starts simulated logs and a real network, pins each node to a core with
// taskset, and checks every answer. Machines are noisy, so each row runs its
// yardstick and the relay in turn, and prints the median and range of each
// figure. To measure something new, add a row in rows.go.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"
)

type options struct {
	rows, profiles, etcd string
	duration             time.Duration
	repeats, relays      int
	firstCore, loadCores int
	alone                bool
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, os.Args[1:])
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "costbench:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, args []string) error {
	if len(args) == 5 && args[0] == "child" {
		epoch, err := time.Parse(time.RFC3339, args[4])
		if err != nil {
			return err
		}
		return runChild(ctx, args[1], args[2], args[3], epoch)
	}
	o, chosen, err := parseFlags(args)
	if err != nil {
		return err
	}
	b, err := newBench(o)
	if err != nil {
		return err
	}
	defer b.close()
	if err := b.start(ctx); err != nil {
		return err
	}
	for _, r := range chosen {
		if err := b.report(ctx, r); err != nil {
			return fmt.Errorf("%s: %w", r.name, err)
		}
	}
	return nil
}

func parseFlags(args []string) (o options, chosen []row, err error) {
	var names []string
	for _, r := range rows {
		names = append(names, r.name)
	}
	flags := flag.NewFlagSet("costbench", flag.ExitOnError)
	flags.StringVar(&o.rows, "rows", strings.Join(names, ","), "the rows to measure")
	flags.DurationVar(&o.duration, "duration", 3*time.Second, "how long each load runs")
	flags.IntVar(&o.repeats, "repeats", 3, "how often each row runs")
	flags.IntVar(&o.relays, "relays", 3, "the size of the network")
	flags.IntVar(&o.firstCore, "first-core", 0, "the nodes get the cores from this one up, and the load the next ones")
	flags.IntVar(&o.loadCores, "load-cores", 4, "how many cores make the load")
	flags.StringVar(&o.profiles, "profiles", "", "a folder for the relay's CPU profile of each load")
	flags.StringVar(&o.etcd, "etcd", "", "an etcd binary, the yardstick for new heads")
	flags.BoolVar(&o.alone, "alone", false, "measure intake alone, with no network, disk or custody behind it")
	_ = flags.Parse(args) // it exits on an error
	if o.duration <= 0 || o.repeats < 1 || o.loadCores < 1 || o.firstCore < 0 {
		return o, nil, errors.New("-duration, -repeats and -load-cores must be positive, and -first-core not negative")
	}
	for name := range strings.SplitSeq(o.rows, ",") {
		i := slices.Index(names, name)
		if i < 0 {
			return o, nil, fmt.Errorf("no row %q; there are %s", name, strings.Join(names, ", "))
		}
		chosen = append(chosen, rows[i])
	}
	return o, chosen, nil
}

// settle hands in the held sets, from crowds of clients, for long enough that
// they pass the mix and come back on the feeds. It does so once.
func (b *bench) settle(ctx context.Context) error {
	if b.settled {
		return nil
	}
	b.settled = true
	mixing := 6 * time.Second
	if b.alone {
		mixing = 100 * time.Millisecond
	}
	l := b.settledLoad(plainLoad(b).path, func(set int) []byte {
		return append(b.checkpoints(b.world.notes, 0)(set), b.checkpoints(b.world.ct, 0)(set)...)
	})
	l.check, l.rate = checkResults(2*headsPerHandIn), 200
	_, err := l.run(ctx, b.relay.addr, mixing)
	return err
}

func (b *bench) report(ctx context.Context, r row) error {
	var repeats [][]figure
	for range b.repeats {
		figures, err := r.measure(ctx, b)
		if err != nil {
			return err
		}
		repeats = append(repeats, figures)
	}
	fmt.Printf("%s: %s\n", r.name, r.about)
	for i, f := range repeats[0] {
		var values []float64
		for _, figures := range repeats {
			values = append(values, figures[i].value)
		}
		slices.Sort(values)
		fmt.Printf("  %-18s%9.2f", f.name, values[len(values)/2])
		if len(values) > 1 {
			fmt.Printf("  (%.2f to %.2f)", values[0], values[len(values)-1])
		}
		fmt.Println()
	}
	return nil
}
