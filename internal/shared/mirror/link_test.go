package mirror

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/rig/simlog"
)

// naive is RFC 6962, section 2.1, word for word.
type naive []head.Hash

func (d naive) k() int {
	k := 1
	for 2*k < len(d) {
		k *= 2
	}
	return k
}

func (d naive) root() head.Hash {
	if len(d) == 1 {
		return d[0]
	}
	return tlog.NodeHash(d[:d.k()].root(), d[d.k():].root())
}

func (d naive) subproof(m int, whole bool) head.Proof {
	switch k := d.k(); {
	case m == len(d) && whole:
		return nil
	case m == len(d):
		return head.Proof{d.root()}
	case m <= k:
		return append(d[:k].subproof(m, whole), d[k:].root())
	default:
		return append(d[k:].subproof(m-k, false), d[:k].root())
	}
}

// Two proofs, a to b and b to c, must give the one from a to c.
func TestProofsComposeAsInANaiveTree(t *testing.T) {
	const most = 18
	signer := headtest.NewSigner(origin)
	logs := headtest.Logs(signer)
	var leaves naive
	heads := make([]head.Head, most+1)
	for size := 1; size <= most; size++ {
		leaves = append(leaves, sha256.Sum256([]byte{byte(size)}))
		var err error
		if heads[size], err = logs.Open(signer.Sign(head.Tree{N: int64(size), Hash: leaves.root()})); err != nil {
			t.Fatal(err)
		}
	}
	link := func(from, to int) patch {
		return linkPatch(Link{heads[from].Tree(), heads[to], leaves[:to].subproof(from, true)})
	}
	for c := 3; c <= most; c++ {
		for b := 2; b < c; b++ {
			for a := 1; a < b; a++ {
				branch := newBranch(shelf{store: kv.NewMemory()}, newResident())
				branch.start(heads[b], link(a, b))
				if !branch.extend(heads[c], link(b, c)) {
					t.Fatalf("%d does not extend %d", c, b)
				}
				for _, pair := range [][2]int{{a, b}, {a, c}, {b, c}} {
					proof, ok := branch.prove(int64(pair[0]), int64(pair[1]))
					if !ok || !slices.Equal(proof, leaves[:pair[1]].subproof(pair[0], true)) || !branch.contains(heads[pair[0]].Tree()) {
						t.Fatalf("after %d, %d, %d: no right proof for %v", a, b, c, pair)
					}
				}
			}
		}
	}
}

// awkward picks a number in [1, limit], often at or beside a tile's boundary.
func awkward(r *rand.Rand, limit int64) int64 {
	n := 1 + r.Int64N(min(limit, 1<<r.IntN(34)))
	if r.IntN(2) == 0 {
		n = limit + 1 - n
	}
	if r.IntN(2) == 0 {
		n = n&^(1<<r.IntN(26)-1) + r.Int64N(3) - 1
	}
	return min(max(n, 1), limit)
}

// history applies random events to a mirror, and knows which sizes it owes.
type history struct {
	*member
	name   string
	r      *rand.Rand
	tiled  bool
	pinned []int64
}

func (h *history) step() {
	w, tip := h.w, h.size()
	switch h.r.IntN(8) {
	case 0, 1:
		next := max(tip+1, awkward(h.r, tip+3000))
		if h.tiled {
			w.log.Grow(next - tip)
			wait(time.Minute + followEvery)
		} else if next += h.r.Int64N(2) * awkward(h.r, 1e7); !h.Learn(w.link(w.log.Branch, tip, next)) {
			w.t.Fatalf("the link from the tip %d to %d was not learned", tip, next)
		}
		h.wantTip(next)
		h.pin(next)
	case 2, 3:
		to := append(h.pinned, tip)[h.r.IntN(len(h.pinned)+1)]
		from := awkward(h.r, to)
		knew := h.knows(from)
		if !h.Learn(w.link(w.log.Branch, from, to)) {
			w.t.Fatalf("the link from %d to %d was not learned", from, to)
		}
		h.pin(from)
		if wait(0); !knew && !h.announced(from) {
			w.t.Fatalf("OnGrow did not cover %d", from)
		}
	case 4:
		fork := w.log.Fork("fork", awkward(h.r, tip)-1)
		to := tip + h.r.Int64N(2)*awkward(h.r, 1e5)
		if h.Learn(w.link(fork, tip, to)) {
			w.t.Fatalf("a link of another branch, from %d to %d, was learned", tip, to)
		}
	case 5:
		if len(h.pinned) > 0 {
			h.Forget(h.pinned[0])
			h.pinned = h.pinned[1:]
		}
	case 6:
		wait(denseFor + 2*trimEvery)
	case 7:
		h.env.Store.WriteSync(new(kv.Batch))
		h.member = w.start(h.name)
		h.wantTip(tip)
	}
}

