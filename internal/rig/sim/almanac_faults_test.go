package sim_test

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/home"
)

func (w *world) wantPageOnceReady(name string, h head.Head) {
	w.t.Helper()
	w.Within(3*time.Minute, name+" is ready", func() bool { return w.Status(name).Ready })
	if len(w.pageHolders(h, []string{name})) == 0 {
		w.t.Fatalf("%s is ready without its page", name)
	}
}

func TestAWipedHolderGetsItsPagesWithoutAuditors(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _, heads := pagedWorld(t, 8, simlog.Tiles)
		time.Sleep(5 * time.Second)
		for _, name := range w.auditors {
			w.Crash(name)
		}
		for _, name := range w.pageHolders(heads[0], w.relays[3:]) {
			w.wipe(name)
			w.wantPageOnceReady(name, heads[0])
		}
	})
}

func (w *world) editorOf(h head.Head) string {
	return home.Of(w.Directory(), home.SpotNamed(h.LogID(), []byte("almanac")), 1, func(string) bool { return true })[0]
}

func TestAWipedHolderGetsItsPagesFromAuditorsThatHaveRestarted(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _, heads := pagedWorld(t, 8, simlog.Tiles)
		time.Sleep(5 * time.Second)
		for _, name := range w.auditors {
			w.Crash(name)
		}
		for _, name := range without(w.auditors, w.editorOf(heads[0])) {
			w.Boot(name)
		}
		name := w.pageHolders(heads[0], w.relays[3:])[0]
		w.wipe(name)
		w.wantPageOnceReady(name, heads[0])
	})
}

func TestAWipedHolderWaitsForTheOtherHolders(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _, heads := pagedWorld(t, 8, simlog.Tiles)
		name := w.pageHolders(heads[0], w.relays[3:])[0]
		w.stallPages(name, 30*time.Second)
		w.wipe(name)
		w.wantPageOnceReady(name, heads[0])
	})
}

func TestATagInTheSignatureOfABoundHeadNeverLeavesTheRelay(t *testing.T) {
	for _, kind := range []simlog.API{simlog.Tiles, simlog.StaticCT} {
		t.Run(string(kind), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log := oldWorld(t, 3, 3, kind)
				w.startBusy()
				base := signOld(log.Branch, 5_000_000)
				heads := append(w.oldHeads(log, 5_000_001, 37, popularCount), w.Open(base.Note))
				w.makePopular(heads)
				w.untilRecalled(w.relays[0], heads)
				tag := w.Open(log.Tag(simlog.TagSignature, base, 1).Note)
				if bytes.Equal(tag.Bytes(), w.Open(base.Note).Bytes()) {
					t.Fatal("the tag has the bytes of its base")
				}
				for _, name := range w.auditors { // A head that needed to go up would get a ticket.
					w.Crash(name)
				}
				w.endAtTheDoor(w.relays[0], []head.Head{tag})
				// The door looks first, and checks the signature afterwards.
				relay, queries := w.Node(w.relays[0]).Relay, []almanac.Query{{Raw: tag.Bytes()}}
				if relay.Recall(queries); queries[0].Entry != nil {
					t.Fatal("another signature is taken unchecked")
				}
				results, _ := relay.Admit(t.Context(), intake.HandIn{Client: w.NewClient(), Heads: []head.Head{tag}, Recalled: queries})
				if results[0].Status != api.Durable {
					t.Errorf("the answer is %+v", results[0])
				}
			})
		})
	}
}

