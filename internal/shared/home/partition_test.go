package home

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/replica"
)

func (h *homes) cut(side ...string) {
	h.Net.Partition(func(from, to string) bool { return slices.Contains(side, from) != slices.Contains(side, to) })
}

func (h *homes) put(at string, size int64) (feed.Key, error) {
	signed := log.Head(head.Tree{N: size})
	err := h.keep(h.holders[at], signed)
	return entry.HeadKey(signed), err
}

func (h *homes) holding(key feed.Key) (names []string) {
	for name, k := range h.holders {
		if k.holds(key) {
			names = append(names, name)
		}
	}
	return names
}

// holds is Get, but also looks for a head that verifies in the segments of its shard.
func (k *Holder) holds(key feed.Key) bool {
	_, held := k.Get(key)
	at := recordKey(key)
	k.disk.Scan(at[:1], func(stored, value []byte) bool {
		s, _ := parseSegment(value)
		held = held || slices.ContainsFunc(s.records(), func(r replica.Record) bool {
			if !bytes.Equal(r.Key, at) {
				return false
			}
			_, _, err := k.layout().open(key, parse(r.Value).Checkpoint)
			return err == nil && isProven(r.Value)
		})
		return !held && stored[0] == at[0]
	})
	return held
}

func TestACutOffHomeDoesNotDenyAHead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 9)
		ring := Of(h.Directory(), SpotOf(log.Head(head.Tree{N: 1}).Log().ID(), 1), 9, anyone)
		h.cut(ring[0])
		key, err := h.put(ring[1], 1)
		if _, kept, complete := h.holders[ring[0]].FindOne(t.Context(), key); err != nil || complete && !kept {
			t.Errorf("denied; %v", err)
		}
	})
}

func TestWipedHomesThatAreCutOffDoNotDenyAHead(t *testing.T) {
	for _, how := range []string{"pair", "flap"} {
		bubble.Test(t, func(t *testing.T) {
			h := newDistantHomes(t, 3, 9, 40*time.Millisecond)
			ring := Of(h.Directory(), SpotOf(log.Head(head.Tree{N: 1}).Log().ID(), 1), 9, anyone)
			key, _ := h.put(ring[0], 1)
			time.Sleep(2 * mendPause)
			if h.lose(ring[0]); how == "pair" {
				h.lose(ring[1])
				h.cut(ring[0], ring[1])
				h.boot(ring[0])
				h.boot(ring[1])
			} else {
				h.boot(ring[0])
				time.Sleep(100 * time.Millisecond)
				h.cut(ring[0])
			}
			time.Sleep(3 * lostAfter)
			if _, kept, complete := h.holders[ring[0]].FindOne(t.Context(), key); complete && !kept {
				t.Errorf("%s: denied", how)
			}
		})
	}
}

func TestALostStandInsCopyIsReplaced(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 9)
		ring := Of(h.Directory(), SpotOf(log.Head(head.Tree{N: 1}).Log().ID(), 1), 9, anyone)
		if _, err := h.put(ring[0], 1); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * mendPause)
		key, _ := h.put(ring[5], 2)
		h.lose(ring[5])
		h.boot(ring[5])
		time.Sleep(30 * time.Minute)
		if at := h.holding(key); len(at) < Copies {
			t.Errorf("after 30 minutes only at %v", at)
		}
	})
}

// disturb splits the auditors, cuts some links one way, restarts one, or heals all.
func (h *homes) disturb(r *rand.Rand, all []string) {
	cut, side := map[[2]string]bool{}, map[string]bool{}
	for _, a := range all {
		side[a] = r.IntN(3) == 0
	}
	kind := r.IntN(4)
	for _, a := range all {
		for _, b := range all {
			cut[[2]string{a, b}] = kind == 0 && side[a] != side[b] || kind == 1 && a != b && r.IntN(3) == 0
		}
	}
	h.Net.Partition(func(from, to string) bool { return cut[[2]string{from, to}] })
	if kind == 2 {
		h.boot(all[r.IntN(len(all))])
	}
}

// Random cuts and restarts, with no wipe until all has been calm; then two wipes.
func TestCopiesOutliveCutsRestartsAndWipes(t *testing.T) {
	for seed := range uint64(8) {
		bubble.Test(t, func(t *testing.T) {
			n := []int{3, 4, 6, 12}[seed%4]
			h, r := newDistantHomes(t, 4, n, 40*time.Millisecond), rand.New(rand.NewPCG(seed, 1))
			all, size := namesOf(h.Directory().Auditors()), int64(1)
			for range 3 {
				for range 12 {
					h.disturb(r, all)
					for range 4 {
						size += 130
						if key, err := h.put(all[r.IntN(n)], size); err == nil {
							h.keys = append(h.keys, key)
						}
					}
					time.Sleep(time.Duration(r.ExpFloat64() * float64(8*time.Second)))
				}
				h.Net.Partition(nil)
				time.Sleep(45 * time.Second)
				h.expectAtHomes()
				first := r.IntN(n)
				for _, name := range []string{all[first], all[(first+1)%n]} {
					h.lose(name)
					h.boot(name)
				}
				time.Sleep(15 * time.Second)
				h.expectAtHomes()
			}
		})
	}
}

func TestAHeadOfTheOtherSideIsFoundRightAfterAPartition(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHomes(t, 3, 12)
		ring := Of(h.Directory(), SpotOf(log.Head(head.Tree{N: 1}).Log().ID(), 1), 12, anyone)
		home, far := h.holders[ring[0]], ring[7:10]
		h.cut(far...)
		h.probe(home, ring[1:])
		h.probe(h.holders[far[0]], ring)
		key, err := h.put(far[0], 1)
		if err != nil {
			t.Fatal(err)
		}
		h.Net.Partition(func(from, to string) bool { return slices.Contains(far, from) && !slices.Contains(far, to) })
		time.Sleep(2 * callLimit)
		if _, held := home.Get(key); held {
			t.Fatal("the copy is home already")
		}
		if _, kept, _ := home.FindOne(t.Context(), key); !kept {
			t.Error("it is not found")
		}
	})
}
