package pledge

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
)

// holding is an auditor with five holders.
type holding struct {
	*hosttest.Cluster
	t       *testing.T
	auditor host.Env
	key     ed25519.PublicKey
	holders []string
	// sent counts the bytes of the requests that arrive.
	sent atomic.Int64
}

func newHolding(t *testing.T) *holding {
	h := &holding{Cluster: hosttest.New(t, 5, 1), t: t, key: hosttest.Node("auditor-0", "").Key}
	h.Net.Tap = func(_, _, _ string, request []byte) { h.sent.Add(int64(len(request))) }
	h.holders = h.Directory().PledgeHolders("auditor-0")
	for _, name := range h.holders {
		h.boot(name)
	}
	h.auditor = h.boot("auditor-0")
	return h
}

func (h *holding) boot(name string) host.Env {
	return h.Start(name, func(env host.Env) func(context.Context) {
		Hold(env)
		return nil
	})
}

// newLife has an empty disk, and has pledged what it recalls.
func (h *holding) newLife() (*Book, []Claim) {
	h.auditor.Store = kv.NewMemory()
	book := NewBook(h.auditor)
	h.t.Cleanup(book.Close)
	claims := must.Get(book.Recall(h.t.Context()))
	must.Do(book.Make(h.t.Context(), claims))
	return book, claims
}

func claimOn(log int, size int64) Claim {
	return Claim{Log: head.LogID{byte(log), byte(log >> 8), 1}, Tree: head.Tree{N: size}, Checkpoint: make([]byte, 200)}
}

func claimsOnAll(logs int) (claims []Claim) {
	for log := range logs {
		claims = append(claims, claimOn(log, 1))
	}
	return claims
}

func sizesOf(claims []Claim) map[head.LogID][]int64 {
	sizes := map[head.LogID][]int64{}
	for _, c := range claims {
		sizes[c.Log] = append(sizes[c.Log], c.Tree.N)
	}
	return sizes
}

func sameSizes(a, b map[head.LogID][]int64) bool { return maps.EqualFunc(a, b, slices.Equal) }

func TestAPledgeSendsOnlyWhatChanged(t *testing.T) {
	cost := func(logs int) (bytes int64) {
		bubble.Test(t, func(t *testing.T) {
			h := newHolding(t)
			book, _ := h.newLife()
			must.Do(book.Make(t.Context(), claimsOnAll(logs)))
			time.Sleep(time.Second)
			h.sent.Store(0)
			for size := int64(2); size <= 21; size++ {
				switch size {
				case 5:
					h.Crash(h.holders[0])
				case 10: // It catches up with the next pledge.
					h.boot(h.holders[0])
				}
				must.Do(book.Make(t.Context(), []Claim{claimOn(3, size), claimOn(4, 1)}))
				time.Sleep(time.Second)
			}
			bytes = h.sent.Load()
			for _, name := range h.holders {
				if p := genuine(h.key, load(h.Disk(name), h.key)); len(p.Claims) != logs || Largest(claimOn(3, 0).Log, p.Claims).Tree.N != 21 {
					t.Errorf("%s lacks the last pledge", name)
				}
			}
		})
		return bytes
	}
	if few, many := cost(10), cost(1000); many > few*11/10 {
		t.Errorf("20 pledges took %d bytes with 10 logs, and %d with 1,000", few, many)
	}
}

func TestHoldersHaveWholePledgesWhateverTheyMiss(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				h, random := newHolding(t), rand.New(rand.NewPCG(seed, 0))
				book, _ := h.newLife()
				now := map[head.LogID][]int64{}
				pledged, backups := map[Mark]map[head.LogID][]int64{{}: {}, book.last.Mark: {}}, map[string]*kv.Memory{}
				for size := int64(1); size <= 100; size++ {
					name := h.holders[random.IntN(len(h.holders))]
					time.Sleep(time.Duration(random.IntN(2)) * time.Second)
					switch random.IntN(8) {
					case 0:
						backups[name] = h.Disk(name).CrashImage()
					case 1:
						if backups[name] == nil {
							backups[name] = kv.NewMemory()
						}
						h.SetDisk(name, backups[name].CrashImage())
						h.boot(name)
					case 2, 3:
						h.Net.Partition(func(_, to string) bool { return to == name })
					case 4:
						h.Net.Partition(nil)
						var recalled []Claim
						if book, recalled = h.newLife(); !sameSizes(sizesOf(recalled), now) {
							t.Fatalf("a new life recalls %v, want %v", sizesOf(recalled), now)
						}
						pledged[book.last.Mark] = maps.Clone(now)
					}
					changes := []Claim{claimOn(random.IntN(12), size), claimOn(random.IntN(12), size+1)}
					maps.Copy(now, sizesOf(changes))
					if err := book.Make(t.Context(), changes); err != nil {
						t.Fatalf("with one holder cut off: %v", err)
					}
					pledged[book.last.Mark] = maps.Clone(now)
					h.wantSynced(book.last.Mark, pledged)
				}
			})
		})
	}
}

// wantSynced checks that every disk has a whole pledge, and a quorum the last.
func (h *holding) wantSynced(last Mark, pledged map[Mark]map[head.LogID][]int64) {
	synced := 0
	for _, name := range h.holders {
		stored := load(h.Disk(name).CrashImage(), h.key)
		if genuine(h.key, stored).Mark != stored.Mark || !sameSizes(sizesOf(stored.Claims), pledged[stored.Mark]) {
			h.t.Fatalf("%s has %+v, which was never pledged", name, stored)
		}
		if stored.Mark == last {
			synced++
		}
	}
	if synced < quorumOf(h.holders) || genuine(h.key, load(h.auditor.Store, h.key)).Mark != last {
		h.t.Fatalf("%d holders have synced the pledge, or its auditor has not", synced)
	}
}

