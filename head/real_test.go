package head_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestRealHeads(t *testing.T) {
	logs := headtest.RealLogs(t)
	var all []byte
	entries := headtest.RealList[headtest.RealHead](t, "index.json")
	for _, want := range entries {
		h := headtest.OpenReal(t, logs, want.File)
		if h.Origin() != want.Origin || h.Size() != want.Size || h.Root() != want.Root {
			t.Errorf("%s: got %v", want.File, h)
		}
		if again := must.Get(logs.Open(h.Bytes())); again.ID() != h.ID() || !bytes.Equal(again.Bytes(), h.Bytes()) {
			t.Errorf("%s: the canonical form is not stable", want.File)
		}
		if sth, ok := h.STH(); ok && must.Get(logs.OpenSTH(sth)).ID() != h.ID() {
			t.Errorf("%s: another head in JSON", want.File)
		}
		if when, ok := h.Timestamp(); ok && (when.Year() < 2013 || when.Year() > 2027) {
			t.Errorf("%s: signed at %v", want.File, when)
		}
		raw := headtest.RealFile(t, want.File)
		if want.SPKI != "" {
			bySPKI := must.Get(head.NewLogs([]head.LogConfig{{Origin: want.Origin, Key: want.SPKI}}))
			if must.Get(bySPKI.OpenAny(raw)).ID() != h.ID() {
				t.Errorf("%s: another head under the key in DER form", want.File)
			}
		}
		if head.IsSTH(raw) {
			raw = h.Bytes()
		}
		all = append(all, raw...)
	}
	if got := len(slices.Collect(head.Split(all))); got != len(entries) {
		t.Errorf("all %d heads in a row were split into %d", len(entries), got)
	}
}

func TestRealCosignatures(t *testing.T) {
	logs, checked := headtest.RealLogs(t), 0
	for _, entry := range headtest.RealList[headtest.RealHead](t, "index.json") {
		for _, vkey := range entry.OtherKeys {
			q, err := head.NewQuorum([]string{vkey}, 1)
			if err != nil {
				continue // an older or post-quantum kind of witness
			}
			checked++
			if !q.Met(headtest.OpenReal(t, logs, entry.File), headtest.RealFile(t, entry.File)) {
				t.Errorf("%s: the cosignature of %s does not verify", entry.File, strings.Split(vkey, "+")[0])
			}
		}
	}
	if t.Logf("%d cosignatures", checked); checked == 0 {
		t.Error("none was checked")
	}
}