func (h *history) pin(size int64) {
	if h.Keep(size); !slices.Contains(h.pinned, size) {
		h.pinned = append(h.pinned, size)
	}
}

func (h *history) check() {
	h.wantProvable(h.pinned...)
	sizes := slices.Clone(h.pinned)
	for range 10 {
		if size := awkward(h.r, h.size()); h.knows(size) {
			h.wantProvable(size)
			sizes = append(sizes, size)
		}
	}
	for range min(len(sizes), 5) {
		a, b := sizes[h.r.IntN(len(sizes))], sizes[h.r.IntN(len(sizes))]
		if proof, ok := h.Prove(min(a, b), max(a, b)); !ok || !slices.Equal(proof, h.w.log.Proof(min(a, b), max(a, b))) {
			h.w.t.Fatalf("no right proof between the known sizes %d and %d", a, b)
		}
	}
}

func TestRandomHistories(t *testing.T) {
	seeds := uint64(6)
	if long() {
		seeds = 240
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 1))
			h := history{r: r, name: []string{"relay-0", "relay-0", "auditor-0"}[seed%3], tiled: seed%2 == 0}
			url, start := "", awkward(r, 1e9)
			if h.tiled {
				url = logURL
			}
			inWorld(t, url, simlog.Config{Size: start}, func(_ *testing.T, w *world) {
				w.pollEvery(time.Minute)
				if h.tiled && h.name != "auditor-0" {
					w.start("auditor-0")
				}
				h.member = w.start(h.name)
				h.Adopt(w.open(w.log.Head()))
				for range 50 {
					h.step()
					h.check()
				}
			})
		})
	}
}

func TestLearnRefusesWhatItCannotVerify(t *testing.T) {
	inWorld(t, "", simlog.Config{}, func(t *testing.T, w *world) {
		relay := w.start("relay-0")
		if !relay.Learn(w.link(w.log.Branch, 100, 1000)) || relay.Adopt(w.open(w.log.Sign(5000))) {
			t.Fatal("the first link must begin the branch, and nothing may replace it")
		}
		wrongProof := w.link(w.log.Branch, 1000, 2000)
		wrongProof.Proof[1][0] ^= 1
		for name, l := range map[string]Link{
			"empty":                      {},
			"wrong proof":                wrongProof,
			"passes over the tip":        w.link(w.log.Branch, 100, 2000),
			"fork from a shared prefix":  w.link(w.log.Fork("f", 500), 100, 2000),
			"fork of the same size":      w.link(w.log.Fork("f", 500), 100, 1000),
			"to a size that is not held": w.link(w.log.Branch, 7, 333),
		} {
			if relay.Learn(l) {
				t.Errorf("%s: learned", name)
			}
		}
		relay.wantTip(1000)
		if !relay.Learn(w.link(w.log.Branch, 1001, 2000)) {
			t.Error("a link that happens to show the tip's root was not used")
		}
		relay.wantTip(2000)
		relay.wantProvable(100, 1000, 1001)
	})
}

func TestAsk(t *testing.T) {
	for _, api := range []simlog.API{simlog.Tiles, simlog.SumDB, simlog.RFC6962} {
		for _, tip := range []int64{1 << 20, 1e9} {
			inWorld(t, logURL, simlog.Config{API: api, Size: tip}, func(t *testing.T, w *world) {
				auditor := w.start("auditor-0")
				for _, size := range []int64{0, 4, 256, 777, 1 << 19, tip - 1, tip} {
					link, err := auditor.Ask(t.Context(), w.open(w.log.Rewrite("old", 0).Sign(size)))
					if err != nil || link.Check() != nil || link.From != w.log.Tree(size) || !auditor.Learn(link) {
						t.Fatalf("%s: asking about %d under %d: %v", api, size, tip, err)
					}
					auditor.wantProvable(size)
				}

				rewritten := w.log.Rewrite("new", 5).Lead(70000)
				w.log.Show(rewritten)
				link, err := auditor.Ask(t.Context(), w.open(rewritten.Head()))
				if err != nil || link.Check() != nil || link.From != rewritten.Tree(tip) || link.To.Size() != tip+70000 {
					t.Fatalf("%s: asking about a rewritten history over %d: %v", api, tip, err)
				}
				if auditor.Learn(link) {
					t.Fatal("the mirror moved to a rewritten history")
				}
				w.log.Show(w.log.Branch)
				if _, err := auditor.Ask(t.Context(), w.open(w.log.Fork("hidden", 9).Sign(tip+5))); err == nil {
					t.Error("a head that the log does not serve got a link")
				}
			})
		}
	}
}
