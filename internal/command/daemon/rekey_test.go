package daemon

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keelstone.example/treepollen/internal/command/nodedir"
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
	keeper := nodedir.Keeper{Dir: filepath.Dir(relay.Dir)}
	path, folder := filepath.Join(keeper.Dir, nodedir.SourceFile), must.Get(nodedir.Load(auditor.Dir))
	relays, _, _ := strings.Cut(string(must.Get(os.ReadFile(path))), "[[node]]\nname = 'auditor-1'")
	must.Do(os.WriteFile(path, append([]byte(relays), must.Get(entry.SignedSource(folder.Key, folder.OldKey))...), 0o644))
	second, _, err := keeper.Sign(false)
	must.Do(err)

	must.Do(os.WriteFile(auditor.path(nodedir.DirectoryFile), second.Bytes(), 0o644))
	auditor.awaitLog("role=auditor directory=2")
	relay.start()
	relay.awaitLog("took a newer directory")
}
