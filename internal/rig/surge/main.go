// Surge overloads a network of real processes, and cuts it off, at loads that follow from its own capacity.
//
//	go build -o bin/ ./cmd/... ./internal/rig/surge
//	bin/surge -bin bin -cores 1 burst-10 outage
//
// It first searches for the rate that the network sustains, so that a faster product or machine
// cannot hide a collapse. Each trial has a fresh network. Clients do not collect, and retry only with
// -impatient, so the offered rate is exact. It exits with 1 if a goal was missed, and with 2 if it could not run.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"
)

var errMissed = errors.New("a goal was missed")

type options struct {
	bin, profiles, stores   string
	relays, auditors, cores int
	liar                    []string
	seed                    uint64
	shorten                 int
	guess, slack            float64
	halvings, busy          int
	impatient               bool
	steps                   steps
	wait                    time.Duration
	verbose                 bool
}

func main() {
	debug.SetGCPercent(400) // Each collection delays the clients' schedule.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx)
	stop()
	if errors.Is(err, errMissed) {
		os.Exit(1)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "surge:", err)
		os.Exit(2)
	}
}

func run(ctx context.Context) (missed error) {
	var o options
	var known capacity
	flag.StringVar(&o.bin, "bin", "bin", "the folder with treepollen and pollenrig")
	flag.IntVar(&o.relays, "relays", 12, "the relays in the network")
	flag.IntVar(&o.auditors, "auditors", 4, "the auditors in the network")
	flag.IntVar(&o.cores, "cores", 1, "the cores among which the nodes are dealt; the clients have the others")
	liar := flag.String("liar", "", "how the last relay misbehaves, such as stall or drop,hoard-credits")
	flag.Uint64Var(&o.seed, "seed", 1, "decides keys, arrivals and forks")
	flag.IntVar(&o.shorten, "shorten", 1, "divides the length of each burst and fault")
	flag.Float64Var(&o.guess, "guess", 50, "the hand-ins a second at which the search for the capacity begins")
	flag.IntVar(&o.halvings, "halvings", 3, "how often that search halves its last doubling")
	flag.Float64Var(&o.slack, "slack", 1, "eases the goals of a burst, and all limits on time, by this factor, for a shared machine")
	flag.Var(&known, "capacity", "skips the search: `HAND-INS,RECEIPTS` a second, as it printed them")
	flag.BoolVar(&o.verbose, "verbose", false, "print each ten seconds of a trial")
	flag.StringVar(&o.profiles, "keep", "", "a folder for the nodes' logs, and profiles from the middle of each trial")
	flag.StringVar(&o.stores, "stores", "", "makes the network mature, with the 120 days that pollenrig's --stores keeps in this folder")
	flag.IntVar(&o.busy, "busy", 0, "busy loops beside each node, or beside the one relay, so that few clients can overload them")
	flag.BoolVar(&o.impatient, "impatient", false, "clients try again as pollenrig's do, for 30 s")
	flag.Var(&o.steps, "steps", "plays and prints `RATExSECONDS,...` for the case network or relay, and judges nothing; 500x30/2 has half of each core")
	flag.DurationVar(&o.wait, "wait", 10*time.Minute, "how long to wait for forks that are overdue")
	searchOnly := flag.Bool("search-only", false, "print the capacity for the cases, and run none")
	flag.Parse()
	o.liar = strings.FieldsFunc(*liar, func(r rune) bool { return r == ',' })
	if len(o.steps) > 0 {
		return o.playSteps(ctx, flag.Arg(0))
	}
	if flag.NArg() == 0 || slices.ContainsFunc(flag.Args(), func(name string) bool { return cases[name].judge == nil }) {
		return fmt.Errorf("name some of the cases %v", slices.Sorted(maps.Keys(cases)))
	}
	if o.relays < 4 || o.auditors < 2 || o.cores < 1 || o.shorten < 1 || o.slack < 1 || o.guess < leastRate {
		return fmt.Errorf("it takes 4 relays, 2 auditors, a -guess of %d, and 1 or more of -cores, -shorten and -slack", leastRate)
	}
	found := map[bool]capacity{false: known, true: known}
	for _, name := range flag.Args() {
		c := cases[name]
		if found[c.oneRelay].handIns == 0 {
			measured, err := o.measureCapacity(ctx, c.oneRelay)
			if found[c.oneRelay] = measured; err != nil {
				return err
			}
		}
		if *searchOnly {
			continue
		}
		v, err := o.try(ctx, c, found[c.oneRelay])
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		if fmt.Printf("%s: %s\n", name, strings.Join(v.figures, "; ")); v.missed {
			missed = errMissed
		}
	}
	return missed
}