func TestABoundHeadThatNeedsAReceiptGoesUpWithoutItsTag(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 3, simlog.Tiles)
		base := signOld(log.Branch, 5_000_000)
		tag := w.Open(log.Tag(simlog.TagSignature, base, 1).Note)
		mark := tag.Bytes()[bytes.LastIndexByte(tag.Bytes(), ' '):]
		var leaked atomic.Bool
		w.Net.Tap = func(_, _, _ string, message []byte) {
			if bytes.Contains(message, mark) {
				leaked.Store(true)
			}
		}
		w.startBusy()
		heads := append(w.oldHeads(log, 5_000_001, 37, popularCount), w.Open(base.Note))
		w.makePopular(heads)
		w.untilRecalled(w.relays[0], heads)
		relay, beforeTheFirstPollen := w.Node(w.relays[0]).Relay, new(intake.Pollen)
		results, ticket := relay.Admit(t.Context(), intake.HandIn{Client: w.NewClient(), Heads: []head.Head{tag}, Pollen: beforeTheFirstPollen})
		if results[0].Status != api.Durable || ticket == "" {
			t.Fatalf("the answer is %+v, with the ticket %q", results[0], ticket)
		}
		time.Sleep(30 * time.Second)
		if got, _ := relay.Collect(ticket); got[0].State != api.Consistent {
			t.Errorf("the ticket brings %+v", got[0])
		}
		if leaked.Load() {
			t.Error("the tag has left the relay")
		}
	})
}

func TestAnEditorThatIsCutOffGivesUpNoPage(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _, heads := pagedWorld(t, 3, simlog.Tiles)
		editor := w.editorOf(heads[0])
		for _, name := range without(w.all, editor) { // To the editor that is the same, and the time passes sooner.
			w.Crash(name)
		}
		time.Sleep(time.Hour)
		for _, name := range without(w.all, editor) {
			w.Boot(name)
		}
		w.untilRecalled(w.relays[0], heads)
	})
}

func TestAPageThatLosesItsHoldersGetsNewOnesOrStopsCounting(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _, heads := pagedWorld(t, 12, simlog.Tiles)
		time.Sleep(5 * time.Second)
		lost := w.pageHolders(heads[0], w.relays)[1:]
		for _, name := range lost {
			w.Crash(name)
		}
		w.Within(2*time.Minute, "the page has new holders, or has stopped counting", func() bool {
			return len(w.pageHolders(heads[0], without(w.relays, lost...))) >= 3 || !w.isAnsweredFromAPage(w.relays[0], heads[0])
		})
	})
}

// noticingTime is ample for a relay to learn of a loss.
const noticingTime = 40 * time.Second

func TestNoHeadIsAcknowledgedFromAPageThatHasLostItsHolders(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _, heads := pagedWorld(t, 8, simlog.Tiles)
		time.Sleep(5 * time.Second)
		for _, name := range w.all[1:] {
			w.Crash(name)
		}
		if w.HandIn(w.relays[0], w.NewClient(), heads[0]).Status == api.Durable {
			t.Errorf("%s acknowledges from its page after it has lost all other nodes", w.relays[0])
		}
	})
}

// stuckPages is a network on which pages do not move.
type stuckPages struct {
	peer.Network
	begun *atomic.Bool
}

func (n stuckPages) Call(ctx context.Context, to, method string, request []byte) ([]byte, error) {
	if n.begun.Load() && (method == string(almanac.Give) || method == string(almanac.Get)) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return n.Network.Call(ctx, to, method, request)
}

// isAnsweredFromAPage hands in a head that a page at the relay has, and reports whether that ends at the door.
func (w *world) isAnsweredFromAPage(relay string, h head.Head) bool {
	if w.recalled(relay, h) == 0 {
		return false
	}
	mixed := w.mixed(relay)
	return w.HandIn(relay, w.NewClient(), h).Status == api.Durable && w.mixed(relay) == mixed
}

