package cli

import (
	"bytes"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/command/nodedir"
)

func TestVkeyVerifiesTheAuditorsCosignature(t *testing.T) {
	dir, key := t.TempDir(), nodedir.NewKey()
	config := nodedir.Config{Name: "acme", Keeper: nodedir.Public(key), Listen: ":1", PeerListen: ":2"}
	if err := nodedir.Write(dir, config, key, nil); err != nil {
		t.Fatal(err)
	}
	var out bytes.Buffer
	if Main([]string{"vkey", dir}, nil, &out, &out) != 0 {
		t.Fatal(out.String())
	}
	quorum, err := head.NewQuorum([]string{strings.TrimSpace(out.String())}, 1)
	if err != nil {
		t.Fatal(err)
	}
	h := headtest.NewSigner("example.com/log").Head(headtest.NewHistory(3).Tree(3))
	if name, ok := quorum.Verify(h, head.NewCosigner("acme", key).Cosign(h, time.Now())); !ok || name != "acme" {
		t.Errorf("%s does not verify the cosignature", out.String())
	}
}

func TestVkeyRefusesARelay(t *testing.T) {
	dir := scratchNetwork(t)
	expectRun(t, "", 0, "auditor-1+", "vkey", filepath.Join(dir, "auditor-1"))
	expectRun(t, "", 1, "only auditors cosign", "vkey", filepath.Join(dir, "relay-1"))
}
