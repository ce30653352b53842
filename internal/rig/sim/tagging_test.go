package sim_test

import (
	"fmt"
	"net/url"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

const defaultBudget = 120

// taggingLog adds 6,000 entries a minute, and signs once a minute.
func taggingLog(kind simlog.API) *simlog.Log {
	return simlog.New(simlog.Config{
		Origin: "example.com/log", API: kind, Size: 1e6, Rate: 100, Interval: time.Minute, Epoch: time.Now().Add(-50 * time.Second),
	})
}

// watching starts a network, and waits until it has seen the log grow.
func watching(t *testing.T, relays int, log *simlog.Log) *world {
	w := newWorld(t, relays, 3, directory.Timing{}, sim.Log{Log: log}).startBusy()
	time.Sleep(20 * time.Second)
	return w
}

// tagger makes tags that the log's current head covers.
type tagger struct {
	*world
	log  *simlog.Log
	kind simlog.TagKind
	base simlog.Head
	made map[string]bool
}

func newTagger(w *world, log *simlog.Log, kind simlog.TagKind) *tagger {
	base := log.Head()
	if kind == simlog.TagSize {
		base = log.HeadAt(time.Now().Add(-time.Minute))
	}
	return &tagger{w, log, kind, base, map[string]bool{}}
}

func (g *tagger) next() head.Head {
	h := g.Open(g.log.Tag(g.kind, g.base, int64(len(g.made)+1)).Note)
	g.made[string(h.Bytes())] = true
	return h
}

func (g *tagger) many(count int) (tags []head.Head) {
	for range count {
		tags = append(tags, g.next())
	}
	return tags
}

// out counts the tags that became public.
func (g *tagger) out() int {
	return len(slices.DeleteFunc(g.public(g.auditors[0]), func(h string) bool { return !g.made[h] }))
}

// overspend hands in three tags a second, at the relays in turn, until an auditor reports the log.
func (g *tagger) overspend(relays []string) {
	for i := 0; !g.logStatus(g.auditors[0]).OverBudget; i++ {
		if i > 3*defaultBudget {
			g.t.Fatalf("%d tags did not get the log reported", i)
		}
		g.HandIn(relays[i%len(relays)], g.NewClient(), g.next())
		time.Sleep(time.Second / 3)
	}
}

// refuses reports whether a relay refuses a new tag. The answer must let the client drop it.
func (g *tagger) refuses(relay string) bool {
	tag := g.next()
	outcome := g.HandIn(relay, g.NewClient(), tag)
	if outcome.Status != api.Refused {
		return false
	}
	common := g.Open([]byte(outcome.Common))
	if err := head.CheckConsistency(tag.Tree(), common.Tree(), outcome.Proof); err != nil || !g.Node(relay).Relay.Settled(common) {
		g.t.Fatalf("%s refused a tag without a settled head that covers it: %v", relay, err)
	}
	if g.made[string(common.Bytes())] {
		g.t.Fatalf("%s gave a tag as the common head", relay)
	}
	return true
}

// showsRate reports whether an auditor reports the log, with more signed heads than its budget.
func (w *world) showsRate(auditor string) bool {
	var rate api.Heads
	status := w.logStatus(auditor)
	w.Get(auditor, "/v1/rate?origin="+url.QueryEscape(status.Origin), &rate)
	distinct := map[head.ID]bool{}
	for _, held := range rate.Heads {
		distinct[w.Open([]byte(held.Checkpoint)).ID()] = true
	}
	return status.OverBudget && len(distinct) > status.HeadsPerHour
}

func TestTagsAreRefusedAndReported(t *testing.T) {
	for _, c := range []struct {
		api            simlog.API
		kind           simlog.TagKind
		relays, tagged int
		long           bool
	}{
		{simlog.Tiles, simlog.TagSize, 4, 1, false},
		{simlog.Tiles, simlog.TagExtension, 4, 4, false},
		{simlog.StaticCT, simlog.TagTimestamp, 4, 4, false},
		{simlog.RFC6962, simlog.TagTimestamp, 4, 1, false},
		{simlog.Tiles, simlog.TagSize, 60, 60, true},
		{simlog.Tiles, simlog.TagTimestamp, 60, 60, true},
		{simlog.Tiles, simlog.TagExtension, 60, 1, true},
		{simlog.RFC6962, simlog.TagTimestamp, 60, 60, true},
	} {
		t.Run(fmt.Sprintf("%s by %s at %d of %d", c.api, c.kind, c.tagged, c.relays), func(t *testing.T) {
			if c.long {
				needLong(t)
			}
			simulate(t, func(t *testing.T) {
				log := taggingLog(c.api)
				g := newTagger(watching(t, c.relays, log), log, c.kind)
				g.overspend(g.relays[:c.tagged])
				took := g.Within(10*time.Second, "every relay refuses tags", sim.Every(g.relays, g.refuses))
				g.Within(10*time.Second-took, "every auditor shows the rate", sim.Every(g.auditors, g.showsRate))
				if answers := g.giveAll(g.relays[0], g.many(300)); answers[api.Refused] != 300 {
					t.Errorf("300 more tags were answered %v", answers)
				}
				time.Sleep(20 * time.Second)
				if t.Logf("refused everywhere after %v; %d tags got out", took, g.out()); g.out() > defaultBudget+30 {
					t.Error("that is more than the budget and ten seconds of tags")
				}
			})
		})
	}
}

func TestABurstOfTagsMostlyStaysIn(t *testing.T) {
	needLong(t)
	simulate(t, func(t *testing.T) {
		log := taggingLog(simlog.Tiles)
		g := newTagger(watching(t, 7, log), log, simlog.TagExtension)
		for _, relay := range g.relays {
			g.giveAll(relay, g.many(300))
		}
		g.Within(10*time.Second, "every relay refuses tags", sim.Every(g.relays, g.refuses))
		time.Sleep(30 * time.Second)
		if t.Logf("%d of %d tags got out", g.out(), len(g.made)); g.out() > len(g.made)/2 {
			t.Error("too many")
		}
	})
}

func TestAForkAmongRefusedTagsIsExposed(t *testing.T) {
	for _, kind := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		t.Run(string(kind), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				log := taggingLog(kind)
				g := newTagger(watching(t, 4, log), log, simlog.TagTimestamp)
				g.giveAll(g.relays[0], g.many(2*defaultBudget))
				g.Within(10*time.Second, "every relay refuses tags", sim.Every(g.relays, g.refuses))
				for _, size := range []int64{g.base.Size, g.base.Size - 50} {
					fork := log.Fork(fmt.Sprint(size), size-5).Sign(size)
					answers := g.giveAll(g.relays[1], append(g.many(100), g.Open(fork.Note)))
					if answers[api.Refused] != 100 || answers[api.Durable] != 1 {
						t.Errorf("100 tags and a fork were answered %v", answers)
					}
					g.exposed(10*time.Second, fork)
				}
			})
		})
	}
}

