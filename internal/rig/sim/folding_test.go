package sim_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/blobs"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/home"
	"keelstone.example/treepollen/internal/shared/ledger"
)

const shortWindow = 20 * time.Second

// archive is the model: it keeps every head, and every root of the honest
// history that the log served, or would have if asked.
type archive struct {
	log *simlog.Log
	// Tiles give the roots from first to last, and questions those in asked.
	first, last int64
	asked       map[int64]bool
	heads       []simlog.Head
}

func (a *archive) proves(h simlog.Head) bool {
	known := a.first <= h.Size && h.Size <= a.last || a.asked[h.Size]
	return known && h.Root != a.log.Root(h.Size) ||
		slices.ContainsFunc(a.heads, func(other simlog.Head) bool { return other.Size == h.Size && other.Root != h.Root })
}

// history plays random events against a network and the model.
type history struct {
	*world
	archive
	random *rand.Rand
	gone   bool
}

// size is often that of an earlier head, and else old, mirrored or still to come.
func (h *history) size() int64 {
	if len(h.heads) > 0 && h.random.IntN(2) == 0 {
		return h.heads[h.random.IntN(len(h.heads))].Size
	}
	now := h.log.Size()
	return []int64{1 + h.random.Int64N(h.first), 1 << h.random.IntN(12), h.first + h.random.Int64N(now-h.first+1), now + h.random.Int64N(200)}[h.random.IntN(4)]
}

func (h *history) handIn(forked bool) {
	size, branch := h.size(), h.log.Branch
	if forked {
		branch = h.log.Fork(fmt.Sprint(len(h.heads)), h.random.Int64N(size))
	}
	signed := branch.Sign(size)
	h.Within(time.Minute, "a relay takes the head", func() bool {
		return h.give(h.relays[h.random.IntN(len(h.relays))], signed) == api.Durable
	})
	h.heads = append(h.heads, signed)
	if !h.gone && size <= h.log.Size() {
		h.asked[size] = true
	}
}

func (h *history) event() {
	name := h.all[h.random.IntN(len(h.all))]
	switch roll := h.random.IntN(20); {
	case roll < 4 && !h.gone:
		h.log.Grow(1 + h.random.Int64N(400))
	case roll < 13:
		h.handIn(h.random.IntN(3) == 0 || h.gone && roll%2 == 0)
	case roll < 16:
		h.Boot(name)
	case roll < 17:
		h.wipe(name)
		time.Sleep(shortWindow) // Disks are lost one at a time.
	case roll < 18:
		time.Sleep(shortWindow + 5*time.Second)
	}
	time.Sleep(time.Duration(h.random.Int64N(int64(2 * time.Second))))
}

func TestFoldingLosesNoFork(t *testing.T)          { foldAndFork(t, false) }
func TestFoldingIntoPagesLosesNoFork(t *testing.T) { foldAndFork(t, true) }

// With pages, a folded head is still found, so only a history without them shows that heads were folded.
func foldAndFork(t *testing.T, withPages bool) {
	seeds := 4
	if long() {
		seeds = 60
	}
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				h := &history{random: rand.New(rand.NewPCG(seed, 0))}
				kind := []simlog.API{simlog.Tiles, simlog.RFC6962, simlog.Tiles, simlog.SumDB}[seed%4]
				h.log = simlog.New(simlog.Config{Origin: "example.com/log", API: kind, Seed: seed, Size: 3000 + h.random.Int64N(1e5)})
				h.first, h.asked = h.log.Size(), map[int64]bool{}
				h.world = newWorld(t, 4, 4, directory.Timing{Window: shortWindow}, sim.Log{Log: h.log})
				if !withPages {
					h.Prepare = func(env *host.Env) { env.Pages = noRoom{blobs.In(env.Store)} }
				}
				h.startBusy()
				for range 30 {
					h.event()
				}
				time.Sleep(2 * shortWindow)
				if kind != simlog.RFC6962 {
					h.last = h.log.Size()
				}
				h.log.Set(simlog.Dark)
				h.gone = true
				folded := slices.DeleteFunc(slices.Clone(h.heads), func(s simlog.Head) bool { return h.Verdict(h.auditors[0], h.Open(s.Note)) != "" })
				for range 25 {
					h.event()
				}

				provable := 0
				for _, signed := range h.heads {
					if signed.Root != h.log.Root(signed.Size) && h.proves(signed) {
						provable++
						t.Logf("size %d (mirrors began at %d, and ended at %d)", signed.Size, h.first, h.log.Size())
						h.exposed(time.Minute, signed)
					}
				}
				if t.Logf("%d heads, %d folded, %d provable forks", len(h.heads), len(folded), provable); provable == 0 || len(folded) == 0 && !withPages {
					t.Error("this history tests nothing")
				}
			})
		})
	}
}

