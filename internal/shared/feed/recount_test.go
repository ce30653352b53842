package feed

import (
	"context"
	"fmt"
	"testing"

	"keelstone.example/treepollen/internal/machine/kv"
)

func TestARecountSeesEachKindOfLossAtOnce(t *testing.T) {
	for loss, lose := range map[string]func(*testNet, Key){
		"dead":    func(n *testNet, _ Key) { n.Crash(relay(1)) },
		"wiped":   func(n *testNet, _ Key) { n.wipe(relay(1)) },
		"dropped": func(n *testNet, key Key) { n.feed(relay(1)).Remove(&kv.Batch{}, key) },
	} {
		t.Run(loss, func(t *testing.T) {
			simulate(t, 3, 1, func(n *testNet) {
				n.boot()
				key := n.keepEverywhere("head")
				if !confirms(n.feed(relay(0)), key) {
					t.Error("three copies are not confirmed")
				}
				if lose(n, key); confirms(n.feed(relay(0)), key) || !n.feed(relay(0)).LostCopies(key) {
					t.Error("two copies pass for three")
				}
			})
		})
	}
}

func TestOldEntriesAreConfirmedAgainAfterANeighboursRestart(t *testing.T) {
	simulate(t, 3, 1, func(n *testNet) {
		n.boot()
		oldest := n.keepEverywhere("head")
		for i := range surveyStep + 2*latestAsked {
			n.keepEverywhere(fmt.Sprint(i))
		}
		for range 2 {
			n.await("confirmed", 5*surveyPause, n.relays[:1], func(f *Feed) bool { return confirms(f, oldest) })
			n.start(relay(1))
		}
	})
}

func confirms(f *Feed, key Key) bool { return f.Recount().Confirms(context.Background(), key) }

// keepEverywhere gives each relay an entry that is in no block, so that none gets it back.
func (n *testNet) keepEverywhere(body string) Key {
	e := makeEntry(kindHead, body)
	for _, name := range n.relays {
		n.feed(name).Append([]Addition{{Entry: e, Marks: Settled}})
	}
	return e.Key
}
