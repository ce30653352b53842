package simlog_test

import (
	"bytes"
	"compress/flate"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/rig/simlog"
)

func get(t *testing.T, l *simlog.Log, requester, path string) (int, []byte) {
	t.Helper()
	response, err := (&http.Client{Transport: l.Transport(requester)}).Get("http://log.test/" + path)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	return response.StatusCode, body
}

func naiveRoot(b *simlog.Branch, from, to int64) simlog.Hash {
	if to-from == 1 {
		return b.Node(0, from)
	}
	half := int64(1)
	for half*2 < to-from {
		half *= 2
	}
	return tlog.NodeHash(naiveRoot(b, from, from+half), naiveRoot(b, from+half, to))
}

func TestRootsMatchTheLeaves(t *testing.T) {
	l := simlog.New(simlog.Config{Origin: "log.test"})
	for _, b := range []*simlog.Branch{l.Branch, l.Fork("fork", 255), l.Rewrite("rewrite", 1)} {
		for _, size := range []int64{1, 2, 255, 256, 257, 1000, 300_001} {
			if b.Root(size) != naiveRoot(b, 0, size) {
				t.Errorf("branch %q: wrong root at %d", b.Name(), size)
			}
			if conflicts := b.Root(size) != l.Root(size); conflicts != (size > b.Common()) {
				t.Errorf("branch %q: conflict at %d is %v", b.Name(), size, conflicts)
			}
		}
	}
}

func TestProcessesAgreeOnALargeLog(t *testing.T) {
	for _, api := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		config := simlog.Config{Origin: "log.test", API: api, Size: 1e9, Rate: 115, Epoch: time.Unix(1.8e9, 0)}
		a, b := simlog.New(config), simlog.New(config)
		then := config.Epoch.Add(-45*24*time.Hour + time.Millisecond)
		old := a.HeadAt(then)
		if old.Size != 1e9-45*86400*115 || !bytes.Equal(old.Note, b.HeadAt(then).Note) {
			t.Errorf("%s: got %s and %s", api, old.Note, b.HeadAt(then).Note)
		}
		if err := tlog.CheckTree(b.Proof(old.Size, 1e9), 1e9, a.Root(1e9), old.Size, old.Root); err != nil {
			t.Error(err)
		}
	}
}

func TestTilesAreRightAndDoNotCompress(t *testing.T) {
	for api, prefix := range map[simlog.API]string{simlog.Tiles: "tile/", simlog.SumDB: "tile/8/"} {
		l := simlog.New(simlog.Config{Origin: "log.test", API: api, Size: 16*256 + 5})
		var raw, packed bytes.Buffer
		for n := range int64(16) {
			_, tile := get(t, l, "", fmt.Sprintf("%s0/%03d", prefix, n))
			got, err := tlog.HashFromTile(tlog.Tile{H: 8, N: n, W: 256}, tile, tlog.StoredHashIndex(7, 2*n))
			if err != nil || got != l.Node(7, 2*n) {
				t.Fatalf("tile %d: %v", n, err)
			}
			raw.Write(tile)
		}
		w, _ := flate.NewWriter(&packed, flate.BestCompression)
		if _, err := w.Write(raw.Bytes()); err != nil || w.Close() != nil || packed.Len() < raw.Len() {
			t.Errorf("%d bytes compress to %d: %v", raw.Len(), packed.Len(), err)
		}
		for path, want := range map[string]int{"0/016.p/5": 200, "0/016.p/6": 404, "0/016": 404, "1/000.p/16": 200, "9/000": 404, "data/000": 404} {
			if code, _ := get(t, l, "", prefix+path); code != want {
				t.Errorf("%s: status %d, want %d", path, code, want)
			}
		}
	}
}

