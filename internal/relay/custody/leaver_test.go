package custody

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/knownbug"
)

func TestALeaversHeadsSurviveTwoLossesAtItsRemoval(t *testing.T) {
	for _, staying := range []int{3, 4, 7} {
		for lost := range 3 {
			t.Run(fmt.Sprint(staying, " stay, pair ", lost), func(t *testing.T) {
				simulateLease(t, 8, shortLease, func(w *world) {
					heads, leaving := w.acknowledged(first, 3), append([]string{first}, w.ring(first)[staying:]...)
					w.sign(change{leaving: leaving})
					w.awaitAll()
					ring := w.ring(first)
					pair := []string{ring[lost], ring[(lost+1)%3]}
					w.sign(change{removed: leaving})
					w.wipe(pair...)
					w.start(pair...)
					time.Sleep(4 * shortLease)
					w.checkNotLost(heads)
				})
			})
		}
	}
}

func TestALeaverIsReadyWithThreeCopiesAndNoFewer(t *testing.T) {
	for staying := 3; staying <= 6; staying++ {
		t.Run(fmt.Sprint(staying, " stay"), func(t *testing.T) {
			simulateLease(t, staying+1, shortLease, func(w *world) {
				heads, ring := w.acknowledged(first, 1), w.ring(first)
				third := ring[staying-1]
				w.crash(ring[2:]...)
				w.sign(change{leaving: []string{first}})
				time.Sleep(2 * shortLease)
				w.checkWaitsFor(first, third)
				w.start(third)
				w.await([]string{first})
				w.wipe(first, ring[0], ring[1])
				w.start(ring[0])
				time.Sleep(4 * shortLease)
				w.checkNotLost(heads)
			})
		})
	}
}

func TestALeaversHeadsOutliveNewDisksInTurn(t *testing.T) {
	for _, staying := range []int{3, 4, 7} {
		t.Run(fmt.Sprint(staying, " stay"), func(t *testing.T) {
			simulateLease(t, staying+1, shortLease, func(w *world) {
				heads := w.acknowledged(first, 1)
				w.sign(change{leaving: []string{first}})
				time.Sleep(2*shortLease + time.Second)
				w.awaitAll()
				for _, name := range w.ring(first) {
					w.wipe(name)
					w.start(name)
					w.awaitAll()
					if copies := w.copies(first, heads[0]); len(copies) < 3 {
						t.Errorf("all are ready after %s's new disk, and of those that stay only %v have the head", name, copies)
					}
				}
				w.sign(change{removed: []string{first}})
				time.Sleep(4 * shortLease)
				w.checkNotLost(heads)
			})
		})
	}
}

func TestLeaversFindTheRoomThatTheyHadBeforeAtThoseThatStay(t *testing.T) {
	simulateLease(t, 9, shortLease, func(w *world) {
		ring := w.ring(first)
		staying, leaving := ring[:3], append([]string{first}, ring[3:]...)
		w.sign(change{leaving: leaving})
		w.awaitAll()
		v := w.relay(staying[0]).vault
		backlog := diskShare(v.env) / 2 // as much as clients may bring
		v.mu.Lock()
		defer v.mu.Unlock()
		var symptom error
		for _, name := range leaving {
			node, _ := w.Directory().Node(name)
			a := v.accountOf(tenant{name, OwnerKey(node.Key)})
			if !v.hasRoom(a, backlog, true) {
				symptom = errors.New("a leaver's backlog finds no room, so it stays unready until that has left")
			}
			a.bytes += backlog
			defer func() { a.bytes -= backlog }()
		}
		knownbug.Expect(t, "K922", symptom)
	})
}
