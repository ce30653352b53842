package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
)

// The release counted such relays one by one, so their parcels and key shares are not where this program puts them.
func TestTheParcelsOfRelaysThatSharedAURLOutliveAnUpgrade(t *testing.T) {
	withReleases(t)
	for _, c := range []struct{ relays, sharing int }{{6, 3}, {8, 4}, {12, 5}} {
		t.Run(fmt.Sprint(c.sharing, " of ", c.relays), func(t *testing.T) {
			t.Parallel()
			u := newUpgrade(t, pagedRelease, c.relays, 1, "--lease", "4s", "--tick", "250ms")
			dir := filepath.Join(u.dir, "network")
			source := must.Get(os.ReadFile(filepath.Join(dir, nodedir.SourceFile)))
			for _, relay := range u.Relays[1:c.sharing] {
				source = bytes.Replace(source, []byte(relay.URL), []byte(u.Relays[0].URL), 1)
			}
			must.Do(os.WriteFile(filepath.Join(dir, nodedir.SourceFile), source, 0o600))
			runIn(t, dir, nil, pagedRelease.program(t), "directory", "sign", "--unsigned", "--dir", dir)
			for _, node := range u.Nodes() {
				must.Do(os.WriteFile(filepath.Join(node.Dir, nodedir.DirectoryFile), must.Get(os.ReadFile(filepath.Join(dir, nodedir.DirectoryFile))), 0o600))
			}
			upgradeWithPendingHeads(u, false)
		})
	}
}
