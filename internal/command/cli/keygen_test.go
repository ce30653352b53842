package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestKeygenReplacesOnlyWhatAFolderHasLost(t *testing.T) {
	dir := filepath.Join(scratchNetwork(t), "relay-1")
	keygen := func(status int, says, name string, keeper []byte) {
		t.Helper()
		expectRun(t, "", status, says, "keygen", dir, "--name", name, "--role", "relay", "--addr", "127.0.0.1:7001", "--keeper", directory.FormatKey(keeper))
	}
	first, settings := must.Get(nodedir.Load(dir)), filepath.Join(dir, nodedir.ConfigFile)
	keeper, written := first.Config.Keeper, must.Get(os.ReadFile(settings))
	keygen(1, "will not be overwritten", "relay-1", keeper)

	must.Do(os.Remove(filepath.Join(dir, nodedir.KeyFile)))
	keygen(1, "is for relay-1", "relay-2", keeper)
	keygen(0, "[[node]]", "relay-1", keeper)
	second := must.Get(nodedir.Load(dir))
	if second.Key.Equal(first.Key) || !bytes.Equal(written, must.Get(os.ReadFile(settings))) {
		t.Error("the key is the lost one, or the settings have changed")
	}

	must.Do(os.Remove(settings))
	keygen(0, directory.FormatKey(nodedir.Public(second.Key)), "relay-1", keeper)
	if !must.Get(nodedir.Load(dir)).Key.Equal(second.Key) {
		t.Error("the key has changed")
	}
}
