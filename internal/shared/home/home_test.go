package home

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/mirror"
	"keelstone.example/treepollen/internal/shared/placement"
	"keelstone.example/treepollen/internal/shared/replica"
)

var log = headtest.NewSigner("example.com/log")

const mendPause = 5 * time.Second

func isAuditor(name string) bool { return !strings.HasPrefix(name, "relay") }

type homes struct {
	*hosttest.Cluster
	t       *testing.T
	holders map[string]*Holder
	keys    []feed.Key
	budget  int64
}

func newHomes(t *testing.T, relays, auditors int) *homes {
	return newDistantHomes(t, relays, auditors, 0)
}

func newDistantHomes(t *testing.T, relays, auditors int, delay time.Duration) *homes {
	h := &homes{Cluster: hosttest.New(t, relays, auditors, log.Config()), t: t, holders: map[string]*Holder{}}
	h.Net.Delay = delay
	for _, node := range slices.Concat(h.Directory().Relays(), h.Directory().Auditors()) {
		h.boot(node.Name)
	}
	time.Sleep(3 * time.Second)
	return h
}

func (h *homes) boot(name string) {
	h.Start(name, func(env host.Env) func(context.Context) {
		env.DiskBudget = h.budget
		h.holders[name] = NewHolder(env)
		return h.holders[name].Run
	})
}

func (h *homes) lose(name string) {
	h.SetDisk(name, kv.NewMemory())
	delete(h.holders, name)
}

func proven(signed head.Head) Judged {
	return Judged{Head: signed, Bridge: &mirror.Bridge{From: signed.Tree(), To: signed.Tree()}}
}

func recordOf(j Judged) replica.Record {
	return replica.Record{Key: recordKey(entry.HeadKey(j.Head)), Value: append(kv.Uint(clock.Now().Unix()), entry.Encode(j.Head, j.Bridge)...)}
}

func (h *homes) keep(k *Holder, signed head.Head) error {
	if k.Keep(h.t.Context(), []Judged{proven(signed)})[0].Outcome != Deposited {
		return errors.New("too few copies were made")
	}
	return nil
}

// namedIn lists the heads of records, segments and headers.
func namedIn(records []replica.Record) (keys []feed.Key) {
	for _, r := range records {
		if s, _ := parseSegment(r.Value); isSegment(r.Key) {
			keys = slices.AppendSeq(keys, keysIn(s.names))
		} else {
			keys = append(keys, headKey(r.Key))
		}
	}
	return keys
}

// bring gives a node a record as if it had pulled that.
func (h *homes) bring(from, to string, r replica.Record) error {
	k := h.holders[to]
	return k.take(h.t.Context(), from, []replica.Record{r}, k.replica.Put, func() {})[0].Err
}

// probe has a node find out which of some others are down.
func (h *homes) probe(k *Holder, names []string) {
	for _, name := range names {
		if name != k.env.Self {
			k.Failed(name)
		}
	}
	time.Sleep(callLimit)
}

// store has the first live home of a new head keep it.
func (h *homes) store() error {
	signed := log.Head(head.Tree{N: int64(1 + 300*len(h.keys))})
	key := entry.HeadKey(signed)
	lead := Of(h.Directory(), spotOfKey(key), 1, func(name string) bool { return h.holders[name] != nil })[0]
	err := h.keep(h.holders[lead], signed)
	if err == nil {
		h.keys = append(h.keys, key)
	}
	return err
}

func (h *homes) expectCopies() {
	h.t.Helper()
	for _, key := range h.keys {
		copies := 0
		for name, k := range h.holders {
			if k.holds(key) {
				copies++
			}
			if isAuditor(name) {
				if _, found, _ := k.FindOne(h.t.Context(), key); !found {
					h.t.Fatalf("%s does not find size %d", name, entry.SizeOf(key))
				}
			}
		}
		if copies < Copies {
			h.t.Fatalf("size %d has %d copies", entry.SizeOf(key), copies)
		}
		// Relays drop theirs when they are full.
		if at := only(h.holding(key), isAuditor); len(at) < min(Copies, len(only(slices.Collect(maps.Keys(h.holders)), isAuditor))) {
			h.t.Fatalf("of the auditors, only %v have size %d", at, entry.SizeOf(key))
		}
	}
}

