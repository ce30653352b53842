// Mixstudy measures what the mix costs in time and what it hides.
//
// It runs the real mix core at every relay of a simulated network with Zipf
// traffic, in which some relays collude. It times forks from hand-in to
// exposure, and lets a trained guesser name the relay of each tag.
//
//	go run ./internal/rig/mixstudy                       # the product at four rates
//	go run ./internal/rig/mixstudy -roads all -hold=false
//	go run ./internal/rig/mixstudy -rates 100,60,40      # the floor for ten minutes
//	go run ./internal/rig/mixstudy -fakeable 1000
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
)

type options struct {
	setting
	rates, roads                        string
	relays, colluders, worlds, fakeable int
}

func main() {
	var o options
	flag.StringVar(&o.rates, "rates", "110000,11000,460,140", "hand-ins a second")
	flag.StringVar(&o.roads, "roads", string(product), fmt.Sprintf("all, or some of %v", roads))
	flag.Float64Var(&o.feed, "feed", 1.5, "seconds from publication until every auditor has a head")
	flag.BoolVar(&o.hold, "hold", true, "hold each head for a random while after its crowd")
	flag.BoolVar(&o.cold, "cold", false, "measure the first moments of traffic after an idle spell")
	flag.BoolVar(&o.lie, "lie", false, "colluders report crowds all the time")
	flag.BoolVar(&o.watch, "watch", false, "colluders follow the protocol instead of dropping everything")
	flag.IntVar(&o.relays, "relays", 400, "relays")
	flag.IntVar(&o.colluders, "colluders", 20, "colluding relays")
	flag.IntVar(&o.worlds, "worlds", 8, "draws of the ring and the colluders")
	flag.IntVar(&o.tags, "tags", 20_000, "tags in each world, half of them for training")
	flag.IntVar(&o.forks, "forks", 4_000, "forks in each world")
	flag.IntVar(&o.fakeable, "fakeable", 0, "only count, in this many worlds, the relays whose pooled crowd can be faked")
	flag.Parse()
	if err := o.study(); err != nil {
		fmt.Fprintln(os.Stderr, "mixstudy:", err)
		os.Exit(1)
	}
}

func (o options) study() error {
	if o.colluders < 0 || o.relays < o.colluders+3 || o.worlds < 1 || o.tags < 100 || o.forks < 100 {
		return errors.New("need at least 3 honest relays, 1 world, 100 tags and 100 forks")
	}
	if o.fakeable > 0 {
		return o.countFakeable()
	}
	settings, err := o.settings()
	if err != nil {
		return err
	}
	worlds, heads, err := o.build()
	if err != nil {
		return err
	}
	fmt.Println(tableHead)
	for _, s := range settings {
		fmt.Println(measure(s, worlds, heads))
	}
	return nil
}

func (o options) build() (worlds []*world, heads *stock, err error) {
	if heads, err = newStock((o.tags + 2*o.forks) * 11 / 10); err != nil {
		return nil, nil, err
	}
	for seed := range o.worlds {
		w, err := newWorld(o.relays, o.colluders, uint64(seed), heads)
		if err != nil {
			return nil, nil, err
		}
		worlds = append(worlds, w)
	}
	return worlds, heads, nil
}

func (o options) settings() (settings []setting, err error) {
	chosen := roads
	if o.roads != "all" {
		chosen = nil
		for name := range strings.SplitSeq(o.roads, ",") {
			if !slices.Contains(roads, road(name)) {
				return nil, fmt.Errorf("road %q is not one of %v", name, roads)
			}
			chosen = append(chosen, road(name))
		}
	}
	for field := range strings.SplitSeq(o.rates, ",") {
		s := o.setting
		if s.rate, err = strconv.ParseFloat(field, 64); err != nil || !(s.rate >= 1 && s.rate <= 1e6) {
			return nil, fmt.Errorf("rate %q is not a number from 1 to 1000000", field)
		}
		for _, s.road = range chosen {
			settings = append(settings, s)
		}
	}
	return settings, nil
}

func (o options) countFakeable() error {
	heads, err := newStock(0)
	if err != nil {
		return err
	}
	total, most, clean := 0, 0, 0
	for seed := range o.fakeable {
		w, err := newWorld(o.relays, o.colluders, uint64(seed), heads)
		if err != nil {
			return err
		}
		count := w.fakeable()
		total, most = total+count, max(most, count)
		if count == 0 {
			clean++
		}
	}
	fmt.Printf("honest relays whose pooled crowd can be faked: mean %.2f, most %d, none in %d of %d worlds\n",
		float64(total)/float64(o.fakeable), most, clean, o.fakeable)
	return nil
}