func TestFrozenTilesDelayAForkOnlyByTheGrace(t *testing.T) {
	needLong(t)
	simulate(t, func(t *testing.T) {
		log := taggingLog(simlog.Tiles)
		timing := directory.Timing{Grace: 20 * time.Second, Withholding: time.Minute}
		w := newWorld(t, 4, 3, timing, sim.Log{Log: log}).startBusy()
		time.Sleep(20 * time.Second)
		g := newTagger(w, log, simlog.TagExtension)
		g.giveAll(g.relays[0], g.many(2*defaultBudget))
		g.Within(10*time.Second, "every relay refuses tags", sim.Every(g.relays, g.refuses))

		log.Set(simlog.FrozenTiles)
		g.kind, g.base = simlog.TagSize, log.Head()
		size := log.Size() + 5
		honest, fork := log.Sign(size), log.Fork("victim", size-2).Sign(size)
		if answers := g.giveAll(g.relays[1], append(g.many(200), g.Open(fork.Note), g.Open(honest.Note))); answers[api.Durable] != 202 {
			t.Errorf("heads that cannot be judged yet were answered %v", answers)
		}
		g.exposed(timing.Grace+10*time.Second, fork)
		g.Within(2*timing.Withholding, "every auditor reports the withholding", sim.Every(g.auditors, func(name string) bool {
			return g.logStatus(name).Withholding
		}))
	})
}

