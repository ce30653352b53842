package sim_test

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

// threeFormWorld has a log that signs each checkpoint with a note key, a cosigning key and an ML-DSA key.
type threeFormWorld struct {
	*world
	log   *simlog.Log
	timed headtest.CosigningLog
	// pieces bounds the evidence of one fork.
	pieces int
}

func (w *threeFormWorld) signed(h simlog.Head) simlog.Head {
	_, ed25519, mldsa := w.timed.Sign(head.Tree{N: h.Size, Hash: h.Root}, h.Time)
	h.Note = slices.Concat(h.Note, []byte(ed25519+mldsa))
	return h
}

// listing lists the keys of these initials, in their order.
func (w *threeFormWorld) listing(initials string) func(*directory.Spec) {
	var keys []string
	for _, initial := range initials {
		keys = append(keys, map[rune]string{'n': w.log.Key(), 'c': w.timed.Ed25519Key, 'm': w.timed.MLDSAKey}[initial])
	}
	return func(spec *directory.Spec) { spec.Logs[0].Key, spec.Logs[0].Keys = keys[0], keys[1:] }
}

func (w *threeFormWorld) wantWhole(when string, old, proven, open simlog.Head) {
	w.t.Helper()
	w.Within(3*time.Minute, "all are ready "+when, sim.Every(w.all, w.readyUnderLastEdition))
	time.Sleep(15 * time.Second)
	for _, name := range w.all {
		if forgers, pieces := w.Status(name).Forgers, len(w.Forks(name)); len(forgers) > 0 || pieces > w.pieces || !w.Proves(name, w.Open(proven.Note)) {
			w.t.Fatalf("%s, %s has %d pieces of evidence, and takes %v for forgers", when, name, pieces, forgers)
		}
	}
	for _, name := range w.auditors {
		for want, h := range map[string]simlog.Head{api.Consistent: old, api.Conflicting: proven, api.Unresolved: open} {
			if got := w.Verdict(name, w.Open(h.Note)); got != want {
				w.t.Fatalf("%s, %s finds the %s head %q", when, name, want, got)
			}
		}
	}
	w.pollenReaches(time.Minute, firstSize)
}

func TestNoChangeOfALogsKeysLosesAHeadOrMakesAForger(t *testing.T) {
	for name, editions := range map[string][]string{
		"a cosigning key is promoted": {"nc", "cn"},
		"an ML-DSA key is promoted":   {"nm", "mn"},
		"the first key is dropped":    {"ncm", "cm", "m"},
		"it is listed again":          {"nc", "c", "cn"},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) { changeKeysOfThreeForms(t, editions) })
		})
	}
}

func newThreeFormWorld(t *testing.T, keys string) *threeFormWorld {
	const origin = "example.com/log"
	w := &threeFormWorld{log: simlog.New(simlog.Config{Origin: origin, Size: firstSize}), timed: headtest.NewCosigningLog(origin, origin)}
	w.world = newWorld(t, 3, 3, directory.Timing{}, sim.Log{Log: w.log})
	w.Amend(w.listing(keys))
	tip := w.signed(w.log.Head())
	w.behind(func() front { return servingHead(func() []byte { return tip.Note }) }).BootAll()
	time.Sleep(20 * time.Second)
	return w
}

func TestAPendingHeadGetsItsReceiptAfterTheKeyThatNamedItIsDropped(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := newThreeFormWorld(t, "nc")
		fork := w.signed(oldFork(w.log, 234_567))
		relay := w.Node(w.relays[0]).Relay
		_, ticket := relay.Admit(t.Context(), intake.HandIn{Client: w.NewClient(), Heads: []head.Head{w.Open(fork.Note)}, Pollen: relay.Pollen()})
		w.amend(w.relays[0], w.listing("c"))
		time.Sleep(10 * time.Second)
		w.Traffic(w.relays, 60)
		w.exposed(2*time.Minute, fork)
		w.Within(5*time.Minute, "the ticket brings the receipt's finding", func() bool {
			collected, known := relay.Collect(ticket)
			return known && collected[0].State != api.Waiting
		})
	})
}

func changeKeysOfThreeForms(t *testing.T, editions []string) {
	w := newThreeFormWorld(t, editions[0])
	w.Traffic(w.relays, 60)
	w.pieces = 1
	if len(editions[1]) < len(editions[len(editions)-1]) {
		w.pieces = 2 // A copy that was made while a key was away is another head once that is back.
	}

	old, proven, open := w.signed(signOld(w.log.Branch, 123_456)), w.signed(oldFork(w.log, 234_567)), w.signed(oldFork(w.log, 345_678))
	w.mustGive(w.relays[0], old)
	w.mustGive(w.relays[0], proven)
	w.exposed(time.Minute, proven)
	w.allFind(time.Minute, old, api.Consistent)
	w.allFind(time.Minute, proven, api.Conflicting)
	w.log.Set(simlog.Dark)
	w.mustGive(w.relays[0], open)
	w.held(time.Minute, open)
	for _, keys := range editions[1:] {
		w.amend(w.relays[0], w.listing(keys))
		w.wantWhole("under the keys "+keys, old, proven, open)
	}
	for _, name := range w.all {
		w.Crash(name)
	}
	w.BootAll()
	w.wantWhole("after a restart", old, proven, open)
	for _, name := range []string{w.auditors[0], w.relays[0]} {
		w.Crash(name)
		w.wipe(name)
	}
	w.wantWhole("with new disks", old, proven, open)
	for _, name := range w.auditors {
		w.Crash(name)
	}
	for _, name := range w.auditors {
		w.wipe(name)
	}
	w.held(5*time.Minute, open) // Only relays have it now, under its first name.
	w.log.Set()
	w.exposed(5*time.Minute, open)
	w.everyAuditor(time.Minute, "has judged all", func(name string) bool { return w.logStatus(name).Unresolved == 0 })
}