func TestARelayFoldsOnlyWhatThreeAuditorsCanProve(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000})
		w := newWorld(t, 3, 3, directory.Timing{Window: shortWindow}, sim.Log{Log: log}).startBusy()
		old, unresolved, fork := log.Head(), log.Sign(5000), log.Fork("victim", 10).Sign(1000)
		covered := log.Grow(10)
		time.Sleep(5 * time.Second)
		w.give(w.relays[0], unresolved)
		w.give(w.relays[0], fork)
		w.exposed(10*time.Second, fork)
		w.Crash(w.auditors[0])
		newest := log.Grow(10)
		holds := func(h simlog.Head) bool { return w.lists(w.relays[0], h) }

		time.Sleep(3 * shortWindow)
		if !holds(old) {
			t.Fatal("the relay folded a head on the word of two auditors")
		}
		w.Boot(w.auditors[0])
		w.Within(shortWindow, "the relay folds the covered head", func() bool { return !holds(old) })
		time.Sleep(shortWindow)
		for what, h := range map[string]simlog.Head{"newest": newest, "unresolved": unresolved, "conflicting": fork, "pinned": covered} {
			if w.Verdict(w.auditors[1], w.Open(h.Note)) == "" {
				t.Errorf("an auditor folded the %s head", what)
			}
		}
		if !holds(newest) || !holds(covered) || !w.Proves(w.relays[0], w.Open(fork.Note)) {
			t.Error("the relay folded the newest head, or evidence")
		}
	})
}

func TestRelaysLetGoOfTheHeadsOfALogWithoutAURLAndAuditorsDoNot(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000})
		w := newWorld(t, 3, 3, directory.Timing{Window: shortWindow}, sim.Log{Log: log, NoURL: true}).startBusy()
		var heads []simlog.Head
		for i := range 4 {
			heads = append(heads, log.Grow(10))
			w.mustGive(w.relays[0], heads[i])
			w.Within(5*time.Second, "the head settles", func() bool { return w.Node(w.relays[1]).Relay.Settled(w.Open(heads[i].Note)) })
		}
		w.Within(2*shortWindow, "the relays fold", sim.Every(w.relays, func(name string) bool { return len(w.public(name)) == 1 }))
		for _, h := range heads {
			w.held(0, h)
		}
		fork := log.Fork("victim", 10).Sign(heads[2].Size)
		w.mustGive(w.relays[0], fork)
		w.exposed(10*time.Second, fork)
	})
}

func TestAForkFromMonthsAgoIsExposed(t *testing.T) {
	for _, logGone := range []bool{false, true} {
		t.Run(fmt.Sprint("log gone: ", logGone), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1e6, Timestamped: true})
				w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log})
				w.BootAll()
				twin := log.Grow(700)
				fork := log.Fork("victim", twin.Size-1).Sign(twin.Size)
				time.Sleep(5 * time.Second)
				log.Grow(700)
				time.Sleep(5 * time.Second)
				for _, name := range w.all {
					w.Crash(name)
				}
				time.Sleep(100 * day)
				w.startBusy()
				w.Within(15*time.Minute, "the honest head is folded everywhere", sim.Every(w.all, func(name string) bool {
					return !slices.Contains(w.public(name), string(twin.Note))
				}))
				if logGone {
					log.Set(simlog.Dark)
				}
				w.give(w.relays[0], fork)
				w.exposed(10*time.Second, fork)
			})
		})
	}
}

func TestAStormOfForksIsBoundedAndDelaysNoOtherLog(t *testing.T) {
	needLong(t)
	simulate(t, func(t *testing.T) {
		stormy := simlog.New(simlog.Config{Origin: "example.com/stormy", Size: 100})
		other := simlog.New(simlog.Config{Origin: "example.com/other", Size: 100})
		w := newWorld(t, 3, 1, directory.Timing{}, sim.Log{Log: stormy}, sim.Log{Log: other}).startBusy()
		var storm []head.Head
		for i := range 5000 {
			storm = append(storm, w.Open(stormy.SignRoot(100, simlog.Hash{byte(i), byte(i >> 8)}, time.Now()).Note))
		}
		if answers := w.giveAll(w.relays[0], storm); answers[api.Durable] != len(storm) {
			t.Errorf("the storm was answered %v", answers)
		}
		w.give(w.relays[0], other.Fork("victim", 90).Sign(100))
		took := w.Within(10*time.Second, "the other log's fork is proven", func() bool { return w.Status(w.auditors[0]).Logs[1].Forks == 1 })
		t.Logf("the other log's fork took %v", took)
		time.Sleep(30 * time.Second)
		for _, name := range w.all {
			if got := w.logStatus(name); got.Forks != ledger.MaxEvidence || got.OverBudget {
				t.Errorf("%s ends with %+v", name, got)
			}
		}
	})
}

func TestAHeadShownToOneAuditorIsPublishedThoughTheLogThenGoesDark(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000})
		w := newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: log}).startBusy()
		view := log.Fork("victim", 1000).Lead(50)
		log.Show(view, w.auditors[0])
		time.Sleep(3 * time.Second)
		log.Set(simlog.Dark)
		w.held(30*time.Second, view.Head())
	})
}

