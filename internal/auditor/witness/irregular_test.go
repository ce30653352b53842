package witness_test

import (
	"crypto/ed25519"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/rig/check/reference"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
)

func TestTheCosignatureOfAnIrregularHeadVerifiesOnTheLogsText(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 100})
		n := sim.New(t, 3, 1, sim.Log{Log: log, NoURL: true})
		n.BootAll()
		time.Sleep(30 * time.Second)
		note := log.Sign(100, "a\tb").Note
		_, body := addCheckpoint(n, 0, nil, note)
		line, _, _ := strings.Cut(body, "\n")
		text, _, _ := strings.Cut(string(note), "\n— ")
		if _, ok := (reference.Head{Text: text}).Cosigner(line, map[string]ed25519.PublicKey{"auditor-0": n.Directory().Auditors()[0].Key}); !ok {
			t.Errorf("%q is no cosignature of %q", line, text)
		}
		if !quorumOf(t, n, 1).Met(n.Open(note), append(note, body...)) {
			t.Error("the answer meets no quorum")
		}
	})
}
