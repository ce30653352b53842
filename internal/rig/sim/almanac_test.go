package sim_test

import (
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/blobs"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

// popularCount heads that each come up popularTimes are worth a page.
const popularCount, popularTimes = 24, 20

func (w *world) makePopular(heads []head.Head) {
	for range popularTimes {
		w.giveAll(w.relays[0], heads)
		time.Sleep(time.Second)
	}
}

// pagedWorld has traffic only at its first three relays, and some old heads in the almanac.
func pagedWorld(t *testing.T, relays int, kind simlog.API, prepare ...func(*world)) (*world, *simlog.Log, []head.Head) {
	w, log := oldWorld(t, relays, 3, kind)
	for _, change := range prepare {
		change(w)
	}
	w.BootAll()
	heads := w.oldHeads(log, 5_000_001, 37, popularCount)
	w.Traffic(w.relays[:3], 60)
	w.makePopular(heads)
	w.untilRecalled(w.relays[0], heads)
	return w, log, heads
}

func (w *world) recalled(relay string, heads ...head.Head) (count int) {
	for _, h := range heads {
		query := []almanac.Query{{Raw: h.Bytes()}}
		if w.Node(relay).Relay.Recall(query); query[0].Entry != nil {
			count++
		}
	}
	return count
}

func (w *world) untilRecalled(relay string, heads []head.Head) {
	w.t.Helper()
	w.Within(3*time.Minute, relay+" finds the heads in the almanac", func() bool {
		return !slices.ContainsFunc(heads, func(h head.Head) bool { return !w.isAnsweredFromAPage(relay, h) })
	})
}

// pageHolders names those of some relays that have h's signature in a page.
func (w *world) pageHolders(h head.Head, relays []string) []string {
	signature := must.Get(base64.StdEncoding.AppendDecode(nil, h.Bytes()[bytes.LastIndexByte(h.Bytes(), ' ')+1:]))
	return slices.DeleteFunc(slices.Clone(relays), func(name string) bool { return !w.diskHas(name, signature) })
}

// endAtTheDoor requires that each head is durable, with its proof and no ticket.
func (w *world) endAtTheDoor(name string, heads []head.Head) {
	w.t.Helper()
	relay := w.Node(name).Relay
	pollen := relay.Pollen()
	results, ticket := relay.Admit(context.Background(), intake.HandIn{Client: w.NewClient(), Heads: heads, Pollen: pollen})
	for i, h := range heads {
		grain, _ := pollen.Of(h.LogID())
		if err := head.CheckConsistency(h.Tree(), grain.Head.Tree(), results[i].Proof); err != nil || results[i].Status != api.Durable || ticket != "" {
			w.t.Fatalf("%s answers %+v and the ticket %q to %v: %v", name, results[i], ticket, h, err)
		}
	}
}

func TestAPopularOldHeadEndsAtTheDoor(t *testing.T) {
	for _, kind := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		t.Run(string(kind), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log, heads := pagedWorld(t, 5, kind)
				log.Grow(70_000)
				time.Sleep(15 * time.Second)
				rival := oldFork(log, heads[3].Size())
				w.mustGive(w.relays[0], rival)
				w.exposed(time.Minute, rival)
				for _, name := range w.auditors {
					w.Crash(name)
				}
				w.endAtTheDoor(w.relays[0], heads)
				stranger, twin := signOld(log.Branch, heads[3].Size()+1), log.Tag(simlog.TagExtension, signOld(log.Branch, heads[3].Size()), 1)
				if w.recalled(w.relays[0], w.Open(stranger.Note), w.Open(twin.Note)) > 0 {
					t.Error("a head that no page has is found in one")
				}
				for _, name := range w.relays[1:] {
					w.Crash(name)
				}
				if w.give(w.relays[0], stranger) == api.Durable {
					t.Error("a head that no page has is acknowledged without copies")
				}
				if w.give(w.relays[0], twin) == api.Durable {
					t.Error("a matching root is acknowledged without copies")
				}
			})
		})
	}
}

func TestAFullerPageReplacesTheFirst(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, heads := pagedWorld(t, 5, simlog.Tiles)
		for _, first := range []int64{9_000_000, 5_000_002} {
			more := w.oldHeads(log, first, 1, popularCount)
			w.makePopular(more)
			heads = append(heads, more...)
			w.untilRecalled(w.relays[0], heads)
			w.endAtTheDoor(w.relays[0], heads)
		}
	})
}