func TestBackdatedTagsStayAtTheirHomesAndAreReportedIfDated(t *testing.T) {
	// Only a signed timestamp dates a size from before the mirrors.
	for kind, dated := range map[simlog.API]bool{simlog.Tiles: false, simlog.StaticCT: true, simlog.RFC6962: true} {
		t.Run(string(kind), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				log := taggingLog(kind)
				g := newTagger(watching(t, 4, log), log, simlog.TagBackdated)
				g.base = log.HeadAt(time.Now().Add(-2 * time.Hour))
				count := 400
				if long() || kind == simlog.StaticCT {
					count = 2000
				}
				if answers := g.giveAll(g.relays[0], g.many(count)); answers[api.Durable] != count {
					t.Errorf("%d backdated tags were answered %v", count, answers)
				}
				time.Sleep(15 * time.Second)
				for _, name := range g.auditors {
					if g.showsRate(name) != dated {
						t.Errorf("%s reports the log: %v", name, !dated)
					}
				}
				for _, name := range g.relays {
					if slices.ContainsFunc(g.public(name), func(h string) bool { return g.made[h] }) {
						t.Errorf("a tag is public at %s", name)
					}
				}
				if got := g.give(g.relays[0], log.Grow(1)); got != api.Durable {
					t.Errorf("the log's current head was answered %q", got)
				}
			})
		})
	}
}

func TestBackdatedTagsAreReportedFromTheAuditorsOwnRecord(t *testing.T) {
	needLong(t)
	simulate(t, func(t *testing.T) {
		log := taggingLog(simlog.Tiles)
		slow := directory.Timing{Tick: 10 * time.Second, Poll: time.Minute, Lease: time.Hour}
		w := newWorld(t, 3, 3, slow, sim.Log{Log: log}).startBusy()
		time.Sleep(5 * time.Minute)
		g := newTagger(w, log, simlog.TagBackdated)
		for _, name := range w.all {
			w.Crash(name)
		}
		time.Sleep(3 * time.Hour)
		w.BootAll()
		g.giveAll(g.relays[0], g.many(2*defaultBudget))
		g.Within(2*time.Minute, "every auditor shows the rate", sim.Every(g.auditors, g.showsRate))
	})
}

func TestTagsAheadOfTheLastCheckpointAreMarkedAndNeverBecomePollen(t *testing.T) {
	needLong(t)
	simulate(t, func(t *testing.T) {
		log := taggingLog(simlog.Tiles)
		g := newTagger(watching(t, 4, log), log, simlog.TagSize)
		g.base = log.Head()
		plain, reported := 0, false
		for i := range 600 {
			relay := g.relays[i%len(g.relays)]
			known := g.logStatus(relay).OverBudget
			result := g.HandIn(relay, g.NewClient(), g.next())
			if reported = reported || known; known && result.Status == api.Durable && !result.OverBudget {
				plain++
			}
			for _, grain := range g.Node(relay).Relay.Pollen().Grains {
				if g.made[string(grain.Head.Bytes())] {
					t.Fatalf("%s hands out a tag as pollen", relay)
				}
			}
			if time.Sleep(time.Second / 4); i%100 == 99 {
				g.base = log.Head()
			}
		}
		if !reported || plain > 0 {
			t.Errorf("the log is reported: %v; after that %d tags got a plain acknowledgement", reported, plain)
		}
	})
}

func TestPollenIsNeverAHeadThatOnlyClientsBrought(t *testing.T) {
	for _, kind := range []simlog.API{simlog.Tiles, simlog.StaticCT, simlog.RFC6962} {
		t.Run(string(kind), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				log := simlog.New(simlog.Config{Origin: "example.com/log", API: kind, Size: 1e6})
				w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log}).startBusy()
				served := map[head.ID]bool{w.Open(log.Head().Note).ID(): true}
				for range 4 {
					// The tags are there first, and are within the budget.
					next := log.Sign(log.Size() + 10)
					for n := range int64(5) {
						w.mustGive(w.relays[n%3], log.Tag(simlog.TagExtension, next, n+1))
					}
					time.Sleep(3 * time.Second)
					current := w.Open(log.Grow(10).Note)
					served[current.ID()] = true
					w.Within(20*time.Second, "the pollen moves on", sim.Every(w.relays, func(name string) bool {
						grain, ok := w.Node(name).Relay.Pollen().Of(current.LogID())
						if ok && !served[grain.Head.ID()] {
							t.Fatalf("%s hands out %q", name, grain.Note)
						}
						return ok && grain.Head.ID() == current.ID()
					}))
				}
			})
		})
	}
}
