package sim_test

import (
	"testing"
	"time"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
)

// datedFork has a fork that all nodes have known for a minute.
func datedFork(t *testing.T, relays, auditors int) (*world, ledger.Piece) {
	w, log := oldWorld(t, relays, auditors, simlog.Tiles)
	w.BootAll()
	fork := log.Fork("victim", firstSize-1).Sign(firstSize)
	w.giveAmongCrowds(fork)
	w.exposed(time.Minute, fork)
	time.Sleep(time.Minute)
	kept := w.Node(w.auditors[0]).Auditor.Judge.EvidenceOn(entry.HeadKey(w.Open(fork.Note)))
	return w, ledger.Piece{Evidence: must.Get(evidence.Parse(w.Directory().Logs(), kept))}
}

func TestOneRelaysDateDoesNotCountAtANewDisk(t *testing.T) {
	for _, role := range []directory.Role{directory.Auditor, directory.Relay} {
		t.Run(string(role), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, piece := datedFork(t, 5, 1)
				piece.Time = 1
				liar, name := w.relays[1], map[directory.Role]string{directory.Auditor: w.auditors[0], directory.Relay: w.relays[0]}[role]
				want := w.firstSeen(name)
				gift := feed.Gift{Evidence: []feed.Entry{piece.Entry()}}
				w.Net.Partition(func(from, to string) bool { return from == name && to != liar || to == name && from != liar })
				w.Prepare = func(env *host.Env) {
					env.Net = walled{env.Net, func(to, _ string) bool { return to == liar }}
				}
				w.wipe(name)
				w.Within(time.Minute, "the liar's piece is kept", func() bool {
					_, err := feed.Give.Call(t.Context(), w.Node(liar).Env.Net, name, gift)
					return err == nil && w.logStatus(name).Forks > 0
				})
				w.Net.Partition(nil)
				time.Sleep(2 * time.Minute)
				if got := w.firstSeen(name); got.Sub(want).Abs() > time.Second {
					t.Errorf("first seen at %v, and after the loss at %v", want, got)
				}
			})
		})
	}
}

func TestAForkGetsItsDateBackThoughNoHolderAnswersAtFirst(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 3, 3, simlog.Tiles)
		w.BootAll()
		fork, name := log.Fork("victim", firstSize-1).Sign(firstSize), w.auditors[0]
		w.giveAmongCrowds(fork)
		w.exposed(time.Minute, fork)
		want := w.firstSeen(name)
		time.Sleep(time.Minute)
		began := time.Now()
		w.Prepare = func(env *host.Env) {
			env.Net = walled{env.Net, func(_, method string) bool {
				return method == "ledger.dates" && time.Since(began) < 2*time.Minute
			}}
		}
		w.Net.Partition(func(from, to string) bool { return from == name || to == name })
		w.wipe(name)
		w.Node(name).Auditor.Judge.Publish(w.Open(log.Sign(firstSize).Note), w.Open(fork.Note))
		w.Within(time.Minute, "the new disk makes the evidence", func() bool { return w.logStatus(name).Forks > 0 })
		w.Net.Partition(nil)
		time.Sleep(6 * time.Minute)
		if late := w.firstSeen(name).Sub(want); late > time.Second {
			t.Errorf("the fork is dated %v later", late)
		}
	})
}
