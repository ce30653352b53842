package mirror

import (
	"bytes"
	"errors"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/rig/simlog"
)

func (n *member) wantBridge(size int64) {
	n.w.t.Helper()
	if b, ok := n.BridgeFrom(size); !ok || b.From != n.w.log.Tree(size) || b.To != n.w.log.Tree(b.To.N) || b.Check() != nil {
		n.w.t.Errorf("size %d has no sound bridge", size)
	}
}

func TestOldTilesAreAskedForOnceAndStayOutOfTheStore(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 1e9}, func(t *testing.T, w *world) {
		auditor := w.start("auditor-0")
		asked := len(w.hashRequests("auditor-0"))
		for size := int64(5<<24 + 1); size <= 5<<24+tileWidth; size++ {
			if err := auditor.Consult(t.Context(), w.log.Tree(size)); err != nil || auditor.knows(size) {
				t.Fatalf("size %d is in the branch, or failed: %v", size, err)
			}
			auditor.wantBridge(size)
		}
		if err := auditor.Fetch(t.Context(), w.log.Tree(5<<24+7)); err != nil {
			t.Fatal(err)
		}
		auditor.wantProvable(5<<24 + 7)
		if uris := w.hashRequests("auditor-0")[asked:]; len(uris) != 3 {
			t.Errorf("requests: %q", uris)
		}
	})
}

func TestTheSpoolForgetsItsOldestAndItsDamagedTiles(t *testing.T) {
	s := newSpool(nil, 3)
	slots := func(i byte) []byte { return bytes.Repeat([]byte{i}, tileWidth*hashSize) }
	for i := range byte(5) {
		s.put(head.LogID{}, place{level: 1}, slots(i))
	}
	damaged := s.get(tileName{at: place{level: 1}, root: slotsTile(slots(3)).hash(rootNode)})
	damaged[100]++
	_, _ = s.disk.file.WriteAt(damaged[:], 0)
	for i, want := range []bool{false, false, true, false, true} {
		got := s.get(tileName{at: place{level: 1}, root: slotsTile(slots(byte(i))).hash(rootNode)})
		if (got != nil) != want || want && !bytes.Equal(got.slots(), slots(byte(i))) {
			t.Errorf("tile %d is wrong, or is there: %t", i, got != nil)
		}
	}
}

func TestALowTileIsWrittenOnlyWhenItIsFetchedAgain(t *testing.T) {
	s, slots := newSpool(nil, spooledTiles), make([]byte, tileWidth*hashSize)
	first := tileName{root: slotsTile(slots).hash(rootNode)}
	for fetches := range int64(2) {
		s.put(head.LogID{}, first.at, slots)
		for i := range int64(passingTiles) {
			s.put(head.LogID{}, place{0, 1 + fetches*passingTiles + i}, slots)
		}
		if stays := s.get(first) != nil; stays != (fetches == 1) || s.disk.added != fetches {
			t.Errorf("after %d earlier fetches it stays: %t, and %d tiles were written", fetches, stays, s.disk.added)
		}
	}
}

type fullFile struct{ memoryFile }

func (*fullFile) WriteAt([]byte, int64) (int, error) { return 0, errors.New("no space left") }

func TestASpoolWithoutRoomOnTheDiskStillProvesHeads(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 1e9}, func(t *testing.T, w *world) {
		auditor := w.start("auditor-0")
		auditor.set.spool.disk.file = new(fullFile)
		if err := auditor.Consult(t.Context(), w.log.Tree(12345)); err != nil {
			t.Fatal(err)
		}
		auditor.wantBridge(12345)
	})
}

func TestABridgeFollowsTheTipWithoutAnotherRequest(t *testing.T) {
	for _, api := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		inWorld(t, logURL, simlog.Config{API: api, Size: 1<<20 - 3000}, func(t *testing.T, w *world) {
			auditor, sizes := w.start("auditor-0"), []int64{0, 1, 256, 12345, 1 << 19, w.log.Size() - 1, w.log.Size()}
			for _, size := range sizes {
				if err := auditor.Consult(t.Context(), w.log.Tree(size)); err != nil {
					t.Fatal(err)
				}
			}
			for range 4 * spreadPolls {
				w.log.Grow(300)
				wait(poll)
				for _, size := range sizes {
					auditor.wantBridge(size)
				}
			}
			if _, ok := auditor.Renew(w.bridge(w.log.Fork("fork", 5), 99_999, w.log.Size())); ok {
				t.Errorf("%s: a bridge of a fork was renewed", api)
			}
			if _, ok := auditor.BridgeFrom(99_999); ok {
				t.Errorf("%s: a bridge of a fork was kept", api)
			}
		})
	}
}