func (w *world) untilAllHaveThePage(h head.Head) {
	w.t.Helper()
	w.Within(2*time.Minute, "every relay has the page", func() bool { return len(w.pageHolders(h, w.relays)) == len(w.relays) })
}

func TestEveryRelayGetsAPageWithOrWithoutClients(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _, heads := pagedWorld(t, 24, simlog.Tiles)
		w.untilAllHaveThePage(heads[0])
		for _, name := range w.relays {
			w.untilRecalled(name, heads)
		}
	})
}

func TestAWipedHolderHasItsPagesBeforeItIsReady(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _, heads := pagedWorld(t, 8, simlog.Tiles)
		for _, name := range w.pageHolders(heads[0], w.relays[3:]) {
			w.wipe(name)
			w.Within(time.Minute, name+" is ready", func() bool { return w.Status(name).Ready })
			if len(w.pageHolders(heads[0], []string{name})) == 0 {
				t.Errorf("%s is ready without its page", name)
			}
		}
	})
}

func TestPagesOutliveAZoneAndAllAuditorsDisksInTurn(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _, heads := pagedWorld(t, 9, simlog.Tiles, func(w *world) {
			w.Amend(func(spec *directory.Spec) {
				for i, node := range spec.Nodes {
					spec.Nodes[i].Zone = fmt.Sprint("zone-", max(slices.Index(w.relays, node.Name)/3, slices.Index(w.auditors, node.Name)))
				}
			})
		})
		for zone := range slices.Chunk(w.relays, 3) {
			if left := w.pageHolders(heads[0], without(w.relays, zone...)); len(left) <= w.Directory().Sizing().F {
				t.Errorf("without %v, only %v have the page", zone, left)
			}
		}
		for _, name := range w.auditors {
			w.wipe(name)
			w.Within(time.Minute, name+" is ready", func() bool { return w.Status(name).Ready })
		}
		w.Boot(w.relays[0])
		w.untilRecalled(w.relays[0], heads)
	})
}

func TestAPageStopsCountingWhenTooFewRelaysHaveIt(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _, heads := pagedWorld(t, 3, simlog.Tiles)
		w.Crash(w.relays[2])
		if w.isAnsweredFromAPage(w.relays[0], heads[0]) {
			t.Error("a page with two copies counts")
		}
		w.wipe(w.relays[2])
		w.untilRecalled(w.relays[0], heads)
		if holders := w.pageHolders(heads[0], w.relays); len(holders) < 3 {
			t.Errorf("the page counts with only %v", holders)
		}
	})
}

func TestPagesDoNotCountAtARelayThatIsLeftAlone(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _, heads := pagedWorld(t, 3, simlog.Tiles)
		for _, name := range w.all[1:] {
			w.Crash(name)
		}
		time.Sleep(30 * time.Minute)
		if w.isAnsweredFromAPage(w.relays[0], heads[0]) {
			t.Error("the only copy of a page counts")
		}
	})
}

func TestAPageCountsByTheRelaysOfTheNewEdition(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _, heads := pagedWorld(t, 9, simlog.Tiles)
		gone := w.pageHolders(heads[0], w.relays[3:])[0]
		w.Crash(gone)
		w.amend(w.relays[0], func(spec *directory.Spec) {
			spec.Nodes = slices.DeleteFunc(spec.Nodes, func(n directory.Node) bool { return n.Name == gone })
		})
		w.untilRecalled(w.relays[0], heads)
		if holders := w.pageHolders(heads[0], without(w.relays, gone)); len(holders) < 3+w.Directory().Sizing().F {
			t.Errorf("the page counts with only %v", holders)
		}
	})
}

func TestPagesUnderARemovedKeyDoNotCount(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, heads := pagedWorld(t, 3, simlog.Tiles)
		next := simlog.New(simlog.Config{Origin: log.Origin(), KeyOf: "example.com/next-key"}).Key()
		w.amend(w.relays[0], func(spec *directory.Spec) { spec.Logs[0].Keys, spec.Logs[0].Distrusted = []string{next}, true })
		w.untilRecalled(w.relays[0], heads)
		w.amend(w.relays[0], func(spec *directory.Spec) { spec.Logs[0].Key, spec.Logs[0].Keys = next, nil })
		for range 20 {
			query := []almanac.Query{{Head: heads[0]}}
			if w.Node(w.relays[0]).Relay.Recall(query); query[0].Entry != nil {
				t.Fatal("a head under a removed key is found")
			}
			time.Sleep(time.Second)
		}
	})
}

