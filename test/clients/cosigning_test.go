package clients

import (
	"encoding/base64"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestBothClientsReadALogThatSignsAsACosigner(t *testing.T) {
	const name = "oid/1.3.6.1.4.1.32473.2"
	log, at := headtest.NewCosigningLog(name+".0.42", name), time.Unix(1_700_000_000, 0)
	configs := []head.LogConfig{{Origin: log.Origin, Keys: []string{log.MLDSAKey, log.Ed25519Key}}, {Origin: name + ".0.43", Key: log.MLDSAKey}}
	text, classic, lattice := log.Sign(history.Tree(5), at)
	extended, extendedClassic, _ := log.Sign(history.Tree(5), at, "mark")
	canonical := map[string]string{
		text + classic: text + classic, text + lattice: text + lattice, text + lattice + classic: text + classic + lattice,
		extended + extendedClassic: extended + extendedClassic, extended + classic: "",
		extended + lattice: text + lattice, extended + extendedClassic + lattice: extended + extendedClassic + lattice,
		strings.Replace(extended, "mark", "\x01", 1) + lattice: text + lattice,
		strings.Replace(text, "\n5\n", "\n005\n", 1) + lattice: text + lattice,
		strings.Replace(text, "\n5\n", "\n6\n", 1) + lattice:   "",
		strings.Replace(text, ".0.42", ".0.43", 1) + lattice:   "",
	}
	signature := must.Get(base64.StdEncoding.DecodeString(strings.Fields(lattice)[2]))
	refuse := func(signature []byte) {
		canonical[text+"— "+name+" "+base64.StdEncoding.EncodeToString(signature)+"\n"] = ""
	}
	refuse(signature[:9])
	refuse(append(slices.Clone(signature), 0))
	const keyID, hints = 4, 84
	for i := keyID; i < len(signature); i++ {
		if i%97 == 11 || i >= len(signature)-hints {
			refuse(slices.Concat(signature[:i], []byte{signature[i] ^ 1}, signature[i+1:]))
		}
	}
	for size := range int64(20) {
		text, _, line := log.Sign(history.Tree(size), at)
		canonical[text+line] = text + line
	}
	logs, cases := must.Get(head.NewLogs(configs)), slices.Sorted(maps.Keys(canonical))
	for _, note := range cases {
		h, err := logs.OpenHeld([]byte(note))
		if signed, _ := h.Timestamp(); string(h.Bytes()) != canonical[note] || err == nil && !signed.Equal(at) {
			t.Errorf("of %.200q, Go gives %.200q at %v, %v", note, h.Bytes(), signed, err)
		}
	}
	inEachEngine(t, func(t *testing.T, js engine) {
		for i, got := range call[[]string](t, js, "heldHeads", map[string]any{"logs": configs, "cases": cases}) {
			if got != canonical[cases[i]] {
				t.Errorf("of %.200q, JavaScript gives %.200q", cases[i], got)
			}
		}
	})
}
