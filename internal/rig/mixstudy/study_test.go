package main

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/shared/flow/runner"
)

func TestTheProductHidesFromAnAttackerThatBeatsLocalCrowds(t *testing.T) {
	if os.Getenv("TREEPOLLEN_LONG") == "" {
		t.Skip("set TREEPOLLEN_LONG=1 to run 400 relays")
	}
	s := setting{
		rate: 2000, crowds: "rounds", road: "round", attack: "flood", carriers: runner.RoundCarriers, tellers: auditors,
		stall: 3 * time.Second, feed: time.Second, interims: true, waves: true, drop: true, tags: 6000, forks: 500,
	}
	worlds, err := options{setting: s, relays: 400, colluders: 20, worlds: 1}.build()
	if err != nil {
		t.Fatal(err)
	}
	got := measure(s, worlds)
	if worst := got.quantile(1); worst > 10 {
		t.Errorf("the worst fork took %.1f s", worst)
	}
	if got.linked > 0.23 {
		t.Errorf("the guesser places %.0f%% of tags", 100*got.linked)
	}
	// A guesser that found nothing here would make the figure above worthless.
	s.crowds, s.road = "local", "ring"
	if weak := measure(s, worlds); weak.linked < got.linked+0.08 {
		t.Errorf("in the first design the guesser places only %.0f%% of tags", 100*weak.linked)
	}
}

func TestAtHourlyTrafficTheProductMeetsItsGoalAndHidesMoreThanFixedCarriers(t *testing.T) {
	if os.Getenv("TREEPOLLEN_LONG") == "" {
		t.Skip("set TREEPOLLEN_LONG=1 to run 400 relays")
	}
	s := setting{
		rate: 11_000, crowds: "rounds", road: "round", attack: "flood", carriers: runner.RoundCarriers, tellers: auditors,
		feed: 1500 * time.Millisecond, interims: true, waves: true, drop: true, tags: 6000, forks: 1000, inherited: true,
	}
	worlds, err := options{setting: s, relays: 400, colluders: 20, worlds: 1}.build()
	if err != nil {
		t.Fatal(err)
	}
	missed := func(s setting) (err error) {
		got := measure(s, worlds)
		t.Log(got)
		if worst := got.quantile(1); worst > 10 {
			err = fmt.Errorf("the worst head took %.1f s", worst)
		}
		if got.linked > 0.27 {
			err = errors.Join(err, fmt.Errorf("the guesser places %.0f%% of tags", 100*got.linked))
		}
		return err
	}
	if err := missed(s); err != nil {
		t.Error(err)
	}
	stalling := s
	stalling.stall = 3 * time.Second
	if err := missed(stalling); err != nil {
		t.Errorf("with a log that stalls: %v", err)
	}

	// A guesser that found nothing here would make the figures above worthless.
	s.crowds, s.road, s.inherited = "local", "fixed", false
	if weak := measure(s, worlds); weak.linked < 0.45 {
		t.Errorf("with fixed carriers the guesser places only %.0f%% of tags", 100*weak.linked)
	}
}
