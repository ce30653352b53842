package mirror

import (
	"context"
	"fmt"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/rig/simlog"
)

// tap records the Follow calls that a member answers.
type tap struct {
	mu       sync.Mutex
	requests map[string][]FollowRequest
	hashes   int
}

func (n *member) tap() *tap {
	t := &tap{requests: map[string][]FollowRequest{}}
	Follow.Handle(n.env.Mux, func(ctx context.Context, from string, request FollowRequest) (FollowReply, error) {
		reply, err := n.set.serveFollow(ctx, from, request)
		t.mu.Lock()
		defer t.mu.Unlock()
		t.requests[from] = append(t.requests[from], request)
		for _, news := range reply.News {
			if news.Row != nil {
				t.hashes += news.Row.hashes()
			}
		}
		return reply, err
	})
	return t
}

func (t *tap) of(name string) (requests []FollowRequest, hashes int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.requests[name], t.hashes
}

func TestRelayGetsTheLastHourAndThenJustWhatIsNew(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 1e9, Rate: 10}, func(t *testing.T, w *world) {
		w.pollEvery(time.Minute)
		auditor := w.start("auditor-0")
		wait(3 * time.Hour)
		calls := auditor.tap()
		relay := w.start("relay-0")
		wait(10 * time.Second)
		relay.wantDense(w.log.SizeAt(time.Now().Add(-denseFor)), auditor.size())
		if relay.knows(w.log.SizeAt(time.Now().Add(-70*time.Minute)) | 1) {
			t.Error("the relay fetched more than an hour")
		}
		from := relay.size()
		_, before := calls.of("relay-0")
		wait(10 * time.Minute)
		relay.wantDense(from, auditor.size())
		if _, after := calls.of("relay-0"); int64(after-before) != relay.size()-from {
			t.Errorf("%d hashes came for %d entries", after-before, relay.size()-from)
		}
		if _, err := relay.Ask(t.Context(), w.open(w.log.Sign(77))); err == nil || relay.Fetch(t.Context(), w.log.Tree(77)) == nil {
			t.Error("a relay may ask the log")
		}
		if n := len(w.requests("relay-0")); n > 0 {
			t.Errorf("the relay made %d requests to the log", n)
		}
	})
}

func TestManyLogsShareOneCallAndOneSync(t *testing.T) {
	inWorld(t, logURL, simlog.Config{}, func(t *testing.T, w *world) {
		hosts := w.manyLogs(140, func(int) simlog.Config { return simlog.Config{Size: 1e6, Rate: 20} })
		auditor := w.start("auditor-0")
		calls, disk := auditor.tap(), &meter{Store: kv.NewMemory()}
		var set *Set
		w.Start("relay-0", func(env host.Env) func(context.Context) {
			env.Store = disk
			set = NewSet(env, Options{Upstream: w.upstream})
			return set.Run
		})
		wait(10 * time.Second)
		before, _ := calls.of("relay-0")
		disk.syncs.Store(0)
		wait(10 * time.Second)
		if after, _ := calls.of("relay-0"); len(after)-len(before) > 11 || disk.syncs.Load() > 11 {
			t.Errorf("10 s took %d calls and %d syncs", len(after)-len(before), disk.syncs.Load())
		}
		for _, m := range set.all() {
			tip, _ := m.Tip()
			if tip.IsZero() || tip.Size() < hosts[tip.Origin()].SizeAt(time.Now().Add(-2*poll)) {
				t.Fatalf("a mirror is at %d", tip.Size())
			}
		}
	})
}

func TestRequestsIgnoreWhatClientsAsk(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 1e6, Rate: 300}, func(t *testing.T, w *world) {
		auditor := w.start("auditor-0")
		calls := auditor.tap()
		w.start("relay-0")
		asked := w.start("relay-1")
		for i := range int64(60) {
			wait(time.Second)
			tip := asked.size()
			asked.Hurry()
			asked.knows(tip + 5)
			asked.Prove(1000*i+7, tip)
			if _, ok := asked.ProveVia(w.bridge(w.log.Branch, 1000*i+7, 1e6), tip); !ok || asked.knows(1000*i+7) {
				t.Fatal("a bridge gave no proof, or was kept")
			}
		}
		plain, _ := calls.of("relay-0")
		if other, _ := calls.of("relay-1"); len(plain) < 30 || !reflect.DeepEqual(plain, other) {
			t.Errorf("the requests differ:\n%v\n%v", plain, other)
		}
	})
}

// If an answer took less work the second time, a log could probe a relay for a tag's size.
func TestQuestionsLeaveNoTraceAtARelay(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 1e6}, func(t *testing.T, w *world) {
		w.start("auditor-0")
		w.start("relay-0")
		w.log.Grow(30000)
		wait(5 * poll)
		disk := &meter{Store: w.Disk("relay-0")}
		env := w.Start("relay-0", func(host.Env) func(context.Context) { return nil })
		env.Store = disk
		relay := &member{w: w, Mirror: NewSet(env, Options{}).all()[0]}
		for _, size := range []int64{1e6 + 301, 1e6 + 9000, 1e6 + 29999} {
			cost := func() int64 {
				before := disk.reads.Load()
				relay.wantProvable(size)
				return disk.reads.Load() - before
			}
			if first, second := cost(), cost(); first != second {
				t.Errorf("size %d took %d reads, and then %d", size, first, second)
			}
		}
		before := relay.branch.catalog.unshelved.Load()
		if relay.wantDense(1e6, 1e6+30000); relay.branch.catalog.unshelved.Load() != before {
			t.Error("after a restart, whole tiles are hashed for each question")
		}
	})
}

