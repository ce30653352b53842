package source

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
)

// strictLog is an RFC 6962 log that gives proofs only for sizes that it signed.
type strictLog struct {
	signer *simlog.Log
	hashes []head.Hash
	signed []int64  // the last is the latest
	calls  []string // besides get-sth and get-sth-consistency
}

func entry(i int64) []byte { return fmt.Append(nil, "entry ", i) }

func newStrictLog(signed []int64, calls ...string) *strictLog {
	l := &strictLog{signer: newLog(simlog.RFC6962, 0), signed: signed, calls: calls}
	for i := range slices.Max(signed) {
		l.hashes = append(l.hashes, must.Get(tlog.StoredHashes(i, entry(i), l))...)
	}
	return l
}

func (l *strictLog) ReadHashes(indexes []int64) (hashes []head.Hash, _ error) {
	for _, i := range indexes {
		hashes = append(hashes, l.hashes[i])
	}
	return hashes, nil
}

func (l *strictLog) tree(size int64) head.Tree {
	return head.Tree{N: size, Hash: must.Get(tlog.TreeHash(size, l))}
}

func (l *strictLog) serve(w http.ResponseWriter, r *http.Request) {
	number := func(name string) int64 { n, _ := strconv.ParseInt(r.URL.Query().Get(name), 10, 64); return n }
	isSigned := func(name string) bool { return slices.Contains(l.signed, number(name)) }
	pathOf := func(i int64) any { return must.Get(tlog.ProveRecord(number("tree_size"), i, l)) }
	var answer any
	switch call := strings.TrimPrefix(r.URL.Path, "/ct/v1/"); {
	case call == "get-sth":
		latest := l.tree(slices.Max(l.signed))
		answer = l.signer.STH(l.signer.SignRoot(latest.N, latest.Hash, l.signer.Config().Epoch))
	case call == "get-sth-consistency" && isSigned("first") && isSigned("second"):
		answer = map[string]any{"consistency": must.Get(tlog.ProveTree(number("second"), number("first"), l))}
	case !slices.Contains(l.calls, call):
	case call == "get-entries":
		answer = map[string]any{"entries": []any{map[string]any{"leaf_input": entry(number("start"))}}}
	case call == "get-entry-and-proof" && isSigned("tree_size"):
		answer = map[string]any{"leaf_input": entry(number("leaf_index")), "audit_path": pathOf(number("leaf_index"))}
	case call == "get-proof-by-hash" && isSigned("tree_size"):
		for i := range number("tree_size") {
			if tlog.RecordHash(entry(i)).String() == r.URL.Query().Get("hash") {
				answer = map[string]any{"leaf_index": i, "audit_path": pathOf(i)}
			}
		}
	}
	if answer == nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	_ = json.NewEncoder(w).Encode(answer)
}

// wantFork asks about a root that the log's tree does not have.
func (l *strictLog) wantFork(t *testing.T, s *Source, size, to int64) {
	t.Helper()
	from, proof, err := s.Link(t.Context(), head.Tree{N: size}, l.tree(to))
	if err != nil || from != l.tree(size) || !slices.Equal(proof, must.Get(tlog.ProveTree(to, size, l))) {
		t.Errorf("signed %v, calls %v: from %d to %d: %v, %v", l.signed, l.calls, size, to, from, err)
	}
}

func TestForkAtAPowerOfTwoInAStrictLog(t *testing.T) {
	for _, calls := range [][]string{{"get-entry-and-proof"}, {"get-entries", "get-proof-by-hash"}} {
		l := newStrictLog([]int64{1024, 1500}, calls...)
		s, _ := connect(t, l.signer, front(l.serve))
		l.wantFork(t, s, 1024, 1500)
	}
	// With no audit paths, any other signed size that the node has met will do.
	for _, other := range []int64{1, 512, 1000, 1100, 3000} {
		l := newStrictLog([]int64{other, 1024, 1500})
		s, logs := connect(t, l.signer, front(l.serve))
		must.Get(s.Latest(t.Context(), logs))
		if other < 1500 {
			if _, _, err := s.Link(t.Context(), l.tree(other), l.tree(1500)); err != nil {
				t.Fatal(err)
			}
		}
		l.wantFork(t, s, 1024, 1500)
	}
}

func TestALogThatDeniesASizeStillOwesAuditPaths(t *testing.T) {
	for to := int64(2); to <= 40; to++ {
		l := newStrictLog([]int64{to}, "get-entries", "get-proof-by-hash")
		s, _ := connect(t, l.signer, front(l.serve))
		for size := int64(1); size < to; size++ {
			l.wantFork(t, s, size, to)
		}
	}
}

func TestNoWayToTheRootIsNoLink(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newStrictLog([]int64{1024, 1500})
		s, _ := connect(t, l.signer, front(l.serve))
		if from, _, err := s.Link(t.Context(), head.Tree{N: 1024}, l.tree(1500)); err == nil || IsThrottled(err) {
			t.Errorf("got %v, %v", from, err)
		}
	})
}

func TestEachRekorShardIsALog(t *testing.T) {
	old := simlog.New(simlog.Config{Origin: "rekor.test - 1", API: simlog.Rekor, Size: 50})
	active := simlog.New(simlog.Config{Origin: "rekor.test - 2", KeyOf: old.Origin(), API: simlog.Rekor, Size: 9})
	server := front(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/api/v1/log":
			_ = json.NewEncoder(w).Encode(rekorShard{string(active.Head().Note), []rekorShard{{Checkpoint: string(old.Head().Note)}}})
		case r.URL.Query().Get("treeID") == "1":
			old.ServeHTTP(w, r)
		default:
			active.ServeHTTP(w, r)
		}
	})
	for _, shard := range []*simlog.Log{old, active} {
		s, logs := connect(t, shard, server)
		if h, err := s.Latest(t.Context(), logs); err != nil || h.Size() != shard.Size() {
			t.Fatalf("%s: %v, %v", shard.Origin(), h, err)
		}
		wantLink(t, s, shard, head.Tree{N: 4}, shard.Size())
	}
}
