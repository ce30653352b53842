package home

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// relay keeps a head as for a receipt, and says whether that would free it.
func (h *homes) relay(signed head.Head) bool {
	k, answer := h.holders["auditor-0"], make(chan bool, 1)
	k.AfterRelays(k.Keep(h.t.Context(), []Judged{proven(signed)})[0], func(relayed bool) { answer <- relayed })
	return <-answer
}

// syncedAtRelays counts the relays that would have a head after a power cut.
func (h *homes) syncedAtRelays(key feed.Key) (count int) {
	for _, name := range namesOf(h.Directory().Relays()) {
		if _, held := (&disk{store: h.Disk(name).CrashImage()}).Get(recordKey(key)); held {
			count++
		}
	}
	return count
}

type stallingNet struct {
	peer.Network
	relay string
}

func (n stallingNet) Call(ctx context.Context, to, method string, request []byte) ([]byte, error) {
	if to == n.relay && method == string(keep) {
		<-ctx.Done()
	}
	return n.Network.Call(ctx, to, method, request)
}

func TestThreeRelaysHaveSyncedAHeadBeforeItIsFreed(t *testing.T) {
	for _, relays := range []int{4, 9} {
		for _, fault := range []string{"none", "dead", "stalling"} {
			t.Run(fmt.Sprint(relays, " relays, ", fault), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					h := newHomes(t, relays, 3)
					if fault == "dead" {
						h.Crash("relay-1")
					} else if fault == "stalling" {
						h.Start("auditor-0", func(env host.Env) func(context.Context) {
							env.Net = stallingNet{env.Net, "relay-1"}
							h.holders["auditor-0"] = NewHolder(env)
							return h.holders["auditor-0"].Run
						})
					}
					began := time.Now()
					for size := range int64(20) {
						signed := log.Head(head.Tree{N: 1 + 300*size})
						if !h.relay(signed) || h.syncedAtRelays(entry.HeadKey(signed)) < Copies {
							t.Fatalf("head %d is at %d relays", size, h.syncedAtRelays(entry.HeadKey(signed)))
						}
					}
					if took := time.Since(began); took > 20*postPause+2*lateAfter {
						t.Errorf("they took %v", took)
					}
				})
			})
		}
	}
}

func TestNoRepeatFreesAHeadThatTooFewRelaysHave(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h, signed := newHomes(t, 3, 3), log.Head(head.Tree{N: 1})
		h.Crash("relay-1")
		if h.relay(signed) || h.relay(signed) {
			t.Error("two relays are enough")
		}
		h.boot("relay-1")
		if time.Sleep(time.Second); !h.relay(signed) || h.syncedAtRelays(entry.HeadKey(signed)) < Copies {
			t.Error("three are not")
		}
	})
}

func TestAFoldedHeadComesBackOnlyIfAllItsHomesAreLost(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const window = 10 * time.Minute
		h := newHomes(t, 3, 3)
		h.Amend(func(spec *directory.Spec) { spec.Timing.Window = window })
		auditors, relays := namesOf(h.Directory().Auditors()), namesOf(h.Directory().Relays())
		key := must.Get(h.put("auditor-0", 1))
		restart := func(names []string, wiped bool, want int) {
			t.Helper()
			for _, name := range names {
				if wiped {
					h.lose(name)
				}
			}
			for _, name := range names {
				h.boot(name)
			}
			if time.Sleep(time.Minute); len(h.holding(key)) != want {
				t.Fatalf("after %v (new disks: %v), the head is at %v", names, wiped, h.holding(key))
			}
		}
		restart(slices.Concat(auditors, relays), false, 6)
		time.Sleep(2 * window)
		for _, name := range auditors {
			h.holders[name].Fold(func(feed.Entry) bool { return true }, func() bool { return true })
			h.Disk(name).WriteSync(&kv.Batch{})
		}
		restart(relays[:1], true, 3)
		restart(auditors, false, 3)
		restart(auditors[:2], true, 3)
		restart(auditors, true, 6)
	})
}

func TestAProofThatLeadsOnReplacesOneAtTheTip(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h, first, second := newHomes(t, 3, 1), head.Hash{1}, head.Hash{2}
		signed := log.Head(head.Tree{N: 1, Hash: first})
		onward := proven(signed)
		onward.Bridge.To, onward.Bridge.Proof = head.Tree{N: 2, Hash: tlog.NodeHash(first, second)}, head.Proof{second}
		for _, judged := range []Judged{proven(signed), onward, proven(signed)} {
			h.holders["auditor-0"].Keep(t.Context(), []Judged{judged})
		}
		time.Sleep(time.Second)
		for name, k := range h.holders {
			e, _ := k.Get(entry.HeadKey(signed))
			if body, _ := entry.Decode(e.Body); body.Bridge == nil || body.Bridge.To.N != 2 {
				t.Errorf("%s has the proof %v", name, body.Bridge)
			}
		}
	})
}
