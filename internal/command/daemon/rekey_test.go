package daemon

import (
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestANodeSwitchesToItsNewKeyAndStillReachesAPeerThatMissedTheEdition(t *testing.T) {
	t.Parallel()
	relay, auditor := newNetwork(t)
	auditor.start()
	rekey := func() directory.Node { return must.Get(must.Get(nodedir.Load(auditor.Dir)).Rekey(slog.Default())) }
	entry := rekey()
	if again := rekey(); !again.Key.Equal(entry.Key) || !again.OldKey.Equal(entry.OldKey) {
		t.Fatal("a second run has made another key")
	}
	must.Do(os.WriteFile(auditor.path(nodedir.DirectoryFile), editionWith(auditor, entry), 0o644))
	auditor.awaitLog("role=auditor directory=2")
	relay.start()
	relay.awaitLog("took a newer directory")
}

func editionWith(auditor testNode, entry directory.Node) []byte {
	keeper := nodedir.Keeper{Dir: filepath.Dir(auditor.Dir)}
	path, folder := filepath.Join(keeper.Dir, nodedir.SourceFile), must.Get(nodedir.Load(auditor.Dir))
	relays, _, _ := strings.Cut(string(must.Get(os.ReadFile(path))), "[[node]]\nname = 'auditor-1'")
	must.Do(os.WriteFile(path, append([]byte(relays), must.Get(entry.SignedSource(folder.Key, folder.OldKey))...), 0o644))
	second, _, err := keeper.Sign(false)
	must.Do(err)
	return second.Bytes()
}

func TestANodeThatCannotSwitchToItsNewKeySaysSo(t *testing.T) {
	t.Parallel()
	_, auditor := newNetwork(t)
	auditor.start()
	entry := must.Get(must.Get(nodedir.Load(auditor.Dir)).Rekey(slog.Default()))
	second := editionWith(auditor, entry)
	must.Do(os.Remove(auditor.path(nodedir.KeyFile)))
	must.Do(os.WriteFile(auditor.path(nodedir.DirectoryFile), second, 0o644))
	auditor.awaitLog("cannot switch")
	if _, status := get(entry.URL+"/v1/status", nil); !strings.Contains(status, "cannot switch") || !strings.Contains(status, `"on_old_key":true`) {
		t.Errorf("the status is %s", status)
	}
	if code, text := get(entry.URL+"/readyz", nil); code != http.StatusServiceUnavailable || !strings.Contains(text, "cannot switch") {
		t.Errorf("/readyz gives %d %s", code, text)
	}
}

func TestANodeWaitsForItsTurnOnlyWhileItsOldKeyCounts(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := hosttest.New(t, 3, 1, headtest.NewSigner("log.example/a").Config())
		var self directory.Node
		overlap := c.Amend(func(s *directory.Spec) {
			self = s.Nodes[0]
			s.Nodes[0].Key, s.Nodes[0].OldKey = hosttest.Node("new", self.Role).Key, self.Key
		})
		ended := c.Amend(func(s *directory.Spec) { s.Nodes[0].OldKey = nil })
		n, began := &node{self: self, live: directory.NewLive(overlap, func([]byte) error { return nil })}, time.Now()
		time.AfterFunc(time.Minute, func() { must.Do(n.live.Offer(ended.Bytes())) })
		for _, turn := range []time.Duration{time.Second, time.Hour} {
			if want := min(turn, time.Minute); !n.awaitTurn(t.Context(), turn) || time.Since(began) != want {
				t.Errorf("with a turn after %v, the node switched at %v, want %v", turn, time.Since(began), want)
			}
		}
	})
}