func TestLosingTwoHoldersAgainAndAgainLosesNoHead(t *testing.T) {
	for _, auditors := range []int{1, 2, 3, 9} {
		bubble.Test(t, func(t *testing.T) {
			h, random := newHomes(t, 4, auditors), rand.New(rand.NewPCG(uint64(auditors), 0))
			names := append(namesOf(h.Directory().Auditors()), newLayout(h.Directory(), "").spares()...)
			for range 6 {
				for range 10 {
					if err := h.store(); err != nil {
						t.Fatal(err)
					}
				}
				first := random.IntN(len(names))
				pair := []string{names[first], names[(first+1)%len(names)]}
				for _, name := range pair {
					h.lose(name)
				}
				for _, name := range pair {
					h.boot(name)
				}
				time.Sleep(3 * mendPause)
				h.expectCopies()
			}
		})
	}
}

func TestTheCopiesOfHomesThatStayAwayAreMadeAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 9)
		for _, lost := range h.Directory().Auditors()[:4] {
			for range 20 {
				if err := h.store(); err != nil {
					t.Fatal(err)
				}
			}
			h.lose(lost.Name)
			time.Sleep(lostAfter + 3*mendPause)
			h.expectCopies()
		}
	})
}

func TestAnAuditorIsRestoredOnlyWithItsCopies(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 3)
		for range 50 {
			if err := h.store(); err != nil {
				t.Fatal(err)
			}
		}
		h.lose("auditor-0")
		for h.boot("auditor-0"); !h.holders["auditor-0"].Restored(); {
			time.Sleep(time.Millisecond)
		}
		for _, key := range h.keys {
			if _, held := h.holders["auditor-0"].Get(key); !held {
				t.Fatalf("size %d is missing", entry.SizeOf(key))
			}
		}
	})
}

// After an absence its peers wait a moment before they dial it again, though it can call them.
func TestAnAuditorWaitsForHoldersThatCannotCallItYet(t *testing.T) {
	for _, auditors := range []int{1, 3} {
		for _, mute := range []time.Duration{time.Second, 5 * time.Minute} {
			bubble.Test(t, func(t *testing.T) {
				h := newHomes(t, 3, auditors)
				if err := h.store(); err != nil {
					t.Fatal(err)
				}
				h.lose("auditor-0")
				time.Sleep(2 * lostAfter)
				h.Net.Partition(func(_, to string) bool { return to == "auditor-0" })
				defer time.AfterFunc(mute, func() { h.Net.Partition(nil) }).Stop()
				h.boot("auditor-0")
				k := h.holders["auditor-0"]
				for began := time.Now(); !k.Restored(); time.Sleep(10 * time.Millisecond) {
					if waited := time.Since(began); waited > 2*lostAfter && k.Problem() == "" && !k.Restored() || waited > mute+lostAfter {
						t.Fatalf("after %v it still waits, and says %q", waited, k.Problem())
					}
				}
				if _, held := k.Get(h.keys[0]); !held {
					t.Errorf("one of %d auditors is restored without its copy", auditors)
				}
			})
		}
	}
}

func TestTooFewDisksIsAFailure(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 3)
		for _, name := range []string{"auditor-0", "relay-0", "relay-1", "relay-2"} {
			h.lose(name)
		}
		if h.store() == nil {
			t.Error("two disks were enough")
		}
	})
}

func TestRelaysMakeUpForAuditorsOutOfReachAndPassTheCopiesOn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 7, 3)
		h.Net.Partition(func(from, to string) bool {
			return isAuditor(from) && isAuditor(to) && (from == "auditor-0") != (to == "auditor-0")
		})
		for range 30 {
			if err := h.store(); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(lostAfter + 3*mendPause)
		h.expectCopies()
		h.Net.Partition(nil)
		time.Sleep(3 * mendPause)
		for name, k := range h.holders {
			for _, key := range h.keys {
				if held := k.holds(key); held != slices.Contains(k.layout().own, spotOfKey(key).Shard()) {
					t.Fatalf("%s has size %d: %v", name, entry.SizeOf(key), held)
				}
			}
		}
	})
}

func TestARelayCannotVouchForABridge(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 1)
		signed, auditor := log.Head(head.Tree{N: 4}), h.holders["auditor-0"]
		claim := []replica.Record{recordOf(proven(signed))}
		for _, stamped := range []bool{false, true} {
			if stamped {
				claim = auditor.stamp(claim)
			}
			must.Do(h.bring("relay-0", "auditor-0", claim[0]))
			e, held := auditor.Get(entry.HeadKey(signed))
			if body, _ := entry.Decode(e.Body); !held || (body.Bridge != nil) != stamped {
				t.Errorf("with a stamp %v, the auditor has the head %v and its bridge %v", stamped, held, body.Bridge != nil)
			}
		}
	})
}

