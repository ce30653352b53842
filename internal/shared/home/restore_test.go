package home

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
)

func (h *homes) awaitRestored(limit time.Duration, names ...string) {
	h.t.Helper()
	for began := time.Now(); slices.ContainsFunc(names, func(name string) bool { return !h.holders[name].Restored() }); time.Sleep(time.Millisecond) {
		if time.Since(began) > limit {
			h.t.Fatalf("%v are not restored after %v", names, limit)
		}
	}
}

func (h *homes) ring(auditors int) []string {
	return Of(h.Directory(), SpotOf(log.Head(head.Tree{N: 1}).Log().ID(), 1), auditors, anyone)
}

func TestNoSideOfAPartitionDeniesAHeadOfTheOther(t *testing.T) {
	for name, far := range map[string]int{"three auditors": 3, "an auditor and the relays": 1} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				h := newHomes(t, 3, 9)
				ring := h.ring(9)
				side := slices.Clone(ring[9-far:])
				if far < Copies {
					side = append(side, "relay-0", "relay-1", "relay-2")
				}
				h.cut(side...)
				h.probe(h.holders[ring[8]], ring)
				key := must.Get(h.put(ring[8], 1))
				for range 2 {
					if _, kept, complete := h.holders[ring[0]].FindOne(t.Context(), key); complete && !kept {
						t.Error("the side with the homes denies the head")
					}
					time.Sleep(time.Minute)
				}
			})
		})
	}
}

func TestTwoDeadAuditorsDoNotKeepALookUpFromSayingNone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 9)
		ring := h.ring(9)
		h.lose(ring[0])
		h.lose(ring[1])
		if copies, complete := h.holders[ring[5]].Find(t.Context(), log.Head(head.Tree{N: 1}).LogID(), 1, [33]byte{}); len(copies) > 0 || !complete {
			t.Errorf("%d copies, complete: %v", len(copies), complete)
		}
	})
}

func TestEmptyDisksDoNotRestoreEachOther(t *testing.T) {
	for _, auditors := range []int{3, 9} {
		bubble.Test(t, func(t *testing.T) {
			h := newHomes(t, 3, auditors)
			ring := h.ring(auditors)
			key := must.Get(h.put(ring[0], 1))
			h.Crash(ring[2])
			for _, name := range ring[:2] {
				h.lose(name)
			}
			for _, name := range ring[:2] {
				h.boot(name)
			}
			time.Sleep(5 * time.Minute)
			for _, name := range ring[:2] {
				if k := h.holders[name]; k.Restored() || k.Problem() == "" {
					t.Errorf("of %d, %s is restored: %v, and says %q", auditors, name, k.Restored(), k.Problem())
				}
			}
			h.boot(ring[2])
			h.awaitRestored(lostAfter, ring[:2]...)
			if at := h.holding(key); len(at) < Copies {
				t.Errorf("the head is only at %v", at)
			}
		})
	}
}

func TestReplacingEachHolderOnceTheLastIsRestoredLosesNoHead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newDistantHomes(t, 3, 1, 20*time.Millisecond)
		must.Do(h.store())
		for _, name := range append(newLayout(h.Directory(), "").spares(), "auditor-0") {
			h.lose(name)
			h.boot(name)
			h.awaitRestored(lostAfter, name)
		}
		h.expectCopies()
	})
}

func TestAuditorsAreNotRestoredUntilTheCopiesHaveFollowedANewDirectory(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newDistantHomes(t, 3, 3, 20*time.Millisecond)
		for range 30 {
			must.Do(h.store())
		}
		amend := func(change func(*directory.Spec)) {
			next := h.Amend(change)
			for _, k := range h.holders {
				must.Do(k.env.Directory.Offer(next.Bytes()))
			}
		}
		added := []string{"new-0", "new-1", "new-2"}
		amend(func(spec *directory.Spec) {
			for _, name := range added {
				spec.Nodes = append(spec.Nodes, hosttest.Node(name, directory.Auditor))
			}
		})
		for _, name := range added {
			h.boot(name)
		}
		for _, leaver := range []string{"auditor-0", "auditor-1", "auditor-2"} {
			h.awaitRestored(2*lostAfter, namesOf(h.Directory().Auditors())...)
			h.expectAtHomes()
			h.lose(leaver)
			amend(func(spec *directory.Spec) {
				spec.Nodes = slices.DeleteFunc(spec.Nodes, func(n directory.Node) bool { return n.Name == leaver })
			})
		}
	})
}

func TestABackupFromBeforeHomesDeniesNoHead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 5)
		ring := h.ring(5)
		key := must.Get(h.put(ring[0], 1))
		h.Crash(ring[1])
		h.Crash(ring[2])
		h.lose(ring[0])
		h.bootUpgraded(ring[0])
		h.awaitRestored(2*lostAfter, ring[0])
		if _, kept, complete := h.holders[ring[4]].FindOne(t.Context(), key); complete && !kept {
			t.Error("the head is denied")
		}
	})
}

func TestAnEmptyDiskWaitsForItsHomesUntilTheyLeaveTheDirectory(t *testing.T) {
	for _, auditors := range []int{3, 5} {
		bubble.Test(t, func(t *testing.T) {
			h := newHomes(t, 3, auditors)
			ring := h.ring(auditors)
			key := must.Get(h.put(ring[0], 1))
			for _, name := range ring[:Copies] {
				h.lose(name)
			}
			h.boot(ring[0])
			time.Sleep(11 * time.Minute)
			k := h.holders[ring[0]]
			if _, _, complete := k.FindOne(t.Context(), key); complete || k.Restored() || !strings.Contains(k.Problem(), ring[1]) {
				t.Errorf("of %d auditors, it denies the head: %v, is restored: %v, and says %q", auditors, complete, k.Restored(), k.Problem())
			}
			next := h.Amend(func(spec *directory.Spec) {
				spec.Quorum = 1 + (auditors-2)/2
				spec.Nodes = slices.DeleteFunc(spec.Nodes, func(n directory.Node) bool { return slices.Contains(ring[1:Copies], n.Name) })
			})
			for _, other := range h.holders {
				must.Do(other.env.Directory.Offer(next.Bytes()))
			}
			h.awaitRestored(2*lostAfter, ring[0])
		})
	}
}

func TestARelayThatBecomesASpareIsRestoredOnlyWithItsCopies(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newDistantHomes(t, 5, 1, 20*time.Millisecond)
		must.Do(h.store())
		time.Sleep(2 * mendPause)
		leavers := newLayout(h.Directory(), "").spares()
		next := h.Amend(func(spec *directory.Spec) {
			spec.Nodes = slices.DeleteFunc(spec.Nodes, func(n directory.Node) bool { return slices.Contains(leavers, n.Name) })
		})
		for _, name := range leavers {
			h.lose(name)
		}
		spares := newLayout(next, "").spares()
		for _, name := range spares {
			must.Do(h.holders[name].env.Directory.Offer(next.Bytes()))
		}
		defer time.AfterFunc(time.Second, func() { must.Do(h.holders["auditor-0"].env.Directory.Offer(next.Bytes())) }).Stop()
		h.awaitRestored(lostAfter, spares...)
		if at := h.holding(h.keys[0]); len(at) < Copies {
			t.Errorf("the head is only at %v", at)
		}
	})
}