func TestTheDoorNoticesLostHoldersWithoutTheEditor(t *testing.T) {
	for loss, lose := range map[string]func(*world, string){"dead": func(w *world, name string) { w.Crash(name) }, "wiped": func(w *world, name string) { w.wipe(name) }} {
		t.Run(loss, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				var begun atomic.Bool
				w, _, heads := pagedWorld(t, 8, simlog.Tiles, func(w *world) {
					w.Prepare = func(env *host.Env) { env.Net = stuckPages{env.Net, &begun} }
				})
				begun.Store(true)
				lost := w.pageHolders(heads[0], w.relays[1:])[1:]
				for _, name := range lost {
					lose(w, name)
				}
				if time.Sleep(noticingTime); w.isAnsweredFromAPage(w.relays[0], heads[0]) {
					t.Fatal("a page with two copies counts")
				}
				for _, name := range lost {
					w.Boot(name)
				}
				begun.Store(false)
				w.untilRecalled(w.relays[0], heads)
				if holders := w.pageHolders(heads[0], w.relays); len(holders) < 3+w.Directory().Sizing().F {
					t.Errorf("the page counts again with only %v", holders)
				}
			})
		})
	}
}

func TestAQuietRelayDoesNotCountHoldersThatAreBackWithoutThePage(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _, heads := pagedWorld(t, 8, simlog.Tiles)
		w.untilAllHaveThePage(heads[0])
		quiet := w.pageHolders(heads[0], w.relays[3:])[0]
		w.untilRecalled(quiet, heads)
		w.Prepare = func(env *host.Env) { env.Net = stalledPages{env.Net, time.Now().Add(time.Hour)} }
		for _, name := range w.pageHolders(heads[0], without(w.relays, quiet)) {
			w.wipe(name)
		}
		w.Within(noticingTime, "the loss is noticed", func() bool { return !w.isAnsweredFromAPage(quiet, heads[0]) })
		w.Net.Partition(func(from, to string) bool { return from == w.editorOf(heads[0]) && to == quiet })
		w.Boot(w.editorOf(heads[0]))
		for second := range 150 {
			if time.Sleep(time.Second); w.isAnsweredFromAPage(quiet, heads[0]) {
				t.Fatalf("the only copy of a page counts after %d s", second)
			}
		}
	})
}

func TestPagesGoOnCountingWhenTheirRelaysAuditorDies(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _, heads := pagedWorld(t, 8, simlog.Tiles)
		for _, name := range w.auditors {
			w.Crash(name)
			for began := time.Now(); time.Since(began) < noticingTime; time.Sleep(time.Second) {
				if !w.isAnsweredFromAPage(w.relays[0], heads[0]) {
					t.Fatalf("the page does not count %v after %s died", time.Since(began), name)
				}
			}
			w.Boot(name)
			w.Within(time.Minute, name+" is ready", func() bool { return w.Status(name).Ready })
		}
	})
}

func TestAQuietHolderMendsAPageInTheRoundThatFindsItsDamage(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _, heads := pagedWorld(t, 8, simlog.Tiles)
		time.Sleep(10 * time.Second)
		quiet := w.pageHolders(heads[0], w.relays[3:])[:1]
		w.damagePages(quiet[0])
		if time.Sleep(150 * time.Second); len(w.pageHolders(heads[0], quiet)) == 0 {
			t.Error("the page is still missing")
		}
	})
}

// pageKeys is the start of a page's key in a simulated relay's store.
var pageKeys = kv.Key(kv.SpaceAlmanac, []byte("/"))

func (w *world) damagePages(name string) {
	var b kv.Batch
	w.Disk(name).Scan(pageKeys, kv.End(pageKeys), func(key, page []byte) bool {
		b.Set(bytes.Clone(key), make([]byte, len(page)))
		return true
	})
	w.Disk(name).WriteSync(&b)
}

func TestNoHeadIsAcknowledgedOnTheWordOfHoldersWithADamagedPage(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var begun atomic.Bool
		w, _, heads := pagedWorld(t, 8, simlog.Tiles, func(w *world) {
			w.Prepare = func(env *host.Env) { env.Net = stuckPages{env.Net, &begun} }
		})
		time.Sleep(3 * time.Minute)
		begun.Store(true)
		for _, name := range w.relays[1:] {
			w.damagePages(name)
		}
		time.Sleep(noticingTime + 5*time.Second)
		if w.isAnsweredFromAPage(w.relays[0], heads[0]) {
			t.Error("a page with one intact copy counts")
		}
		begun.Store(false)
		w.untilRecalled(w.relays[0], heads)
	})
}

