package main

import (
	"os"
	"testing"
)

func TestTheProductMeetsItsGoalAndHidesMoreThanFixedCarriers(t *testing.T) {
	if os.Getenv("TREEPOLLEN_LONG") == "" {
		t.Skip("set TREEPOLLEN_LONG=1 to run 400 relays")
	}
	o := options{
		setting: setting{rate: 11_000, feed: 1.5, hold: true, tags: 1500, forks: 500},
		relays:  400, colluders: 20, worlds: 1,
	}
	worlds, heads, err := o.build()
	if err != nil {
		t.Fatal(err)
	}
	o.road = product
	got := measure(o.setting, worlds, heads)
	if worst := max(got.forks.quantile(1), got.inherited.quantile(1)); worst > goalSeconds(o.rate) {
		t.Errorf("the worst head took %.1f s", worst)
	}
	if got.linkedTimed > 0.27 {
		t.Errorf("the guesser places %.0f%% of tags", 100*got.linkedTimed)
	}
	// A guesser that found nothing here would make the figure above worthless.
	o.road = fixedCarriers
	if weak := measure(o.setting, worlds, heads); weak.linked < 0.45 {
		t.Errorf("with fixed carriers the guesser places only %.0f%% of tags", 100*weak.linked)
	}
}
