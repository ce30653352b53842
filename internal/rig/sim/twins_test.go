package sim_test

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/home"
)

// busyTagger has a log with a budget, of which the heads that always go to every node are spent.
func busyTagger(t *testing.T, kind simlog.TagKind, budget int) *tagger {
	log := taggingLog(simlog.StaticCT)
	w := newWorld(t, 4, 4, directory.Timing{}, sim.Log{Log: log, HeadsPerHour: budget}).startBusy()
	time.Sleep(20 * time.Second)
	g := newTagger(w, log, kind)
	g.handInAmongACrowd(g.many(defaultBudget + 1))
	return g
}

func (g *tagger) settledAnywhere(heads []head.Head) (count int) {
	for _, h := range heads {
		if slices.ContainsFunc(g.relays, func(name string) bool { return g.Node(name).Relay.Settled(h) }) {
			count++
		}
	}
	return count
}

func TestHeadsThatOnlyOneClientHasStayAtTheirHomes(t *testing.T) {
	for name, c := range map[string]struct {
		kind   simlog.TagKind
		budget int
		public int
	}{
		"further times of one tree":          {simlog.TagTimestamp, 1000, 0},
		"new trees of a log with no almanac": {simlog.TagSize, 100_000, 0},
		"new trees of any other log":         {simlog.TagSize, 1000, 50},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				g := busyTagger(t, c.kind, c.budget)
				heads, before := g.many(50), g.out()
				g.handInAmongACrowd(heads)
				if atRelays, atAuditor := g.settledAnywhere(heads), g.out()-before; atRelays != c.public || atAuditor != c.public {
					t.Errorf("relays have %d of them, and an auditor lists %d", atRelays, atAuditor)
				}
				g.allFound(time.Minute, heads)
				if copies := g.copies(heads[0]); copies != home.Copies {
					t.Errorf("%d homes have one of them", copies)
				}
				g.handInAmongACrowd(heads[:1])
				if g.settledAnywhere(heads[:1]) == 0 {
					t.Error("a head that has come twice is at no relay")
				}
			})
		})
	}
}

func TestHeadsAtTheirHomesCountAgainstTheBudget(t *testing.T) {
	const budget = 200
	simulate(t, func(t *testing.T) {
		g := busyTagger(t, simlog.TagTimestamp, budget)
		g.handInAmongACrowd(g.many(budget - len(g.made) - 5))
		g.wantRate(api.RateWithin)
		g.handInAmongACrowd(g.many(10))
		g.Within(10*time.Second, "every relay refuses tags", sim.Every(g.relays, g.refuses))
		g.Within(10*time.Second, "every auditor shows the rate", sim.Every(g.auditors, g.showsRate))
		if g.out() > defaultBudget+1 {
			t.Errorf("%d of them are public", g.out())
		}
	})
}

func TestARivalOfAHeadAtItsHomesIsExposedWithoutTheLog(t *testing.T) {
	simulate(t, func(t *testing.T) {
		g := busyTagger(t, simlog.TagSize, 100_000)
		kept := g.next()
		g.handInAmongACrowd([]head.Head{kept})
		g.log.Set(simlog.Dark)
		fork := g.log.Fork("victim", kept.Size()-1).Sign(kept.Size())
		g.mustGive(g.relays[1], fork)
		g.exposed(10*time.Second, fork)
	})
}