func TestNoHeadIsAcknowledgedFromAPageThatIsDamagedBetweenTwoScrubs(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _, heads := pagedWorld(t, 8, simlog.Tiles)
		w.untilAllHaveThePage(heads[0])
		time.Sleep(time.Minute)
		for _, name := range w.relays[1:] {
			w.damagePages(name)
		}
		var symptom error
		if time.Sleep(3 * time.Second); w.isAnsweredFromAPage(w.relays[0], heads[0]) && len(w.pageHolders(heads[0], w.relays)) < 3 {
			symptom = errors.New("a page with one intact copy counts")
		}
		knownbug.Allow(t, "K171", symptom) // The holders may happen to scrub meanwhile.
	})
}

func TestARelayThatStartsWithADamagedPageNeverVouchesForIt(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _, heads := pagedWorld(t, 3, simlog.Tiles)
		w.Crash(w.relays[1])
		var b kv.Batch
		w.Disk(w.relays[1]).Scan(pageKeys, kv.End(pageKeys), func(key, page []byte) bool {
			page = bytes.Clone(page)
			page[len(page)-1] ^= 1 // The header is intact.
			b.Set(bytes.Clone(key), page)
			return true
		})
		w.Disk(w.relays[1]).WriteSync(&b)
		w.stallPages(w.relays[1], 20*time.Second)
		w.Boot(w.relays[1])
		for began := time.Now(); time.Since(began) < 15*time.Second; time.Sleep(200 * time.Millisecond) {
			if w.isAnsweredFromAPage(w.relays[0], heads[0]) || w.Status(w.relays[1]).Ready {
				t.Fatalf("after %v the damaged page counts, or its relay is ready", time.Since(began))
			}
		}
		w.untilRecalled(w.relays[0], heads)
	})
}

// stalledPages is a network on which no page comes before a time.
type stalledPages struct {
	peer.Network
	until time.Time
}

func (n stalledPages) Call(ctx context.Context, to, method string, request []byte) ([]byte, error) {
	if method == string(almanac.Get) && time.Now().Before(n.until) {
		return nil, context.DeadlineExceeded
	}
	return n.Network.Call(ctx, to, method, request)
}

func (w *world) stallPages(name string, length time.Duration) {
	w.Prepare = func(env *host.Env) {
		if env.Self == name {
			env.Net = stalledPages{env.Net, time.Now().Add(length)}
		}
	}
}

// Other relays still have the contents, and count it as a holder.
func TestAHolderThatIsWipedWithAllAuditorsGetsItsPages(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _, heads := pagedWorld(t, 8, simlog.Tiles)
		time.Sleep(3 * time.Minute)
		holder := w.pageHolders(heads[0], w.relays[3:])[0]
		w.Crash(holder)
		for _, name := range w.auditors {
			w.Crash(name)
		}
		for _, name := range w.auditors {
			w.wipe(name)
		}
		w.Within(3*time.Minute, "the auditors are ready", sim.Every(w.auditors, func(name string) bool { return w.Status(name).Ready }))
		w.wipe(holder)
		w.wantPageOnceReady(holder, heads[0])
	})
}

// The tests with liars mean little if a boast is never believed. Three relays have no margin for one.
func TestALiarsBoastIsTakenForACopy(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, _, heads := pagedWorld(t, 3, simlog.Tiles)
		liar := w.TwoFaced(w.relays[2])
		if time.Sleep(5 * time.Second); w.isAnsweredFromAPage(w.relays[0], heads[0]) {
			t.Fatal("the page counts before the liar claims it")
		}
		liar.HoldsAll.Store(true)
		w.Within(time.Minute, "the boast is believed", func() bool { return w.isAnsweredFromAPage(w.relays[0], heads[0]) })
	})
}
