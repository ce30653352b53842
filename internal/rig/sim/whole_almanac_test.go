package sim_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/blobs"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/api"
)

func (w *world) allRecall(limit time.Duration, heads ...head.Head) {
	w.t.Helper()
	w.Within(limit, "every relay finds the heads in the almanac", func() bool {
		time.Sleep(time.Second)
		return sim.Every(w.relays, func(name string) bool { return w.recalled(name, heads...) == len(heads) })()
	})
}

func (w *world) pageOf(relay string, h head.Head) almanac.Digest {
	query := []almanac.Query{{Raw: h.Bytes()}}
	w.Node(relay).Relay.Recall(query)
	return query[0].Page
}

func TestAHeadThatComesUpIsAtEveryRelayWithinTenMinutes(t *testing.T) {
	for _, kind := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		t.Run(string(kind), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log, _ := pagedWorld(t, 8, kind)
				once, twice := w.oldHeads(log, 7001, 100_001, 3), w.oldHeads(log, 1_000_001, 3001, 150)
				w.giveAll(w.relays[1], once)
				for _, name := range w.relays[:2] {
					time.Sleep(10 * time.Second)
					w.giveAll(name, twice)
				}
				w.allRecall(10*time.Minute-20*time.Second, slices.Concat(once, twice)...)
				w.endAtTheDoor(w.relays[7], once)
			})
		})
	}
}

func TestEveryCurrentHeadOfASlowLogEntersTheAlmanac(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 3, simlog.Tiles)
		w.BootAll()
		for range 3 {
			w.allRecall(10*time.Minute, w.Open(log.Head().Note))
			log.Grow(77)
		}
	})
}

func TestCurrentHeadsEnterThoughTheAlmanacHasPassedTheirSize(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 3, simlog.StaticCT)
		w.startBusy()
		time.Sleep(10 * time.Second)
		first := log.Size()
		w.allRecall(10*time.Minute, w.Open(log.Grow(100).Note))
		var missed []head.Head // by the polls, and more than the quota for heads that came once
		for i := range int64(60) {
			missed = append(missed, w.Open(log.SignAt(first+1+i, time.Now()).Note))
		}
		missed = append(missed, w.Open(log.Grow(0).Note))
		w.giveAll(w.relays[0], missed)
		w.allRecall(10*time.Minute, missed...)
	})
}

func TestHeadsThatCameOnceEnterOnlyWithinAQuota(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, _ := pagedWorld(t, 3, simlog.Tiles)
		minted := w.oldHeads(log, 1_000_001, 3001, 400)
		w.giveAll(w.relays[0], minted)
		time.Sleep(10 * time.Minute)
		if got := w.recalled(w.relays[0], minted...); got == 0 || got > 40 {
			t.Errorf("%d of %d have entered", got, len(minted))
		}
	})
}

func TestAVictimsHeadGetsItsEvidenceAtAnyRelay(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, _ := pagedWorld(t, 8, simlog.Tiles)
		fork := oldFork(log, 70_001)
		w.mustGive(w.relays[0], fork)
		w.Within(10*time.Minute, "every relay gives the evidence", sim.Every(w.relays, func(name string) bool {
			return w.HandIn(name, w.NewClient(), w.Open(fork.Note)).Evidence != nil
		}))
	})
}

func TestTheRivalOfAHeadInAPageGetsItsEvidenceAtTheDoor(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, heads := pagedWorld(t, 3, simlog.Tiles)
		twin := w.Open(log.Tag(simlog.TagExtension, signOld(log.Branch, heads[3].Size()), 1).Note)
		if got := w.HandIn(w.relays[0], w.NewClient(), twin); got.Evidence != nil {
			t.Error("a head with the page's root is accused")
		}
		fork := oldFork(log, heads[4].Size())
		got := w.HandIn(w.relays[0], w.NewClient(), w.Open(fork.Note))
		if _, err := evidence.Parse(w.Directory().Logs(), got.Evidence); err != nil || got.Status != api.Durable {
			t.Errorf("the answer is %+v: %v", got, err)
		}
		w.exposed(time.Minute, fork)
	})
}

func TestLateHeadsGoIntoSupplementsUntilAPageHasDoubledAndAnswersGoOn(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, heads := pagedWorld(t, 8, simlog.Tiles, func(w *world) { w.Net.Delay = 10 * time.Millisecond })
		door, first := w.relays[0], heads[0]
		w.untilAllHaveThePage(first)
		w.Within(time.Minute, "the head ends at the door", func() bool { return w.isAnsweredAtOnce(door, heads[:1]) })
		page := w.pageOf(door, first)
		add := func(late []head.Head) {
			for range 2 {
				w.giveAll(w.relays[1], late)
				time.Sleep(10 * time.Second)
			}
			for began := time.Now(); time.Since(began) < 12*time.Minute; time.Sleep(900 * time.Millisecond) {
				if !w.isAnsweredAtOnce(door, heads[:1]) {
					t.Fatalf("there is a gap after %v", time.Since(began))
				}
			}
			w.allRecall(0, late...)
			w.endAtTheDoor(door, late)
		}
		add(w.oldHeads(log, first.Size()+1, 1, 2))
		if w.pageOf(door, first) != page {
			t.Error("two late heads have replaced the page")
		}
		add(w.oldHeads(log, first.Size()+3, 1, popularCount))
		if w.pageOf(door, first) == page {
			t.Error("the page has doubled, and is not replaced")
		}
	})
}

