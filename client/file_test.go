package client_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestAddFileKeepsOnlyHeadsEvenBesideABadPart(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	c := open(t, config(network{"relay": honestRelay()}.relays("relay"), path))
	foreign := headtest.NewSigner("unknown.example").Head(history.Tree(5))
	heads, err := c.AddFile(t.Context(), []byte(headtest.Files(foreign)["tlog-proof"]+headtest.Files(victim)["Sigstore bundle"]))
	if err == nil || !strings.Contains(err.Error(), "no known log") || len(heads) != 1 || len(c.Held()) != 1 {
		t.Errorf("got %v, %v, and holds %v", heads, err, c.Held())
	}
	if state := string(must.Get(os.ReadFile(path))); strings.Contains(state, headtest.Private) || !strings.Contains(state, victim.Root().String()) {
		t.Errorf("the state is %s", state)
	}
}