func TestARelayOverItsDiskBudgetFoldsTheOldestHeadsEarly(t *testing.T) {
	needLong(t)
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000})
		slow := directory.Timing{Tick: time.Minute, Poll: 5 * time.Minute, Lease: time.Hour}
		w := newWorld(t, 3, 3, slow, sim.Log{Log: log})
		w.Prepare = func(env *host.Env) {
			if env.Self == w.relays[0] {
				env.DiskBudget = 1
			}
		}
		w.BootAll()
		oldest := log.Head()
		time.Sleep(40 * time.Minute)
		young := log.Grow(10)
		time.Sleep(slow.Poll)
		log.Grow(10)
		time.Sleep(30 * time.Minute)
		if tight := w.relays[0]; w.lists(tight, oldest) || !w.lists(tight, young) {
			t.Errorf("the relay holds its oldest head: %v, and one that a budget still counts: %v", w.lists(tight, oldest), w.lists(tight, young))
		}
		if !w.lists(w.relays[1], oldest) {
			t.Error("a relay within its budget folded early")
		}
	})
}

func TestTheHashesOfAFoldedHeadOutliveAllItsHomes(t *testing.T) {
	for _, kind := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		t.Run(string(kind), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				log := simlog.New(simlog.Config{Origin: "example.com/log", API: kind, Size: firstSize})
				w := newWorld(t, 3, 6, directory.Timing{Window: shortWindow, Poll: 10 * time.Second}, sim.Log{Log: log})
				w.BootAll()
				log.Grow(5000)
				time.Sleep(time.Minute)
				for _, name := range w.all {
					w.Crash(name)
				}
				time.Sleep(day) // so that no size is current
				w.BootAll()
				old := signOld(log.Branch, 123_457)
				if kind == simlog.RFC6962 { // Of such a log, only homes know even the sizes since they began.
					old = signOld(log.Branch, firstSize+2500)
				}
				h := w.Open(old.Note)
				w.mustGive(w.relays[0], old)
				w.Crowd(w.relays[0], 200)
				w.Within(time.Minute, "the homes have the head", func() bool { return w.copies(h) == home.Copies })
				w.Within(2*shortWindow, "they fold it", func() bool { return w.copies(h) == 0 })
				log.Set(simlog.Dark)
				living := w.auditors
				knowing := func() (count int) {
					for _, name := range living {
						if w.Node(name).Auditor.Judge.Covers(h.LogID(), h.Tree()) {
							count++
						}
					}
					return count
				}
				for _, lost := range [][]string{w.homesOf(h)[:2], w.homesOf(h)[2:]} {
					for _, name := range lost {
						w.Crash(name)
					}
					living = without(living, lost...)
					if knowing() >= home.Copies {
						t.Fatal("others than its homes know the size, so this tests nothing")
					}
					w.Within(15*time.Minute, "three auditors have its hashes", func() bool { return knowing() == home.Copies })
				}
			})
		})
	}
}

func TestAHeadThatIsProvenLongAfterItsLogWentDarkLeavesItsRoot(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: firstSize})
		w := newWorld(t, 3, 3, directory.Timing{Window: shortWindow}, sim.Log{Log: log}).startBusy()
		at := func(size int64) head.Head { return w.Open(signOld(log.Branch, size).Note) }
		keeping := func(size int64) (count int) {
			for _, name := range w.auditors {
				var page api.Heads
				w.Get(name, fmt.Sprint("/v1/heads?origin=example.com/log&size=", size), &page)
				if root := log.Root(size); slices.Equal(page.Root, root[:]) {
					count++
				}
			}
			return count
		}
		// The first head leaves a tile of level 1 in its lead's spool. A whole number of tiles needs no other.
		const first, unprovable = 1<<16 + 7, 1<<15 + 7
		size := int64(1<<16 + 130*256)
		for w.homesOf(at(size))[0] == w.homesOf(at(first))[0] {
			size += 256
		}
		early := signOld(log.Branch, first)
		w.mustGive(w.relays[0], early)
		w.allFind(time.Minute, early, api.Consistent)
		log.Set(simlog.Dark)
		time.Sleep(3 * shortWindow)
		if keeping(size) > 0 {
			t.Fatal("a mirror has the root already, so this tests nothing")
		}
		lead := w.Node(w.homesOf(at(size))[0]).Auditor.Judge
		if verdict, _ := lead.Examine(at(size)); verdict != ledger.Unresolved {
			t.Fatal("its lead can judge it alone, so this tests nothing")
		}

		late, stuck := signOld(log.Branch, size), signOld(log.Branch, unprovable)
		w.mustGive(w.relays[0], late)
		w.mustGive(w.relays[0], stuck)
		w.allFind(time.Minute, late, api.Consistent)
		w.everyAuditor(3*shortWindow, "folds the head", func(name string) bool { return w.Verdict(name, w.Open(late.Note)) == "" })
		for _, name := range w.auditors {
			w.Boot(name) // That loses the spool.
			time.Sleep(shortWindow)
		}
		w.allFind(time.Minute, stuck, api.Unresolved)
		if keeping(size) != home.Copies || keeping(unprovable) != 0 {
			t.Errorf("%d auditors show the folded head's root, and %d the unresolved one's", keeping(size), keeping(unprovable))
		}
		rival := oldFork(log, size)
		w.mustGive(w.relays[0], rival)
		w.exposed(time.Minute, rival)
	})
}
