package home

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/replica"
)

// newZonedHomes has nine relays and nine auditors, under three values of one label.
func newZonedHomes(t *testing.T, label func(*directory.Node) *string) (h *homes, groups [3][]string) {
	h = &homes{Cluster: hosttest.New(t, 9, 9, log.Config()), t: t, holders: map[string]*Holder{}}
	h.Amend(func(spec *directory.Spec) {
		for i := range spec.Nodes {
			*label(&spec.Nodes[i]), groups[i%3] = fmt.Sprint("g", i%3), append(groups[i%3], spec.Nodes[i].Name)
		}
	})
	for _, name := range slices.Concat(groups[:]...) {
		h.boot(name)
	}
	h.awaitRestored(lostAfter, slices.Concat(groups[:]...)...)
	return h, groups
}

func TestNoReceiptCountsOnOneZoneOrOperator(t *testing.T) {
	for _, label := range []func(*directory.Node) *string{
		func(n *directory.Node) *string { return &n.Zone }, func(n *directory.Node) *string { return &n.Operator },
	} {
		bubble.Test(t, func(t *testing.T) {
			h, groups := newZonedHomes(t, label)
			inside, outside := only(groups[0], isAuditor)[0], only(groups[1], isAuditor)[0]
			mayLie := only(groups[1], func(name string) bool { return !isAuditor(name) })[0]
			h.cut(append(groups[0], mayLie)...)
			h.probe(h.holders[inside], slices.Concat(groups[:]...))
			h.probe(h.holders[outside], slices.Concat(groups[:]...))
			for size := int64(1); size < 3000; size += 300 {
				if _, err := h.put(inside, size); err == nil {
					t.Errorf("size %d is kept by one group and a relay", size)
				}
				if _, err := h.put(outside, size+1); err != nil {
					t.Errorf("the other two do not go on: %v", err)
				}
			}
		})
	}
}

func TestARelayDropsItsOldestProvenHeadsOnlyBesideThreeAuditors(t *testing.T) {
	for _, away := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			h := newHomes(t, 3, 3)
			h.budget = 400_000
			h.boot("relay-0")
			h.awaitRestored(lostAfter, "relay-0")
			open := log.Head(head.Tree{N: 2})
			if h.holders["auditor-0"].Keep(t.Context(), []Judged{{Head: open}}); away {
				h.lose("auditor-2")
				time.Sleep(lostAfter)
			}
			for range 200 {
				must.Do(h.store())
				time.Sleep(time.Second / 10)
			}
			time.Sleep(mendPause)
			for range 2 {
				_, hasOpen := h.holders["relay-0"].Get(entry.HeadKey(open))
				hasOldest := h.holders["relay-0"].holds(h.keys[0])
				hasNewest := h.holders["relay-0"].holds(h.keys[199])
				if !hasOpen || hasOldest != away || !hasNewest {
					t.Errorf("an auditor is away: %v. The relay has the unproven: %v, the oldest: %v, the newest: %v", away, hasOpen, hasOldest, hasNewest)
				}
				h.Disk("relay-0").WriteSync(&kv.Batch{})
				h.boot("relay-0")
				h.awaitRestored(lostAfter, "relay-0")
			}
		})
	}
}

type countedNet struct {
	peer.Network
	count func(to, method string)
}

func (n countedNet) Call(ctx context.Context, to, method string, request []byte) ([]byte, error) {
	n.count(to, method)
	return n.Network.Call(ctx, to, method, request)
}

