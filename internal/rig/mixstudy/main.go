// Mixstudy measures what the mix costs in time and what it hides.
//
// It runs the real core, source, roads and tally at every relay of a simulated network with Zipf traffic,
// in which some relays and auditors collude with a log. It times forks from hand-in to exposure,
// and lets a trained guesser name the relay of each tag. No relay can judge a tag, so each goes up.
//
//	go run ./internal/rig/mixstudy -attacks watch,sweep,flood
//	go run ./internal/rig/mixstudy -crowds local -roads ring -tellers 80   # the first design
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"keelstone.example/treepollen/internal/shared/flow/runner"
)

type options struct {
	// setting has lists for its crowds, road and attack.
	setting
	rates                           string
	relays, colluders, worlds, need int
}

func main() {
	var o options
	flag.StringVar(&o.rates, "rates", "11000,460,140", "hand-ins a second")
	flag.StringVar(&o.crowds, "crowds", "rounds", "some of rounds, local")
	flag.StringVar(&o.road, "roads", "round", "some of round, ring, fixed")
	flag.StringVar(&o.attack, "attacks", "watch", "some of watch, sweep, flood")
	flag.IntVar(&o.carriers, "carriers", runner.RoundCarriers, "relays that carry a round's heads")
	flag.IntVar(&o.need, "need", 0, "relays whose crowds make a round (default: as the product)")
	flag.IntVar(&o.tellers, "tellers", 1, "auditors, of 80, that tell the log what they see")
	flag.DurationVar(&o.stall, "stall", 3*time.Second, "how long the log keeps an auditor waiting over a tag")
	flag.DurationVar(&o.feed, "feed", time.Second, "from the first auditor until all have a fork")
	flag.BoolVar(&o.interims, "interims", true, "homes send interim results for slow heads")
	flag.BoolVar(&o.waves, "waves", true, "results return in waves, as on a busy road")
	flag.BoolVar(&o.drop, "drop", true, "colluders drop every head")
	flag.IntVar(&o.relays, "relays", 400, "relays")
	flag.IntVar(&o.colluders, "colluders", 20, "colluding relays")
	flag.IntVar(&o.worlds, "worlds", 8, "draws of the ring and the colluders")
	flag.IntVar(&o.tags, "tags", 20_000, "tags in each world, half of them for training")
	flag.IntVar(&o.forks, "forks", 4_000, "forks in each world")
	flag.Parse()
	if err := o.study(); err != nil {
		fmt.Fprintln(os.Stderr, "mixstudy:", err)
		os.Exit(1)
	}
}

func (o options) study() error {
	if o.colluders < 0 || o.relays < o.colluders+3 || o.worlds < 1 || o.carriers < 1 || o.need < 0 || o.tags < 100 || o.forks < 100 {
		return errors.New("need at least 3 honest relays, 1 world, 1 carrier, 100 tags and 100 forks")
	}
	settings, err := o.settings()
	if err != nil {
		return err
	}
	worlds, err := o.build()
	if err != nil {
		return err
	}
	fmt.Println(tableHead)
	for _, s := range settings {
		fmt.Println(measure(s, worlds))
	}
	return nil
}

func (o options) build() (worlds []*world, err error) {
	for seed := range o.worlds {
		w, err := newWorld(o.relays, o.colluders, uint64(seed))
		if err != nil {
			return nil, err
		}
		if worlds = append(worlds, w); o.need > 0 {
			w.rules.Need = o.need
		}
	}
	return worlds, nil
}

// settings returns every combination of the listed values.
func (o options) settings() (settings []setting, err error) {
	crowds, crowdsErr := someOf(o.crowds, "rounds", "local")
	roads, roadsErr := someOf(o.road, "round", "ring", "fixed")
	attacks, attacksErr := someOf(o.attack, "watch", "sweep", "flood")
	if err := errors.Join(crowdsErr, roadsErr, attacksErr); err != nil {
		return nil, err
	}
	s := o.setting
	for field := range strings.SplitSeq(o.rates, ",") {
		if s.rate, err = strconv.ParseFloat(field, 64); err != nil || !(s.rate >= 1 && s.rate <= 1e6) {
			return nil, fmt.Errorf("rate %q is not a number from 1 to 1000000", field)
		}
		for _, s.crowds = range crowds {
			for _, s.road = range roads {
				for _, s.attack = range attacks {
					settings = append(settings, s)
				}
			}
		}
	}
	return settings, nil
}

func someOf(list string, known ...string) ([]string, error) {
	names := strings.Split(list, ",")
	for _, name := range names {
		if !slices.Contains(known, name) {
			return nil, fmt.Errorf("%q is not one of %v", name, known)
		}
	}
	return names, nil
}