func TestCopiesFollowAChangeOfAuditors(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 4)
		for range 60 {
			if err := h.store(); err != nil {
				t.Fatal(err)
			}
		}
		added := []string{"new-0", "new-1", "new-2", "new-3", "new-4", "new-5"}
		next := h.Amend(func(spec *directory.Spec) {
			for _, name := range added {
				spec.Nodes = append(spec.Nodes, hosttest.Node(name, directory.Auditor))
			}
		})
		for _, k := range h.holders {
			if err := k.env.Directory.Offer(next.Bytes()); err != nil {
				t.Fatal(err)
			}
		}
		for _, name := range added {
			h.boot(name)
		}
		time.Sleep(3 * mendPause)
		h.expectCopies()
	})
}

func TestAuditorsLeadEquallyManyShards(t *testing.T) {
	for _, auditors := range []int{2, 3, 8, 12, 80} {
		d, led := hosttest.New(t, 3, auditors, log.Config()).Directory(), map[string]int{}
		for shard := range Spot(placement.Shards) {
			led[Of(d, shard<<56, 1, anyone)[0]]++
		}
		if most := slices.Max(slices.Collect(maps.Values(led))); most > placement.Shards/auditors+1 {
			t.Errorf("one of %d auditors leads %d shards", auditors, most)
		}
	}
}

func TestAStandInPutsCopiesWhereTheyAreLookedFor(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 12)
		for size := int64(1); size < 30_000; size += 300 {
			signed := log.Head(head.Tree{N: size})
			h.keys = append(h.keys, entry.HeadKey(signed))
			if err := h.keep(h.holders["auditor-0"], signed); err != nil {
				t.Fatal(err)
			}
			h.expectCopies()
			time.Sleep(mendPause / 10)
		}
		time.Sleep(2 * mendPause)
		h.expectAtHomes()
	})
}

func (h *homes) expectAtHomes() {
	h.t.Helper()
	for _, key := range h.keys {
		for _, name := range Of(h.Directory(), spotOfKey(key), Copies, anyone) {
			if _, held := h.holders[name].Get(key); !held {
				h.t.Fatalf("%s lacks size %d", name, entry.SizeOf(key))
			}
		}
	}
}

func TestAHomeThatWasOutOfReachIsOfferedOnlyWhatItMissed(t *testing.T) {
	for _, away := range []time.Duration{mendPause, 3 * lostAfter} {
		bubble.Test(t, func(t *testing.T) {
			h := newHomes(t, 3, 4)
			storeAt := func(name string, n int) {
				for range n {
					signed := log.Head(head.Tree{N: int64(1 + 300*len(h.keys))})
					h.keys = append(h.keys, entry.HeadKey(signed))
					if err := h.keep(h.holders[name], signed); err != nil {
						t.Fatal(err)
					}
				}
			}
			storeAt("auditor-1", 40)
			time.Sleep(2 * mendPause)
			h.Net.Partition(func(from, to string) bool { return from == "auditor-0" || to == "auditor-0" })
			storeAt("auditor-1", 10)
			time.Sleep(away)
			for _, k := range h.holders {
				pull.Handle(k.env.Mux, func(ctx context.Context, from string, request replica.Request) (replica.Reply, error) {
					reply, err := k.servePull(ctx, from, request)
					for _, key := range namedIn(reply.Records) {
						if from == "auditor-0" && slices.Contains(h.holders[from].layout().own, spotOfKey(key).Shard()) && !slices.Contains(h.keys[40:], key) {
							t.Errorf("%s sends size %d, which came before the absence", k.env.Self, entry.SizeOf(key))
						}
					}
					return reply, err
				})
			}
			h.Net.Partition(nil)
			time.Sleep(3 * mendPause)
			h.expectAtHomes()
		})
	}
}

func TestAWipedAuditorThatReachesNoOtherNeverSaysThatAHeadIsUnknown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 3)
		if err := h.store(); err != nil {
			t.Fatal(err)
		}
		h.lose("auditor-0")
		h.Net.Partition(func(from, to string) bool {
			return isAuditor(from) && isAuditor(to) && (from == "auditor-0" || to == "auditor-0")
		})
		h.boot("auditor-0")
		time.Sleep(10 * lostAfter)
		if _, kept, complete := h.holders["auditor-0"].FindOne(t.Context(), h.keys[0]); complete && !kept {
			t.Error("it says that no home has the head")
		}
		h.Net.Partition(nil)
		time.Sleep(3 * mendPause)
		if _, kept, complete := h.holders["auditor-0"].FindOne(t.Context(), h.keys[0]); !complete || !kept || !h.holders["auditor-0"].Restored() {
			t.Errorf("after the heal: kept %v, complete %v", kept, complete)
		}
	})
}
