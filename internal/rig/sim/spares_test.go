package sim_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
)

// loseSoleAuditor leaves an old head on the two relays that make up its copies.
func loseSoleAuditor(t *testing.T) (*world, simlog.Head) {
	w, log := oldWorld(t, 4, 1, simlog.Tiles)
	w.startBusy()
	old := signOld(log.Branch, 123_457)
	w.mustGive(w.relays[0], old)
	w.held(time.Minute, old)
	time.Sleep(time.Minute)
	w.Crash(w.auditors[0])
	return w, old
}

// addNodes starts new nodes, in an edition that may drop the auditors.
func (w *world) addNodes(role directory.Role, added []string, keepAuditors bool) {
	w.amend(w.relays[0], func(spec *directory.Spec) {
		spec.Nodes = slices.DeleteFunc(spec.Nodes, func(n directory.Node) bool { return n.Role == directory.Auditor && !keepAuditors })
		for _, name := range added {
			spec.Nodes = append(spec.Nodes, hosttest.Node(name, role))
		}
	})
	for _, name := range added {
		w.Boot(name)
	}
	w.relays, w.auditors = w.Names(directory.Relay), w.Names(directory.Auditor)
	w.all = slices.Concat(w.relays, w.auditors)
}

func (w *world) expectWaitsForAuditor(name string) {
	w.t.Helper()
	if problem := w.Status(name).Problem; w.answersReady(name) || !strings.Contains(problem, w.auditors[0]) {
		w.t.Errorf("%s lacks its copies, is ready: %v, and says %q", name, w.answersReady(name), problem)
	}
}

func (w *world) expectSuccessorsHave(count int, old simlog.Head) {
	w.t.Helper()
	w.addNodes(directory.Auditor, []string{"new-0", "new-1", "new-2"}[:count], false)
	w.Within(time.Minute, "every node is ready", sim.Every(w.all, w.answersReady))
	if copies := w.copies(w.Open(old.Note)); copies != count {
		w.t.Errorf("%d of %d new auditors have the head", copies, count)
	}
}

func TestARelayOnANewDiskIsNotReadyWithoutItsCopiesWhileTheSoleAuditorIsDown(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, old := loseSoleAuditor(t)
		w.wipe(w.relays[0])
		w.Boot(w.relays[1])
		time.Sleep(time.Minute)
		w.expectWaitsForAuditor(w.relays[0])
		if !w.answersReady(w.relays[1]) {
			t.Error("a relay that only restarted is not ready")
		}
		w.expectSuccessorsHave(1, old)
	})
}

func TestARelayThatTakesOverCopiesIsNotReadyWhileTheSoleAuditorIsDown(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, old := loseSoleAuditor(t)
		w.remove(w.relays[1], w.relays[0])
		time.Sleep(time.Minute)
		w.Boot(w.relays[1])
		time.Sleep(time.Minute)
		w.expectWaitsForAuditor(w.relays[1])
		w.expectSuccessorsHave(1, old)
	})
}

func ringPlace(d *directory.Directory, name string) string {
	return fmt.Sprintf("%x", sha256.Sum256([]byte("treepollen ring 1\n"+d.Spec().Salt+"\n"+name)))
}

func TestADeadAuditorsSuccessorsGetTheCopiesOfRelaysThatOthersHaveDisplaced(t *testing.T) {
	for _, successors := range []int{1, 3} {
		t.Run(fmt.Sprint(successors), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, old := loseSoleAuditor(t)
				first := ringPlace(w.Directory(), w.relays[0])
				var early []string
				for i := 0; len(early) < 8; i++ {
					if name := fmt.Sprint("early-", i); ringPlace(w.Directory(), name) < first {
						early = append(early, name)
					}
				}
				w.addNodes(directory.Relay, early, true)
				if !slices.Contains(early, w.relays[7]) {
					t.Fatalf("the ring is %v", w.relays)
				}
				time.Sleep(time.Minute)
				w.expectSuccessorsHave(successors, old)
			})
		})
	}
}

func TestASoleAuditorIsReadyOnlyOnceTheHeadsThatItRecoveredHaveCopies(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1000})
		w := newWorld(t, 3, 1, directory.Timing{}, sim.Log{Log: log})
		w.BootAll()
		log.Grow(2000)
		time.Sleep(21 * time.Second)
		// As after an upgrade from b7e22d2, it starts with a public head that has no copy.
		heads := []ledger.Public{{Head: w.Open(log.Sign(1500).Note), Time: time.Now().Unix()}}
		w.Node(w.auditors[0]).Auditor.Judge.Take(ledger.News{Lane: feed.Unresolved, Heads: heads})
		time.Sleep(2 * time.Second)
		log.Set(simlog.Dark)
		w.Boot(w.auditors[0])
		w.Within(time.Minute, "it is ready", func() bool { return w.answersReady(w.auditors[0]) })
		w.wipeInTurn(slices.Concat(w.auditors, w.relays))
		w.Traffic(w.relays, 60)
		fork := oldFork(log, 1500)
		w.mustGive(w.relays[0], fork)
		w.exposed(time.Minute, fork)
	})
}
