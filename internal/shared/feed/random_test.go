package feed

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/heartbeat"
)

// The ways in which a test's relay lies.
const (
	falseVectors = iota
	endlessPages
	stalls
	forgedBlocks
	forgedEvidence
	lies
)

func (n *testNet) startLiar(name string, lie int) {
	n.Start(name, func(env host.Env) func(context.Context) {
		stream := Stream{Signer: SignerOf(hosttest.Node(auditor(0), "").Key), Life: math.MaxUint64}
		all, best := Vector{stream: {{0, math.MaxUint64}}}, Standing{Ready: true, Current: true}
		block := peer.Encode(Block{Stream: stream, Serial: 1, Entries: peer.Encode([]Entry{makeEntry(kindHead, "unsigned")})})
		records := []Entry{makeEntry(kindHead, "unsigned")}
		if lie == forgedEvidence {
			records = []Entry{{Key: Key{kindEvidence}, Body: []byte("forged")}}
		}
		Ping.Handle(env.Mux, func(context.Context, string, bool) (Standing, error) { return best, nil })
		Give.Handle(env.Mux, func(context.Context, string, Gift) (struct{}, error) { return struct{}{}, nil })
		Fetch.Handle(env.Mux, func(context.Context, string, []Key) (Fetched, error) { return Fetched{Entries: records, Done: 1}, nil })
		ListKeys.Handle(env.Mux, func(ctx context.Context, _ string, r KeyRange) (KeyPage, error) {
			page := KeyPage{Keys: []Key{records[0].Key}}
			if lie == endlessPages {
				clock.Sleep(ctx, 100*time.Millisecond)
				page.Next = append(bytes.Clone(r.From), 1)
			}
			return page, nil
		})
		Pull.Handle(env.Mux, func(ctx context.Context, _ string, _ Want) (Page, error) {
			page := Page{Serial: 1, Gone: all, Standing: best, Overdue: true, Evidence: Digest{1}, Route: []string{name}}
			switch lie {
			case endlessPages:
				page.More, page.Have = true, all
			case stalls:
				clock.Sleep(ctx, 9*time.Second)
			case forgedBlocks:
				page.Blocks = [][]byte{block}
			}
			return page, nil
		})
		return func(ctx context.Context) {
			for _, victim := range without(n.all(), name) {
				if clock.Sleep(ctx, time.Second) {
					_, _ = Give.Call(ctx, env.Net, victim, Gift{Evidence: records})
					_, _ = Pull.Call(ctx, env.Net, victim, Want{Have: Vector{stream: {{9, 3}, {0, 1}}}, Turn: 1})
				}
			}
		}
	})
}

func TestLiarsGainNothingAndForgersAreNamed(t *testing.T) {
	for lie := range lies {
		t.Run(fmt.Sprint(lie), func(t *testing.T) {
			simulate(t, 4, 1, func(n *testNet) {
				honest := without(n.all(), relay(3))
				n.startLiar(relay(3), lie)
				n.start(honest...)
				n.awaitReady(5*time.Second, honest...)
				n.connect([][]string{n.relays, {auditor(0), relay(0)}})
				key := n.publish(auditor(0), kindHead, "through a relay")
				n.awaitKey(key, 30*time.Second, honest...)
				time.Sleep(time.Minute)
				var want []string
				if lie >= forgedBlocks {
					want = []string{relay(3)}
				}
				if f := n.feed(relay(1)); !slices.Equal(f.env.Bans.Forgers(), want) || f.countKind(kindHead) != 1 || len(f.shelf.vector(Main, anySigner)) != 1 {
					t.Errorf("forgers %v, %d heads, vector %v", f.env.Bans.Forgers(), f.countKind(kindHead), f.shelf.vector(Main, anySigner))
				}
			})
		})
	}
}

// The faults are seeded. Whatever was on some auditor's disk after them must reach all its readers,
// and an auditor that says it has caught up must have a fork that reached every node before them.
func TestRandomFaultsLoseNothing(t *testing.T) {
	seeds := uint64(4)
	if long {
		seeds = 200
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			simulate(t, 10, 3+random.IntN(3), func(n *testNet) { runFaults(n, random) })
		})
	}
}

func (n *testNet) cutAtRandom(random *rand.Rand) {
	cut, share := map[[2]string]bool{}, random.Float64()
	for _, from := range n.all() {
		for _, to := range n.all() {
			cut[[2]string{from, to}] = random.Float64() < share
		}
	}
	n.Net.Partition(func(from, to string) bool { return cut[[2]string{from, to}] })
}

