package round

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestARoundNeedsMoreCrowdsThanThereMayBeLiars(t *testing.T) {
	for relays, want := range map[int]Rules{
		3: {Need: 1, Lull: 1500 * time.Millisecond}, 4: {Need: 2, Lull: 2 * time.Second}, 39: {Need: 2, Lull: 19500 * time.Millisecond},
		40: {Need: 4, Lull: 3 * time.Minute}, 400: {Need: 22, Lull: 6 * time.Minute},
	} {
		want.Step = time.Second / StepsPerTick
		if got := RulesOf(hosttest.New(t, relays, 1).Directory()); got != want {
			t.Errorf("%d relays: %+v, want %+v", relays, got, want)
		}
	}
}

func TestLiarsCloseNoRoundWhileRelaysLeave(t *testing.T) {
	for _, c := range []struct{ relays, liars, leavers int }{{40, 2, 2}, {40, 2, 1}, {7, 1, 4}, {400, 20, 200}, {400, 20, 390}} {
		network := hosttest.New(t, c.relays, 1)
		all, lull := network.Directory().Relays(), RulesOf(network.Directory()).Lull
		d := network.Amend(func(spec *directory.Spec) {
			for i, node := range spec.Nodes {
				spec.Nodes[i].Leaving = slices.ContainsFunc(all[:c.leavers], func(n directory.Node) bool { return n.Name == node.Name })
			}
		})
		if got := RulesOf(d).Lull; got != lull {
			t.Errorf("%+v: the lull is %v, and was %v", c, got, lull)
		}
		var g *Gatherer
		network.Start("auditor-0", func(env host.Env) func(context.Context) { g = NewGatherer(env); return nil })
		closes := func(relays []directory.Node) bool {
			now := time.Now()
			for _, relay := range relays {
				g.count(Question{Relay: relay.Name, Report: Report{Round: g.tally.round, Crowd: true, Spread: true, Until: time.Hour}}, now)
			}
			return g.tally.Close(RulesOf(d), now)
		}
		if closes(all[:c.liars]) {
			t.Errorf("%+v: the liars close a round", c)
		}
		if !closes(d.Relays()) {
			t.Errorf("%+v: those that stay close no round", c)
		}
		network.Close()
	}
}

func TestNoTickMakesALullOutlastTheTenMinutes(t *testing.T) {
	for _, relays := range []int{39, 400} {
		network := hosttest.New(t, relays, 1)
		network.Amend(func(spec *directory.Spec) { spec.Timing = directory.Timing{Tick: time.Minute, Lease: time.Hour} })
		if lull := RulesOf(network.Directory()).Lull; lull > 6*time.Minute {
			t.Errorf("%d relays have a lull of %v", relays, lull)
		}
	}
}

func TestTheRelaysOfOneSiteAreOneCrowd(t *testing.T) {
	for _, c := range []struct{ relays, shared int }{{3, 2}, {4, 3}, {5, 3}, {50, 10}} {
		network := hosttest.New(t, c.relays, 1)
		all := network.Directory().Relays()
		d := network.Amend(func(spec *directory.Spec) {
			for i, node := range spec.Nodes {
				if slices.ContainsFunc(all[:c.shared], func(n directory.Node) bool { return n.Name == node.Name }) {
					spec.Nodes[i].URL = "https://site.example"
				}
			}
		})
		var g *Gatherer
		network.Start("auditor-0", func(env host.Env) func(context.Context) { g = NewGatherer(env); return nil })
		closes := func(relays []directory.Node) bool {
			now := time.Now()
			for _, relay := range relays {
				g.count(Question{Relay: relay.Name, Report: Report{Round: g.tally.round, Crowd: true, Spread: true, Until: time.Hour}}, now)
			}
			return g.tally.Close(RulesOf(d), now)
		}
		if closes(all[:c.shared]) {
			t.Errorf("%+v: one proxy closes a round", c)
		}
		if !closes(all[c.shared:][:RulesOf(d).Need-1]) {
			t.Errorf("%+v: the site's crowd does not count", c)
		}
		network.Close()
	}
}

// mostlySites has 20 relays that are alone, and 380 in sites of ten.
func mostlySites(t *testing.T) *directory.Directory {
	const relays, liars, inSite = 400, 20, 10
	return hosttest.New(t, relays, 1).Amend(func(spec *directory.Spec) {
		honest := 0
		for i, node := range spec.Nodes {
			if node.Role == directory.Relay && honest < relays-liars {
				spec.Nodes[i].URL = fmt.Sprintf("https://site-%d.example", honest/inSite)
				honest++
			}
		}
	})
}

func TestATwentiethOfTheRelaysClosesNoRoundWhereTheOthersShareURLs(t *testing.T) {
	const relays, liars = 400, 20
	d := mostlySites(t)
	if rules, sites := RulesOf(d), len(d.Holding()); rules.Need > sites/2 || rules.Lull != maxLullTicks*d.Timing().Tick {
		t.Errorf("%d sites have %+v", sites, rules)
	}
	now, lied := time.Now(), 0
	tally := NewTally(now)
	for _, relay := range d.Relays() {
		if d.SiteRelays(relay.Name) == nil {
			tally.Add(d.Site(relay.Name), Report{Round: tally.round, Crowd: true, Spread: true, Until: time.Hour}, now)
			lied++
		}
	}
	if lied != liars {
		t.Fatalf("%d relays are alone", lied)
	}
	if tally.Close(RulesOf(d), now) {
		t.Errorf("%d of %d relays close a round", RulesOf(d).Need, relays)
	}
}

func TestATwentiethOfTheRelaysHasNoOwnersKeyWhereTheOthersShareURLs(t *testing.T) {
	d := mostlySites(t)
	var symptom error
	for _, owner := range d.Relays() {
		_, holders := d.CustodyHolders(owner.Name)
		liars := slices.DeleteFunc(holders, func(name string) bool { return d.SiteRelays(name) != nil })
		if _, key := d.CustodyQuorums(owner.Name); d.SiteRelays(owner.Name) != nil && len(liars) >= key.Useful {
			symptom = fmt.Errorf("%v have enough shares of %s", liars, owner.Name)
		}
	}
	knownbug.Expect(t, "K1091", symptom)
}
