package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
)

// underEitherKey has a test hand in a fork under both keys, in a network that has no traffic yet.
// It then drops one key, and every node must prove the fork under the other.
func underEitherKey(t *testing.T, auditors int, log sim.Log, fork func(signer *simlog.Log) simlog.Head, handIn func(w *rekeyedWorld, first, second simlog.Head)) {
	for kept := range 2 {
		t.Run(fmt.Sprint("key ", kept+1, " stays"), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w := twoKeysWorld(t, auditors, log)
				handIn(w, fork(w.before), fork(w.after))
				signer := []*simlog.Log{w.before, w.after}[kept]
				if w.listOnly(signer); log.NoURL {
					w.mustGive(w.relays[0], signer.Sign(fork(signer).Size))
				}
				w.provenEverywhere(fork(signer))
			})
		})
	}
}

func twoKeysWorld(t *testing.T, auditors int, log sim.Log) *rekeyedWorld {
	w := unstartedRekeyedWorld(t, auditors, log)
	w.BootAll()
	w.listNewKey(w.before.Key())
	return w
}

func (w *rekeyedWorld) listOnly(signer *simlog.Log) {
	w.signer.Store(signer)
	w.amend(w.relays[0], func(spec *directory.Spec) { spec.Logs[0].Key, spec.Logs[0].Keys = signer.Key(), nil })
	time.Sleep(20 * time.Second)
	w.before.Set()
}

func (w *world) letOut() {
	w.Traffic(w.relays, 60)
	time.Sleep(time.Minute)
}

func anOldFork(signer *simlog.Log) simlog.Head { return oldFork(signer, 234_567) }

func TestAForkHandedInUnderTwoListedKeysAtOnceOutlivesEither(t *testing.T) {
	for name, c := range map[string]struct {
		secondAt int
		restart  bool
	}{"at one relay": {}, "at two relays": {secondAt: 1}, "from custody": {restart: true}} {
		t.Run(name, func(t *testing.T) {
			underEitherKey(t, 3, sim.Log{}, anOldFork, func(w *rekeyedWorld, first, second simlog.Head) {
				w.mustGive(w.relays[0], first)
				if w.mustGive(w.relays[c.secondAt], second); c.restart {
					w.Crash(w.relays[0])
					w.Boot(w.relays[0])
				}
				w.letOut()
			})
		})
	}
}

func TestTheReceiptForOneSignatureDoesNotFreeTheOther(t *testing.T) {
	underEitherKey(t, 3, sim.Log{}, anOldFork, func(w *rekeyedWorld, first, second simlog.Head) {
		w.mustGive(w.relays[0], first)
		for _, relay := range w.relays {
			w.Crowd(relay, 60)
		}
		w.exposed(time.Minute, first)
		time.Sleep(2 * time.Second)
		w.mustGive(w.relays[0], second)
		time.Sleep(time.Minute)
		w.Crash(w.relays[0])
		w.Boot(w.relays[0])
		w.letOut()
	})
}

func TestWithOneAuditorBothSignaturesOfAnUnresolvedForkOutliveNewDisks(t *testing.T) {
	underEitherKey(t, 1, sim.Log{}, anOldFork, func(w *rekeyedWorld, first, second simlog.Head) {
		w.before.Set(simlog.Dark)
		w.mustGive(w.relays[0], first)
		w.letOut()
		w.mustGive(w.relays[0], second)
		time.Sleep(time.Minute)
		w.wipeInTurn(slices.Concat(w.auditors, w.relays, w.auditors))
	})
}

func TestASecondSignatureOfASettledHeadGoesUpIfThatMayBeAFork(t *testing.T) {
	ahead := func(signer *simlog.Log) simlog.Head { return signer.Fork("victim", 50).Sign(firstSize + 1000) }
	underEitherKey(t, 3, sim.Log{NoURL: true}, ahead, func(w *rekeyedWorld, first, second simlog.Head) {
		w.mustGive(w.relays[0], w.before.Head())
		w.letOut()
		w.mustGive(w.relays[0], first)
		w.Within(time.Minute, "the fork is settled", func() bool { return w.Node(w.relays[0]).Relay.Settled(w.Open(first.Note)) })
		w.mustGive(w.relays[0], second)
		time.Sleep(time.Minute)
	})
}

func TestAHeadWithTwoSignaturesGetsItsReceiptThoughAKeyGoesWhileItWaits(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := twoKeysWorld(t, 3, sim.Log{})
		both, joined := entry.Join(w.Directory().Logs(), w.Open(anOldFork(w.before).Note), anOldFork(w.after).Note)
		door := w.Node(w.relays[0]).Relay
		_, ticket := door.Admit(t.Context(), intake.HandIn{Client: w.NewClient(), Heads: []head.Head{both}, Pollen: door.Pollen()})
		w.listOnly(w.before)
		w.letOut()
		if got, _ := door.Collect(ticket); !joined || len(got) != 1 || got[0].State != api.Conflicting {
			t.Errorf("joined: %v, and the ticket gives %+v", joined, got)
		}
	})
}

// The canonical form of an irregular head has room for one signature.
func TestAnIrregularForkUnderTwoListedKeysOutlivesTheFirst(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := twoKeysWorld(t, 3, sim.Log{})
		irregular := func(signer *simlog.Log) simlog.Head { return signer.Fork("victim", 50).Sign(234_567, "a\ttab") }
		w.mustGive(w.relays[0], irregular(w.before))
		w.letOut()
		w.mustGive(w.relays[0], irregular(w.after))
		time.Sleep(time.Minute)
		w.listOnly(w.after)
		w.wantProofUnderTheLastKey(irregular(w.after))
	})
}

// A checkpoint has room for four signatures of its log.
func TestAForkUnderFiveListedKeysOutlivesTheFirstFour(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := unstartedRekeyedWorld(t, 1, sim.Log{})
		w.BootAll()
		signers, keys := []*simlog.Log{w.before}, []string{w.before.Key()}
		for i := range 3 {
			signer := simlog.New(simlog.Config{Origin: w.before.Origin(), Size: firstSize, KeyOf: fmt.Sprint("example.com/key-", i)})
			signers, keys = append(signers, signer), append(keys, signer.Key())
		}
		w.listNewKey(keys...)
		for _, signer := range signers {
			w.mustGive(w.relays[0], anOldFork(signer))
		}
		w.letOut()
		fifth := anOldFork(w.after)
		w.mustGive(w.relays[0], fifth)
		time.Sleep(time.Minute)
		w.listOnly(w.after)
		w.wantProofUnderTheLastKey(fifth)
	})
}

func (w *rekeyedWorld) wantProofUnderTheLastKey(fork simlog.Head) {
	time.Sleep(time.Minute)
	if !w.Proves(w.auditors[0], w.Open(fork.Note)) {
		w.t.Error("only signatures under removed keys were kept")
	}
}