// A fullDisk takes no page.
type fullDisk struct{ blobs.Store }

func (fullDisk) Put(string, []byte) error { return bytes.ErrTooLarge }

func TestOtherRelaysStandInForThoseWithFullDisks(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _, heads := pagedWorld(t, 9, simlog.Tiles, func(w *world) {
			w.Prepare = func(env *host.Env) {
				if slices.Contains(w.relays[3:6], env.Self) {
					env.Pages = fullDisk{blobs.In(env.Store)}
				}
			}
		})
		for _, h := range heads {
			if holders := w.pageHolders(h, w.relays); len(holders) < 3+w.Directory().Sizing().F {
				t.Fatalf("%v counts with only %v", h, holders)
			}
		}
	})
}

func TestADamagedPageIsFetchedAgain(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _, heads := pagedWorld(t, 3, simlog.Tiles)
		var b kv.Batch
		w.Disk(w.relays[0]).Scan(kv.Key(kv.SpaceAlmanac), kv.End(kv.Key(kv.SpaceAlmanac)), func(key, page []byte) bool {
			b.Set(slices.Clone(key), make([]byte, len(page)))
			return true
		})
		if w.Disk(w.relays[0]).WriteSync(&b); w.recalled(w.relays[0], heads...) > 0 {
			t.Error("a head is found in zeros")
		}
		w.untilRecalled(w.relays[0], heads)
	})
}

func TestTheHeadsOfAnHourOverBudgetStayOutOfTheAlmanac(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 3, simlog.StaticCT)
		w.startBusy()
		var tags []head.Head
		for i := range int64(defaultBudget + 1) {
			tags = append(tags, w.Open(log.SignAt(4_000_000+i, time.Now().Add(-100*day).Truncate(time.Hour)).Note))
		}
		w.giveAll(w.relays[0], tags)
		w.everyAuditor(time.Minute, "reports the log", func(name string) bool { return w.logStatus(name).OverBudget })
		honest := w.oldHeads(log, 5_000_001, 37, 2)
		for _, name := range w.auditors { // This is what still holds them back once the report has lapsed.
			if within := w.Node(name).Auditor.Judge.WithinBudget(t.Context(), tags[0].Log(), slices.Concat(tags, honest)); len(within) != len(honest) {
				t.Errorf("%s finds %d heads within the budget, want %d", name, len(within), len(honest))
			}
		}
		w.makePopular(tags[:popularCount])
		if time.Sleep(15 * time.Second); len(w.pageHolders(tags[0], w.relays)) > 0 {
			t.Error("a tag is in a page")
		}
	})
}

func TestPublicHeadsAreBoundThoughTheyNeverComeUp(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1e6, Rate: 50, Interval: time.Second})
		w := newWorld(t, 3, 3, directory.Timing{Poll: time.Second}, sim.Log{Log: log, HeadsPerHour: 7200})
		w.BootAll()
		time.Sleep(30 * time.Second)
		public := w.public(w.relays[0])
		heads := []head.Head{w.Open([]byte(public[len(public)-1]))}
		w.Within(10*time.Minute, "every relay finds a public head", sim.Every(w.relays, func(name string) bool { return w.recalled(name, heads...) == 1 }))
		w.endAtTheDoor(w.relays[0], heads)
	})
}

func TestAPageThatOverflowsIsSplit(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log, heads := pagedWorld(t, 3, simlog.Tiles)
		more := w.oldHeads(log, 4_999_500, 2, almanac.MaxHeads+100)
		w.Within(3*time.Minute, "more heads are bound than one page holds", func() bool {
			w.giveAll(w.relays[0], more)
			time.Sleep(3 * time.Second)
			return w.recalled(w.relays[0], more...) > almanac.MaxHeads
		})
		w.untilRecalled(w.relays[0], heads)
		w.endAtTheDoor(w.relays[0], heads)
	})
}