func TestBusyHoldersCompareNothingAndRelaysGetFewMessages(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 3)
		var pulls, pushes atomic.Int64
		for name := range h.holders {
			h.Start(name, func(env host.Env) func(context.Context) {
				env.Net = countedNet{env.Net, func(to, method string) {
					if method == string(pull) {
						pulls.Add(1)
					} else if method == string(keep) && to == "relay-0" {
						pushes.Add(1)
					}
				}}
				h.holders[name] = NewHolder(env)
				return h.holders[name].Run
			})
		}
		time.Sleep(2 * time.Minute)
		pulls.Store(0)
		var last feed.Key
		for size := range int64(600) {
			last = must.Get(h.put("auditor-0", 1+300*size))
			time.Sleep(time.Second / 10)
		}
		time.Sleep(2 * postPause)
		if at := h.holding(last); pulls.Load() > 0 || pushes.Load() > 32 || len(at) != 6 {
			t.Errorf("a minute costs %d pulls, and %d pushes to a relay; the last head is at %v", pulls.Load(), pushes.Load(), at)
		}
	})
}

func TestAHomeThatIsTooSlowForPushesGetsThemLaterAndNobodyCompares(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 5)
		time.Sleep(2 * time.Minute)
		ring := h.ring(2)
		for name, k := range h.holders {
			pull.Handle(k.env.Mux, func(ctx context.Context, from string, request replica.Request) (replica.Reply, error) {
				t.Errorf("%s compares with %s", from, name)
				return k.servePull(ctx, from, request)
			})
		}
		slow := h.holders[ring[1]]
		keep.Handle(slow.env.Mux, func(ctx context.Context, from string, p push) (shortfall, error) {
			if !clock.Sleep(ctx, callLimit+time.Second) {
				return shortfall{}, ctx.Err()
			}
			return slow.serveKeep(ctx, from, p)
		})
		for size := range int64(20) {
			h.keys = append(h.keys, must.Get(h.put(ring[0], 1+size)))
			time.Sleep(time.Second)
		}
		time.Sleep(lostAfter)
		h.expectAtHomes()
	})
}

func FuzzNoRecordOfARelayProvesAHead(f *testing.F) {
	signed := log.Head(head.Tree{N: 1})
	own := recordOf(Judged{Head: signed})
	f.Add(own.Key, recordOf(proven(signed)).Value)
	f.Add(own.Key, append(slices.Clone(own.Value), peer.Encode(signed.Bytes())...))
	f.Add([]byte{1}, []byte{})
	f.Fuzz(func(t *testing.T, key, value []byte) {
		l := newLayout(hosttest.New(t, 3, 1, log.Config()).Directory(), "auditor-0")
		c, err := new(Holder).check(l, "relay-0", replica.Record{Key: key, Value: value})
		if err == nil && bytes.Equal(key, own.Key) && !bytes.Equal(rules{}.Merge(own.Value, c.value()), own.Value) {
			t.Errorf("the record changes to %+v", c.record)
		}
	})
}

func TestAHeadWithoutAProofThatComesAgainIsCopiedOnlyToHoldersThatLackIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h, open := newHomes(t, 3, 3), []Judged{{Head: log.Head(head.Tree{N: 2})}}
		var copies atomic.Int64
		countCopiesTo := func(k *Holder) {
			keep.Handle(k.env.Mux, func(ctx context.Context, from string, p push) (shortfall, error) {
				copies.Add(int64(len(p.Records)))
				return k.serveKeep(ctx, from, p)
			})
		}
		wantCopies := func(when string, want int64) {
			t.Helper()
			kept := h.holders["auditor-0"].Keep(t.Context(), open)[0]
			at := h.holding(entry.HeadKey(open[0].Head))
			if sent := copies.Swap(0); sent != want || kept.Outcome != Deposited || len(at) != 6 {
				t.Errorf("%s, %d copies are sent, and the head is at %v: %+v", when, sent, at, kept)
			}
		}
		for _, k := range h.holders {
			countCopiesTo(k)
		}
		wantCopies("at first", 5)
		wantCopies("at a repeat", 0)
		forgetful := h.holders["relay-1"]
		key := recordKey(entry.HeadKey(open[0].Head))
		value, _ := forgetful.disk.Get(key)
		forgetful.locked(func() { forgetful.replica.Drop([]replica.Record{{Key: key, Value: value}}) })
		wantCopies("once a relay lacks it", 1)
	})
}