func TestTagsVerifyAndDiffer(t *testing.T) {
	l := simlog.New(simlog.Config{Origin: "log test - 1", Size: 100})
	verifier, err := note.NewVerifier(l.Key())
	if err != nil {
		t.Fatal(err)
	}
	base := l.Head()
	seen := map[string]bool{string(base.Note): true}
	for kind, sameText := range map[simlog.TagKind]bool{
		simlog.TagSize: false, simlog.TagBackdated: false, simlog.TagTimestamp: false,
		simlog.TagExtension: false, simlog.TagSignature: true, simlog.TagSignatureLine: true,
	} {
		for n := int64(1); n < 4; n++ {
			tag := l.Tag(kind, base, n)
			opened, err := note.Open(tag.Note, note.VerifierList(verifier))
			if err != nil || seen[string(tag.Note)] || bytes.HasPrefix(base.Note, []byte(opened.Text+"\n")) != sameText {
				t.Errorf("%s tag %d: %v\n%s", kind, n, err, tag.Note)
			}
			seen[string(tag.Note)] = true
		}
	}
}

func TestGrowthAndViews(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := simlog.New(simlog.Config{Origin: "log.test", Size: 100, Rate: 2, Interval: 10 * time.Second})
		time.Sleep(19 * time.Second)
		l.Append(7)
		if scheduled, byHand := l.Size(), l.Publish().Size; scheduled != 120 || byHand != 145 {
			t.Fatalf("sizes %d and %d", scheduled, byHand)
		}
		fork := l.Fork("victim", 110).Lead(-5)
		l.Show(fork, "relay-1")
		for _, c := range []struct {
			requester, path string
			want            simlog.Head
		}{{"relay-1", "checkpoint", fork.Sign(140)}, {"relay-2", "checkpoint", l.Head()}, {"relay-2", "view/victim/checkpoint", fork.Head()}} {
			if _, got := get(t, l, c.requester, c.path); !bytes.Equal(got, c.want.Note) {
				t.Errorf("%s at %s got\n%s", c.requester, c.path, got)
			}
		}
		if r := l.Requests(); len(r) != 3 || r[2].Requester != "relay-2" || r[2].URI != "/view/victim/checkpoint" {
			t.Errorf("requests: %v", r)
		}
	})
}

func TestEveryQuirkShowsAndEnds(t *testing.T) {
	for _, quirk := range append(simlog.HonestQuirks(), simlog.Dark, simlog.Withhold, simlog.FrozenTiles, simlog.CorruptTiles) {
		bubble.Test(t, func(t *testing.T) {
			config := simlog.Config{Origin: "log.test", Size: 200, Rate: 100}
			paths := []string{"checkpoint", "tile/0/000.p/200", "tile/0/001"}
			if quirk == simlog.CachedProof {
				config.API = simlog.RFC6962
				paths = []string{"ct/v1/get-sth-consistency?first=3&second=9", "ct/v1/get-sth-consistency?first=5&second=9"}
			}
			ideal, l := simlog.New(config), simlog.New(config)
			differs := func() (found bool) {
				for i := range 60 {
					_, want := get(t, ideal, "", paths[i%len(paths)])
					_, got := get(t, l, "", paths[i%len(paths)])
					found = found || !bytes.Equal(got, want)
				}
				return found
			}
			l.Set(quirk)
			time.Sleep(4 * time.Second)
			if !differs() {
				t.Errorf("%s changes nothing", quirk)
			}
			if l.Set(); differs() {
				t.Errorf("%s outlasts Set()", quirk)
			}
		})
	}
}

func TestGetSTH(t *testing.T) {
	l := simlog.New(simlog.Config{Origin: "ct.test", API: simlog.RFC6962, Size: 9})
	_, body := get(t, l, "", "ct/v1/get-sth")
	var sth simlog.STH
	root := l.Root(9)
	if err := json.Unmarshal(body, &sth); err != nil || sth.Size != 9 || !bytes.Equal(sth.Root, root[:]) || sth.Signature[0] != 4 {
		t.Errorf("%v: %s", err, body)
	}
}

func BenchmarkFirstHead(b *testing.B) {
	for b.Loop() {
		simlog.New(simlog.Config{Origin: "log.test", Size: 1e9}).Head()
	}
}

func BenchmarkSign(b *testing.B) {
	l := simlog.New(simlog.Config{Origin: "log.test", Size: 1e9})
	for size := l.Head().Size; b.Loop(); size += 115 {
		l.Sign(size)
	}
}