func runFaults(n *testNet, random *rand.Rand) {
	liar := relay(9)
	honest, down := without(n.all(), liar), map[string]bool{}
	n.startLiar(liar, random.IntN(lies))
	n.start(honest...)
	n.awaitReady(5*time.Second, honest...)
	founding := n.publish(auditor(0), kindEvidence, "before any fault")
	n.awaitKey(founding, time.Second, honest...)
	var keys []Key
	backups, losses := map[string]*kv.Memory{}, 0
	for step := range 60 {
		switch name := honest[random.IntN(len(honest))]; random.IntN(9) {
		case 0:
			n.Crash(name)
			down[name] = true
		case 1:
			n.start(name)
			down[name] = false
		case 2:
			backups[name] = n.Disk(name).CrashImage()
		case 3:
			if losses++; losses <= 2 {
				if backups[name] == nil {
					backups[name] = kv.NewMemory()
				}
				n.SetDisk(name, backups[name].CrashImage())
				n.start(name)
				down[name] = false
			}
		case 4:
			n.cutAtRandom(random)
		default:
			if author := n.auditors[random.IntN(len(n.auditors))]; !down[author] {
				keys = append(keys, n.publish(author, []byte{kindEvidence, kindHead, kindUnresolved}[random.IntN(3)], fmt.Sprint(step)))
			}
		}
		time.Sleep(time.Duration(random.ExpFloat64() * float64(3*time.Second)))
		for _, name := range n.auditors {
			if f := n.feed(name); !down[name] && f.HasVitals() && !f.lists(founding) {
				n.t.Fatalf("%s says ready without a fork that every node had", name)
			}
		}
	}
	n.Net.Partition(nil)
	for _, name := range honest {
		if down[name] {
			n.start(name)
		}
	}
	n.awaitReady(30*time.Second, honest...)
	for _, key := range keys {
		if !slices.ContainsFunc(n.auditors, func(name string) bool { return n.feed(name).lists(key) }) {
			continue // Its only disks were lost.
		}
		readers := honest
		if key[0] == kindUnresolved {
			readers = n.auditors
		}
		n.awaitKey(key, 30*time.Second, readers...)
	}
	for _, name := range honest {
		if wronged := without(n.feed(name).env.Bans.Forgers(), liar); len(wronged) > 0 {
			n.t.Errorf("%s blames %v", name, wronged)
		}
	}
}

func FuzzSpans(f *testing.F) {
	f.Add([]byte{1, 2, 9, 4, 3, 200, 2}, []byte{2, 3, 4, 8})
	f.Fuzz(func(t *testing.T, a, b []byte) {
		a, b = first(a, maxSpans), first(b, maxSpans)
		set := func(numbers []byte) (s Spans) {
			for _, number := range numbers {
				s = s.plus(Span{uint64(number), uint64(number) + 1})
			}
			return s
		}
		rest, err := peer.Decode[Spans](peer.Encode(set(a).minus(set(b))))
		for number := range uint64(256) {
			if err != nil || rest.has(number) != (slices.Contains(a, byte(number)) && !slices.Contains(b, byte(number))) {
				t.Fatalf("%v less %v gives %v, %v", a, b, rest, err)
			}
		}
	})
}

func FuzzPeerMessages(f *testing.F) {
	methods := []string{string(Pull), string(Give), string(ListKeys), string(Fetch), string(Holds), string(heartbeat.Beat), string(Wake)}
	f.Add(byte(0), peer.Encode(Want{Have: Vector{{}: {{7, 2}}}, Turn: 1, Trade: true}))
	f.Add(byte(1), peer.Encode(Gift{Blocks: [][]byte{peer.Encode(Block{})}, Evidence: []Entry{{Key: Key{kindEvidence}}}}))
	f.Add(byte(2), peer.Encode(KeyRange{From: []byte{9}, To: []byte{1}}))
	f.Add(byte(3), peer.Encode([]Key{{}}))
	f.Add(byte(5), peer.Encode(lanes))
	f.Fuzz(func(t *testing.T, method byte, request []byte) {
		simulate(t, 3, 1, func(n *testNet) {
			n.start(auditor(0))
			n.publish(auditor(0), kindHead, "genuine")
			node := n.feed(auditor(0))
			_, _ = node.env.Mux.ServePeer(context.Background(), relay(0), methods[int(method)%len(methods)], request)
			if node.End() != 1 || len(node.shelf.vector(Main, anySigner)) != 1 {
				t.Error("a relay's message changed the store")
			}
		})
	})
}