func TestARestartedRelayAnswersFromItsPagesWithNoAuditorInReach(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var restarted atomic.Bool
		w, _, heads := pagedWorld(t, 8, simlog.Tiles, func(w *world) {
			w.Net.Tap = func(from, _, method string, _ []byte) {
				if restarted.Load() && from == w.relays[0] && method == string(almanac.Get) {
					t.Error("it fetches a page again")
				}
			}
		})
		w.untilAllHaveThePage(heads[0])
		for _, name := range w.auditors {
			w.Crash(name)
		}
		restarted.Store(true)
		w.Boot(w.relays[0])
		w.Within(10*time.Second, "the heads end at the door", func() bool {
			return !slices.ContainsFunc(heads, func(h head.Head) bool { return !w.isAnsweredFromAPage(w.relays[0], h) }) &&
				len(w.Node(w.relays[0]).Relay.Pollen().Grains) > 0
		})
		w.endAtTheDoor(w.relays[0], heads)
	})
}

// slowPages is a network on which a page takes so long that a starting relay gets only one before it is ready, unless it needs more.
type slowPages struct{ peer.Network }

func (n slowPages) Call(ctx context.Context, to, method string, request []byte) ([]byte, error) {
	if method == string(almanac.Get) {
		clock.Sleep(ctx, 3*time.Second)
	}
	return n.Network.Call(ctx, to, method, request)
}

func TestReplacingEveryDiskInTurnLosesNoPage(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, heads := pagedWorld(t, 12, simlog.Tiles)
		for _, first := range []int64{70_001, 4_200_001, 4_800_001, 4_990_001} { // Each is in another page.
			more := w.oldHeads(log, first, 37, popularCount)
			w.makePopular(more)
			heads = append(heads, more...)
		}
		w.allRecall(10*time.Minute, heads...)
		w.Prepare = func(env *host.Env) { env.Net = slowPages{env.Net} }
		w.wipeInTurn(w.relays)
		for _, h := range heads {
			if holders := w.pageHolders(h, w.relays); len(holders) < 3 {
				t.Fatalf("only %v have %v", holders, h)
			}
		}
		w.allRecall(10*time.Minute, heads...)
	})
}

func TestTheAlmanacGoesOnAfterAllAuditorsLoseTheirDisksAtOnce(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, heads := pagedWorld(t, 5, simlog.Tiles)
		for _, name := range w.auditors {
			w.Crash(name)
		}
		for _, name := range w.auditors {
			w.wipe(name)
		}
		w.Within(3*time.Minute, "the auditors are ready", sim.Every(w.auditors, w.answersReady))
		late := w.oldHeads(log, 70_001, 37, popularCount)
		w.makePopular(late)
		time.Sleep(12 * time.Minute)
		w.allRecall(0, slices.Concat(heads, late)...)
	})
}

func TestHeadsEnterAgainAfterEveryCopyOfTheirPageIsLost(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _, heads := pagedWorld(t, 3, simlog.Tiles)
		for _, name := range w.relays {
			w.damagePages(name)
		}
		w.Within(30*time.Minute, "they are bound anew", func() bool {
			w.giveAll(w.relays[0], heads)
			time.Sleep(time.Minute)
			return w.recalled(w.relays[0], heads...) == len(heads)
		})
	})
}

func TestOldHeadsForWhichRelaysHaveNoRoomKeepNoNewOnesOut(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var gifts atomic.Int64
		w, log, _ := pagedWorld(t, 3, simlog.Tiles, func(w *world) {
			w.Prepare = func(env *host.Env) { env.Pages = limitedPages{blobs.In(env.Store), 100 << 10} }
			w.Net.Tap = func(_, _, method string, _ []byte) {
				if method == string(almanac.Give) {
					gifts.Add(1)
				}
			}
		})
		old := w.oldHeads(log, 70_001, 3001, 300)
		for range 3 {
			log.Grow(77)
			w.Within(10*time.Minute, "the current head enters", func() bool {
				w.giveAll(w.relays[0], old)
				time.Sleep(30 * time.Second)
				return w.recalled(w.relays[0], w.Open(log.Head().Note)) == 1
			})
		}
		if got := w.recalled(w.relays[0], old...); got == len(old) || gifts.Load() > 150 {
			t.Errorf("%d old heads have entered, and pages were given %d times", got, gifts.Load())
		}
	})
}

type limitedPages struct {
	blobs.Store
	bytes int64
}

func (p limitedPages) Free() int64 {
	free := p.bytes
	for _, length := range must.Get(p.List()) {
		free -= length
	}
	return free
}
