// Costbench measures the rates that one node sustains on one core.
//
//	go run ./internal/rig/costbench
//	go run ./internal/rig/costbench -rows new,etcd -duration 10m
//
// Each row starts simulated logs and a real network of its own, pins the measured node to a core
// with taskset, leaves the other cores to its peers and the load, and checks every answer.
// Machines are noisy, so compare only rows that ran in turn.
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

	"keelstone.example/treepollen/internal/rig/scenario"
	"keelstone.example/treepollen/internal/rig/simlog"
)

// A row is one line of the cost table.
type row struct {
	name    string
	measure func(context.Context, *bench) error
}

var rows = []row{
	{"etcd", measureEtcd},
	{"new", newHeads{}.measure},
	{"new-ecdsa", newHeads{ecdsa: true}.measure},
	{"auditor", newHeads{atAuditors: true}.measure},
	{"auditor-known", newHeads{atAuditors: true, known: true}.measure},
	{"settled", measureSettled},
	{"target", standard{cold: true, ways: []way{{name: "paced", paced: true}}}.measure},
	{"mature", standard{ways: []way{{name: "busy"}, {name: "paced", paced: true}, {name: "kept-alive", keptAlive: true}, {name: "256-heads", heads: 256}}}.measure},
	{"mature-tls", standard{tls: true, ways: []way{{name: "busy"}}}.measure},
	{"mature-ecdsa", standard{api: simlog.StaticCT, ways: []way{{name: "busy"}, {name: "ct-json", ctJSON: true}}}.measure},
	{"site", standard{site: true, ways: []way{{name: "busy"}}}.measure},
	{"site-cold", standard{site: true, cold: true, ways: []way{{name: "busy"}}}.measure},
	{"overload", overload{}.measure},
	{"overload-nginx", overload{nginx: true}.measure},
	{"empty-disk", measureEmptyDisk},
}

type options struct {
	product, profiles      string
	stores                 string
	ways                   []string
	duration, history, age time.Duration
	relayCount, window     int
	rate, nodeCores        int
	firstCore, firstPort   int
	inFlight, behind       int
	verbose                bool
	spacing                int64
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
	if len(args) == 2 && args[0] == bareCommand {
		return serveBare(ctx, args[1])
	}
	o, chosen, err := parseFlags(args)
	if err != nil {
		return err
	}
	for _, r := range chosen {
		b, err := newBench(ctx, o)
		if err != nil {
			return err
		}
		b.row = r.name
		err = r.measure(ctx, b)
		fmt.Printf("%s: %s\n", r.name, strings.Join(b.figures, ", "))
		if b.close(); err != nil {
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
	wanted := flags.String("rows", strings.Join(names, ","), "the rows to measure, in this order")
	flags.StringVar(&o.product, "product", "", "the treepollen binary to measure (default: build this module's)")
	flags.StringVar(&o.profiles, "profiles", "", "a folder for the measured node's CPU profile of each row")
	flags.DurationVar(&o.duration, "duration", 30*time.Second, "how long a load is measured, after its warm-up")
	flags.IntVar(&o.relayCount, "relays", 12, "the relays in the network")
	flags.IntVar(&o.rate, "rate", 1650, "the hand-ins a second of clients that are paced")
	flags.Func("ways", "measure only these ways of the mature rows: busy, paced, kept-alive, 256-heads, ct-json", func(list string) error {
		o.ways = strings.Split(list, ",")
		return nil
	})
	flags.DurationVar(&o.history, "history", scenario.Oldest, "the age of the oldest heads, and of the almanac, in the rows target and mature")
	flags.DurationVar(&o.age, "age", 0, "how long a mature network runs before it is measured; a relay answers for the heads of that time without its pages")
	flags.StringVar(&o.stores, "stores", "", "a folder that keeps the almanac's pages for later runs, on the file system of TMPDIR")
	flags.IntVar(&o.window, "window", 6_000_000, "the public heads in a full window")
	flags.Int64Var(&o.spacing, "spacing", 1, "entries from one old head to the next; from 256 up, each costs its log a tile")
	flags.IntVar(&o.nodeCores, "cores", 1, "the cores of the measured relay")
	flags.IntVar(&o.behind, "behind", pinnedCores, "the relays behind one nginx in the rows site and site-cold")
	flags.IntVar(&o.inFlight, "in-flight", 0, "the hand-ins under way in the mature rows (default: 256 for each core)")
	flags.IntVar(&o.firstCore, "first-core", 0, "use no core below this one")
	flags.IntVar(&o.firstPort, "first-port", 0, "listen on ports from this one up (default: any free ones)")
	flags.BoolVar(&o.verbose, "verbose", false, "show each step of the search for the best rate")
	_ = flags.Parse(args) // It exits on an error.
	if o.duration < time.Second || o.relayCount < 3 || o.rate < 1 || o.window < 1 || o.spacing < 1 {
		return o, nil, errors.New("-duration must be a second or more, -relays 3 or more, and -rate, -window and -spacing positive")
	}
	for name := range strings.SplitSeq(*wanted, ",") {
		i := slices.Index(names, name)
		if i < 0 {
			return o, nil, fmt.Errorf("no row %q; there are %s", name, strings.Join(names, ", "))
		}
		chosen = append(chosen, rows[i])
	}
	return o, chosen, nil
}