func TestRelayFollowsALogWithoutTilesAcrossAuditors(t *testing.T) {
	inWorld(t, logURL, simlog.Config{API: simlog.RFC6962, Size: 1e6, Rate: 1000, Interval: 100 * time.Millisecond}, func(t *testing.T, w *world) {
		first, second := w.start("auditor-0"), w.start("auditor-1")
		relay := w.start("relay-0")
		wait(10 * poll)
		early, epoch := relay.size(), relay.Epoch()

		// A head that another auditor polled becomes public, and this one links it.
		public := second.lastPolled()
		wait(poll)
		if relay.Keep(public.Size()); relay.knows(public.Size()) || first.Fetch(t.Context(), public.Tree()) != nil {
			t.Fatal("the size is known too soon, or cannot be fetched")
		}
		wait(2 * poll)
		relay.wantProvable(public.Size())

		w.Crash("auditor-0")
		wait(10 * time.Second)
		if relay.wantProvable(early); relay.size() < w.log.SizeAt(time.Now().Add(-2*poll)) || relay.Epoch() != epoch {
			t.Errorf("after a change of auditor the tip is at %d of %d: %+v", relay.size(), w.log.Size(), relay.Health())
		}
	})
}

func TestBranchOfALogWithoutURLSpreads(t *testing.T) {
	inWorld(t, "", simlog.Config{}, func(_ *testing.T, w *world) {
		other, witness, relay := w.start("auditor-0"), w.start("auditor-1"), w.start("relay-0")
		witness.Adopt(w.open(w.log.Sign(1000)))
		wait(time.Minute)
		witness.Learn(w.link(w.log.Branch, 1000, 5555))
		witness.Learn(w.link(w.log.Branch, 5555, 9000))
		wait(time.Minute)
		for _, n := range []*member{other, relay} {
			n.wantTip(9000)
			n.wantProvable(1000, 5555)
		}
	})
}

func TestRelayFollowsThroughARelay(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 1e6}, func(_ *testing.T, w *world) {
		w.start("auditor-0")
		w.start("relay-0")
		w.log.Grow(50000)
		wait(5 * poll)
		far := w.startBelow("relay-1", func() (_, _ []string) { return nil, []string{"relay-2", "relay-0"} })
		wait(time.Minute)
		w.log.Grow(700)
		wait(5 * poll)
		far.wantDense(1e6, w.log.Size())
	})
}

// impostor answers every Follow with the head of a branch, and its root alone or a link.
func (w *world) impostor(name string, branch *simlog.Branch, size int64) {
	w.Start(name, func(env host.Env) func(context.Context) {
		Follow.Handle(env.Mux, func(_ context.Context, _ string, r FollowRequest) (FollowReply, error) {
			b, tip := newBranch(shelf{store: kv.NewMemory()}, newResident()), w.open(branch.Sign(size))
			from := min(max(r.Positions[0].Tip.N, 0), size)
			b.start(tip, w.bridge(branch, from, size).patch())
			row := b.row(size, order{sizes: []int64{from}})
			return FollowReply{News: []News{{Tip: tip.Bytes(), Row: &row}}}, nil
		})
		return nil
	})
}

func TestRelayStartsAgainOnlyOnAnAuditorsWord(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 70000}, func(t *testing.T, w *world) {
		var cutOff atomic.Bool
		w.start("auditor-0")
		relay := w.startBelow("relay-0", func() (_, _ []string) {
			if cutOff.Load() {
				return nil, []string{"relay-1"}
			}
			return w.upstream()
		})
		wait(poll)
		epoch := relay.Epoch()
		w.impostor("relay-1", w.log.Fork("behind", 500), 90000)
		cutOff.Store(true)
		wait(5 * time.Minute)
		relay.wantTip(70000)

		// A fork that extends the tip cannot be told from the truth until an auditor is back.
		w.impostor("relay-1", w.log.Fork("ahead", 70000), simlog.MaxSize)
		wait(poll)
		if w.log.Grow(3000); relay.size() != simlog.MaxSize {
			t.Fatalf("the tip is at %d", relay.size())
		}
		cutOff.Store(false)
		wait(30 * time.Second)
		if relay.Epoch() != epoch || relay.Health().Err == "" {
			t.Errorf("the relay gave up early, or hides that it is stuck: %+v", relay.Health())
		}
		wait(time.Minute)
		relay.wantTip(73000)
		if relay.wantDense(70000, 73000); relay.Epoch() != epoch+1 {
			t.Errorf("%d new branches", relay.Epoch()-epoch)
		}
	})
}

