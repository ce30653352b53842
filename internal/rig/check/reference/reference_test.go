package reference_test

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keelstone.example/treepollen/internal/rig/check/reference"
	"keelstone.example/treepollen/internal/rig/simlog"
)

const realData = "../../../../../shared/realdata"

func readJSON(t *testing.T, name string, into any) {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(realData, name))
	if err != nil {
		t.Skipf("no real data: %v", err)
	}
	if err := json.Unmarshal(data, into); err != nil {
		t.Fatal(err)
	}
}

func logsOf(tb testing.TB, origin, key string) reference.Logs {
	tb.Helper()
	logs := reference.Logs{}
	if err := logs.Add(origin, key); err != nil {
		tb.Fatal(err)
	}
	return logs
}

func TestRealCheckpoints(t *testing.T) {
	var index []struct {
		File, Format, Origin, Key, SPKI string
		Size                            uint64
	}
	readJSON(t, "index.json", &index)
	for _, entry := range index {
		if entry.Format != "checkpoint" {
			continue
		}
		note, err := os.ReadFile(filepath.Join(realData, entry.File))
		if err != nil {
			t.Fatal(err)
		}
		for _, key := range []string{entry.Key, cmp.Or(entry.SPKI, entry.Key)} {
			logs := logsOf(t, entry.Origin, key)
			if head, err := logs.Open(note); err != nil || head.Size != entry.Size {
				t.Errorf("%s: %v", entry.File, err)
			}
		}
	}
}

func TestConsistencyVectors(t *testing.T) {
	var vectors []struct {
		Name         string
		Size1, Size2 uint64
		Root1, Root2 []byte
		Proof        []string
		WantErr      bool
	}
	readJSON(t, "consistency-vectors.json", &vectors)
	for _, v := range vectors {
		if v.Size1 == 0 || len(v.Root1) != 32 || len(v.Root2) != 32 {
			continue // libraries disagree about size 0, and a Tree has no room for other roots
		}
		from, to := reference.Tree{Size: v.Size1, Root: [32]byte(v.Root1)}, reference.Tree{Size: v.Size2, Root: [32]byte(v.Root2)}
		if reference.Consistent(from, to, v.Proof) == v.WantErr {
			t.Errorf("%s: want an error: %v", v.Name, v.WantErr)
		}
	}
}

func TestAllSmallProofs(t *testing.T) {
	log := simlog.New(simlog.Config{Origin: "log.test"})
	fork := log.Rewrite("fork", 0)
	tree := func(b *simlog.Branch, size int64) reference.Tree {
		return reference.Tree{Size: uint64(size), Root: b.Root(size)}
	}
	for n := int64(1); n < 40; n++ {
		for m := int64(1); m <= n; m++ {
			var proof []string
			for _, hash := range log.Proof(m, n) {
				proof = append(proof, base64.StdEncoding.EncodeToString(hash[:]))
			}
			from, to := tree(log.Branch, m), tree(log.Branch, n)
			if !reference.Consistent(from, to, proof) || reference.Consistent(tree(fork, m), to, proof) ||
				reference.Consistent(from, tree(fork, n), proof) || reference.Consistent(from, to, append(proof, log.Root(1).String())) {
				t.Fatalf("wrong answer for %d to %d", m, n)
			}
		}
	}
}

func TestIdentityAndReasons(t *testing.T) {
	for _, api := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		log := simlog.New(simlog.Config{Origin: "log.test", API: api, Size: 42})
		logs, base := logsOf(t, log.Origin(), log.Key()), log.Head()
		original, err := logs.Open(base.Note)
		if err != nil {
			t.Fatal(err)
		}
		for kind, same := range map[simlog.TagKind]bool{simlog.TagSignature: true, simlog.TagSignatureLine: true, simlog.TagTimestamp: false} {
			if tag, err := logs.Open(log.Tag(kind, base, 1).Note); err != nil || (tag.ID == original.ID) != same {
				t.Errorf("%s, %s tag: %v", api, kind, err)
			}
		}
		for edit, want := range map[string]error{
			"\n>\r\n": nil, "\n42\n>\n43\n": reference.ErrBadSignature, "\n42\n>\n042\n": reference.ErrMalformed, "— log>— other": reference.ErrUnknownKey,
		} {
			old, replacement, _ := strings.Cut(edit, ">")
			if _, err := logs.Open(bytes.ReplaceAll(base.Note, []byte(old), []byte(replacement))); !errors.Is(err, want) {
				t.Errorf("%s, %q: got %v, want %v", api, edit, err, want)
			}
		}
	}
}

// FuzzNothingUnsignedVerifies covers heads and evidence: the log signed one
// head, so nothing else opens and nothing proves a fork.
func FuzzNothingUnsignedVerifies(f *testing.F) {
	log := simlog.New(simlog.Config{Origin: "log.test", Size: 42})
	logs, head := logsOf(f, log.Origin(), log.Key()), log.Head()
	evidence, err := json.Marshal(reference.Evidence{
		Origin: log.Origin(), Heads: []string{string(head.Note), string(head.Note)}, Size: 41,
		Roots: []string{log.Root(41).String(), log.Root(40).String()}, Proofs: [][]string{{head.Root.String()}, {}},
	})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(head.Note)
	f.Add(evidence)
	f.Fuzz(func(t *testing.T, data []byte) {
		if got, err := logs.Open(data); err == nil && (got.Size != 42 || got.Root != head.Root) {
			t.Errorf("opened %q", data)
		}
		if _, err := logs.Verify(data); err == nil {
			t.Errorf("verified %q", data)
		}
	})
}
