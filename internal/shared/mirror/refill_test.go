package mirror

import (
	"context"
	"errors"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestThousandsOfCrumbsAreRefilledInOneGoAndWithinAMinute(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 1e9}, func(t *testing.T, w *world) {
		const links = 3000
		giver := w.start("auditor-0")
		for i := range int64(links) {
			giver.Learn(w.link(w.log.Branch, 12345+i*300_000, w.log.Size()))
		}
		late, began := w.start("auditor-1"), time.Now()
		if err := NewRefiller(late.set).From(t.Context(), "auditor-0", true); err != nil || time.Since(began) > time.Minute {
			t.Fatalf("after %v: %v", time.Since(began), err)
		}
		for i := range int64(links) {
			if size := 12345 + i*300_000; isHome(head.LogID{}, size) && !late.knows(size) {
				t.Fatalf("it lacks size %d", size)
			}
		}
	})
}

// fetchAll has an auditor fetch the hashes of some sizes, as it does for old heads.
func (n *member) fetchAll(sizes []int64) {
	n.w.t.Helper()
	for _, size := range sizes {
		if err := n.Fetch(context.Background(), n.w.log.Tree(size)); err != nil {
			n.w.t.Fatal(err)
		}
	}
}

// scattered returns sizes that each have their own tile of level 1: in turn within a tile of level 0, and at its end.
func scattered(count int64) (sizes []int64) {
	for i := range count {
		sizes = append(sizes, (1+i*1171)*tileWidth+(i+1)%2*57)
	}
	return sizes
}

func TestTheEndsOfTilesAreRefilledInSeconds(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 1e9}, func(t *testing.T, w *world) {
		sizes, giver := scattered(1000), w.start("auditor-0")
		wait(poll)
		giver.fetchAll(sizes)
		late, began := w.start("auditor-1"), time.Now()
		if err := NewRefiller(late.set).From(t.Context(), "auditor-0", true); err != nil || time.Since(began) > 10*time.Second {
			t.Fatalf("after %v: %v", time.Since(began), err)
		}
		late.wantEnds(giver, sizes)
	})
}

// wantEnds checks for the sizes of the node's ranges and no others, and for the giver's ends of tiles around them.
func (n *member) wantEnds(giver *member, sizes []int64) {
	n.w.t.Helper()
	for _, size := range sizes {
		if size%tileWidth != 0 && n.knows(size) != isHome(head.LogID{}, size) {
			n.w.t.Fatalf("knows(%d) = %v", size, n.knows(size))
		}
		around := edgeAt(1, size).entries()
		for end := around.Lo; end <= around.Hi; end += tileWidth {
			if giver.knows(end) && !n.knows(end) {
				n.w.t.Fatalf("it lacks size %d", end)
			}
		}
	}
}

func TestCrumbsInAGapAreRefilled(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 1000}, func(t *testing.T, w *world) {
		giver, late := w.start("auditor-0"), w.start("auditor-1")
		wait(poll)
		w.log.Grow(1e9)
		wait(4 * poll)
		sizes := scattered(100)
		giver.fetchAll(sizes)
		w.log.Set(simlog.Dark)
		if err := NewRefiller(late.set).From(t.Context(), "auditor-0", true); err != nil {
			t.Fatal(err)
		}
		late.wantEnds(giver, sizes[1:])
	})
}

func TestCrumbsFromBeforeALogHadTilesAreRefilled(t *testing.T) {
	for name, c := range map[string]struct {
		tilesFirst int64
		oldStore   bool
	}{
		"it had none at first": {}, "it had them at first": {tilesFirst: 600},
		"an earlier release saw the change": {oldStore: true}, "an earlier release saw both changes": {600, true},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, logURL, simlog.Config{Size: 1000}, func(t *testing.T, w *world) {
				giver, late := w.start("auditor-0"), w.start("auditor-1")
				setURL := func(url string) {
					next := w.Amend(func(spec *directory.Spec) { spec.Logs[0].URL = url })
					for _, n := range []*member{giver, late} {
						if err := n.env.Directory.Offer(next.Bytes()); err != nil {
							t.Fatal(err)
						}
					}
					wait(2 * poll)
				}
				wait(poll)
				w.log.Grow(c.tilesFirst)
				wait(2 * poll)
				setURL("")
				from := w.log.Size()
				w.log.Grow(1e9)
				for _, n := range []*member{giver, late} {
					n.Learn(w.link(w.log.Branch, from, w.log.Size()))
				}
				setURL(logURL)
				sizes := scattered(100)[1:]
				giver.fetchAll(sizes)
				w.log.Set(simlog.Dark)
				if c.oldStore {
					var b kv.Batch
					b.Delete(late.shelf.key(kindUntiled))
					b.Delete(late.shelf.key(kindLegacy))
					late.shelf.store.WriteSync(&b)
				}
				late = w.start("auditor-1")
				if err := NewRefiller(late.set).From(t.Context(), "auditor-0", true); err != nil {
					t.Fatal(err)
				}
				late.wantEnds(giver, sizes)
			})
		})
	}
}

func TestTheUpgradeOfALogThatAlwaysHadTilesAddsNothingToARefill(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 1000}, func(t *testing.T, w *world) {
		n := w.start("auditor-0")
		for range 5 {
			wait(2 * poll)
			w.log.Grow(777)
		}
		wait(2 * poll)
		var b kv.Batch
		b.Delete(n.shelf.key(kindLegacy))
		n.shelf.store.WriteSync(&b)
		n = w.start("auditor-0")
		if sparse := n.sparse(t.Context()); len(sparse) != 1 || sparse[0] != (span{0, 1000}) {
			t.Error(sparse)
		}
	})
}

func TestCrumbsThatHangOnlyInPartAreNotRefilled(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 1<<20 + 5000}, func(t *testing.T, w *world) {
		giver := w.start("auditor-0")
		wait(poll)
		var sizes []int64
		for size := int64(1<<20 - 2000); size < 1<<20+4000; size += tileWidth {
			sizes = append(sizes, size)
		}
		giver.fetchAll(sizes)
		w.log.Set(simlog.Dark)
		tip := w.log.Size()
		w.log.Grow(1 << 19)
		// The two trees have their first 2²⁰ entries in common, and nothing shows more.
		late, link := w.start("auditor-1"), w.link(w.log.Branch, 1<<20, w.log.Size())
		late.Adopt(link.To)
		late.Learn(link)
		if err := late.copyCrumbs(t.Context(), "auditor-0"); !errors.Is(err, errUnlinked) {
			t.Errorf("a partial copy gives %v", err)
		}
		late.Learn(w.link(w.log.Branch, tip, w.log.Size()))
		if err := NewRefiller(late.set).From(t.Context(), "auditor-0", true); err != nil {
			t.Fatal(err)
		}
		for _, size := range sizes {
			if isHome(head.LogID{}, size) && !late.knows(size) {
				t.Errorf("it lacks size %d", size)
			}
		}
	})
}