func TestBadRepliesChangeNothing(t *testing.T) {
	for name, spoil := range map[string]func(*News){
		"wrong hash":    func(n *News) { n.Row.Pieces[5] ^= 1 },
		"short":         func(n *News) { n.Row.Pieces = n.Row.Pieces[:len(n.Row.Pieces)-1] },
		"shifted":       func(n *News) { n.Row.Lo-- },
		"negative":      func(n *News) { n.Row.Lo = -1 },
		"wrong tail":    func(n *News) { n.Row.Tail.Span.Lo-- },
		"huge subtrees": func(n *News) { n.Row.Pieces[0] = 62 },
		"forged tip":    func(n *News) { n.Tip = append([]byte(nil), n.Tip...); n.Tip[len(origin)+1]++ },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, logURL, simlog.Config{Size: 1000}, func(t *testing.T, w *world) {
				w.start("auditor-0")
				liar := w.start("relay-1")
				var lies atomic.Int64
				Follow.Handle(liar.env.Mux, func(ctx context.Context, from string, request FollowRequest) (FollowReply, error) {
					reply, err := liar.set.serveFollow(ctx, from, request)
					if len(reply.News) > 0 && reply.News[0].Row != nil && request.Positions[0].Tip.N > 0 {
						lies.Add(1)
						spoil(&reply.News[0])
					}
					return reply, err
				})
				relay := w.startBelow("relay-0", func() (_, _ []string) { return nil, []string{"relay-1"} })
				wait(poll)
				w.log.Grow(1000)
				wait(time.Minute)
				if relay.wantTip(1000); lies.Load() == 0 || lies.Load() > 61 {
					t.Errorf("%d lies in a minute", lies.Load())
				}
				if banned := relay.env.Bans.Banned("relay-1"); banned != (name == "forged tip") {
					t.Errorf("banned = %v", banned)
				}
			})
		})
	}
}

func TestBridges(t *testing.T) {
	for _, api := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		t.Run(fmt.Sprint(api), func(t *testing.T) {
			inWorld(t, logURL, simlog.Config{API: api, Size: 1e9, Rate: 50}, func(t *testing.T, w *world) {
				relay, home, other := w.start("relay-0"), w.start("auditor-1"), w.start("auditor-0")
				wait(time.Minute)
				for _, size := range []int64{4, 777, 1 << 20, 5e8 + 1, 1e9 - 3, 1e9 + 101} {
					if err := home.Fetch(t.Context(), w.log.Tree(size)); err != nil {
						t.Fatal(err)
					}
					b, ok := home.BridgeFrom(size)
					if !ok || b.Check() != nil || b.From != w.log.Tree(size) || b.To.N > w.log.SizeAt(time.Now().Add(-spreadPolls*poll)) {
						t.Fatalf("the bridge from %d: %v, to %d", size, ok, b.To.N)
					}
					to := relay.size()
					if proof, ok := relay.ProveVia(b, to); !ok || head.CheckConsistency(b.From, w.log.Tree(to), proof) != nil {
						t.Errorf("no proof from %d", size)
					}
					fork := w.bridge(w.log.Rewrite("fork", 0), size, b.To.N)
					if _, ok := relay.ProveVia(fork, to); ok {
						t.Errorf("a fork of size %d has a proof", size)
					}
					// The fork's bridge may open the path too, but only with the hashes that it shares.
					if other.Graft(fork); !other.Graft(b) {
						t.Errorf("grafting at %d", size)
					}
					other.wantProvable(size)
				}
			})
		})
	}
}

func TestMalformedBridgesProveNothing(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 1000}, func(t *testing.T, w *world) {
		auditor := w.start("auditor-0")
		for _, bad := range []Bridge{{}, {From: head.Tree{N: -1}}, {From: head.Tree{N: 3}, To: head.Tree{N: 1 << 62}}, {From: head.Tree{N: 5}, To: head.Tree{N: 9}}} {
			if _, ok := auditor.ProveVia(bad, 1000); ok || bad.From.N != 0 && auditor.Graft(bad) {
				t.Errorf("%+v was taken", bad)
			}
		}
	})
}

func FuzzRow(f *testing.F) {
	w := newWorld(f, "", simlog.Config{})
	tip := w.open(w.log.Sign(70001))
	fresh := func() *branch {
		b := newBranch(shelf{store: kv.NewMemory()}, newResident())
		b.start(tip, w.bridge(w.log.Branch, 333, 70001).patch())
		return b
	}
	seed := fresh().row(70001, order{sizes: []int64{333}})
	f.Add(seed.Lo, seed.Pieces, seed.Tail.Span.Lo, seed.Tail.Span.Hi)
	f.Fuzz(func(t *testing.T, lo int64, pieces []byte, tailLo, size int64) {
		b := fresh()
		p, ok := Row{Lo: lo, Pieces: pieces, Tail: tail{span{tailLo, size}, seed.Tail.Hash}}.patch(b)
		if !ok {
			return
		}
		b.graft(p)
		for _, size := range []int64{1, 256, 300, 333, 65536, 70000} {
			if root, ok := b.rootAt(size); ok && root != w.log.Root(size) {
				t.Fatalf("wrong root at %d", size)
			}
		}
	})
}