func TestAPledgeNeverGrowsTooLargeToRecall(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHolding(t)
		book, _ := h.newLife()
		pledged := 0
		for log := range 6 {
			claim := claimOn(log, 1)
			claim.Checkpoint = make([]byte, peer.MaxMessage/5)
			if book.Make(t.Context(), []Claim{claim}) == nil {
				pledged++
			}
		}
		if _, recalled := h.newLife(); len(recalled) != pledged || pledged != 4 {
			t.Errorf("it recalls %d of %d claims", len(recalled), pledged)
		}
	})
}

func TestAHolderCannotChangeAPledgesClaims(t *testing.T) {
	var d draft
	private, public := hosttest.Key("auditor-0"), hosttest.Node("auditor-0", "").Key
	must.Get(d.sign(private, Pledge{Mark: Mark{1, 1}, Claims: append(claimsOnAll(3), claimOn(1, 5))}))
	stale := d.since(0).Pledge
	amendment := must.Get(d.sign(private, Pledge{Mark: Mark{1, 2}, Claims: []Claim{claimOn(2, 9)}}))
	whole := d.since(0).Pledge
	if genuine(public, whole).Mark != whole.Mark {
		t.Fatal("the pledge does not verify")
	}
	for name, claims := range map[string][]Claim{
		"the earlier ones": stale.Claims, "the changed one": amendment.Pledge.Claims, "none": nil,
		"one of a log's two": slices.Delete(slices.Clone(whole.Claims), 2, 3), "one more": append(slices.Clone(whole.Claims), claimOn(7, 1)),
	} {
		lie := whole
		if lie.Claims = claims; genuine(public, lie).Mark.Number > 0 {
			t.Errorf("it verifies with %s", name)
		}
	}
}

func TestAHolderThatIsAlwaysBehindGetsFewWholePledges(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHolding(t)
		liar := h.boot(h.holders[0])
		var wholes atomic.Int64
		Amend.Handle(liar.Mux, func(context.Context, string, Amendment) (Held, error) { return Held{}, nil })
		Put.Handle(liar.Mux, func(context.Context, string, Pledge) (uint64, error) {
			wholes.Add(1)
			return 0, nil
		})
		book, _ := h.newLife()
		rounds := int64(0)
		for began := time.Now(); time.Since(began) < time.Second; rounds++ {
			must.Do(book.Make(t.Context(), []Claim{claimOn(0, rounds)}))
			time.Sleep(time.Millisecond)
		}
		if time.Sleep(callLimit); wholes.Load() > 13 || rounds < 30 {
			t.Errorf("it got %d whole pledges in the %d rounds of a second", wholes.Load(), rounds)
		}
	})
}

func TestAPledgeThatIsSignedWholeStillBindsAndIsReplaced(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHolding(t)
		// These are the fields of format 5, in their order.
		old := struct {
			Mark         Mark
			Earlier      []Mark
			Serial       uint64
			DirectoryKey []byte
			Holders      []string
			Claims       []Claim
			Signature    []byte
		}{Mark: Mark{1, 7}, Serial: 1, Holders: h.holders, Claims: []Claim{claimOn(2, 20), claimOn(1, 10)}}
		old.Signature = ed25519.Sign(h.auditor.Key, append([]byte("treepollen pledge 2\n"), peer.Encode(old)...))
		var b kv.Batch
		b.Set(kv.Key(kv.SpaceWitness, h.key), peer.Encode(old))
		for _, name := range h.holders {
			h.Disk(name).WriteSync(&b)
		}
		for range 2 {
			if known := knownAuditors(h.Disk(h.holders[0]), claimOn(2, 0).Log); !slices.Equal(known, []knownAuditor{{auditorKey(h.key), true}}) {
				t.Errorf("a survey finds %v", known)
			}
			if _, recalled := h.newLife(); !sameSizes(sizesOf(recalled), sizesOf(old.Claims)) {
				t.Errorf("recalled %v", sizesOf(recalled))
			}
			time.Sleep(time.Second)
		}
	})
}

// A machine that is resumed from a snapshot of its memory goes on in the same life.
func TestAProcessThatGoesBackInTimeRecallsItsLaterPledges(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHolding(t)
		book, _ := h.newLife()
		last, signed := book.last, book.draft.signed
		for size := range int64(5) {
			must.Do(book.Make(t.Context(), []Claim{claimOn(1, 1+size)}))
		}
		time.Sleep(time.Second)
		synctest.Wait()
		book.last, book.draft.signed, book.draft.logs, book.draft.size = last, signed, nil, 0
		book.env.Store = kv.NewMemory()
		if book.Make(t.Context(), []Claim{claimOn(1, 2)}) == nil {
			t.Fatal("it pledges size 2 after size 5")
		}
		time.Sleep(time.Second)
		claims := must.Get(book.Recall(t.Context()))
		if size := Largest(claimOn(1, 0).Log, claims).Tree.N; size != 5 {
			t.Fatalf("it recalls size %d", size)
		}
		must.Do(book.Make(t.Context(), append(claims, claimOn(2, 1))))
		time.Sleep(time.Second)
		if _, recalled := h.newLife(); len(recalled) != 2 {
			t.Errorf("the next life recalls %v", sizesOf(recalled))
		}
	})
}
