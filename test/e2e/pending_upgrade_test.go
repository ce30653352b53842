package e2e

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/command/localnet"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/test/harness"
)

// No head has had a crowd, so each is only in parcels that the release has sealed.
func TestTheParcelsOfAReleaseOutliveAnUpgrade(t *testing.T) {
	fromEachRelease(t, func(t *testing.T, from *release) {
		for name, c := range map[string]struct {
			relays int
			killed bool
		}{"five relays": {5, false}, "twelve relays, killed as they start": {12, true}} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				upgradeWithPendingHeads(newUpgrade(t, from, c.relays, 1, "--lease", "4s", "--tick", "250ms"), c.killed)
			})
		}
	})
}

func upgradeWithPendingHeads(u *upgrade, killed bool) {
	const neverReturns, losesItsDisk, returns = 0, 1, 2
	u.restart(u.Nodes()...)
	u.awaitMirrors()
	u.awaitDisksThatCount()
	var forks []simlog.Head
	for _, owner := range []int{neverReturns, losesItsDisk, returns} {
		at := u.log.Size()/2 + int64(1000*owner)
		pending := []simlog.Head{u.log.Fork(fmt.Sprint(at), at-1).Sign(at)}
		if u.from != firstRelease { // That one refuses an irregular head.
			pending = append(pending, u.log.Fork(fmt.Sprint(at+1), at).Sign(at+1, "a\tb"))
		}
		for _, fork := range pending {
			u.acknowledged(0, u.Relays[owner], fork)
			fork.Note = u.open(fork).Bytes()
			forks = append(forks, fork)
		}
	}
	if u.Relays[neverReturns].Kill(); killed {
		kill(u.Nodes()...)
	} else {
		u.stop(slices.Concat(u.Relays[neverReturns+1:], u.Auditors)...)
	}
	wipe(u.Relays[losesItsDisk])

	u.use(must.Get(os.Executable()))
	relays := u.Relays[neverReturns+1:]
	living := slices.Concat(relays, u.Auditors)
	for life := 10 * time.Millisecond; killed && life < 2*time.Second; life += life / 2 {
		for _, node := range living {
			must.Do(node.Start())
		}
		time.Sleep(life)
		kill(living...)
	}
	u.restart(living...)
	for _, fork := range forks {
		if u.verdict(u.Auditors[0], fork) != "" {
			u.t.Error("a pending head came out without a crowd")
		}
	}
	u.traffic(relays...)
	for _, fork := range forks {
		u.t.Logf("the fork of relay %d", (fork.Size-u.log.Size()/2)/1000)
		u.awaitProof(fork)
	}
	u.wantStoreRefusedByTheRelease(u.Auditors[0])
}

// awaitDisksThatCount ends the founding of a network with one auditor. Until a relay of the last release has
// dealt with an answer of a ready auditor, its disk cannot be told from a lost one, and no status shows that.
// A relay's polls follow each other: the first answer may be an old one, and the third shows the second dealt with.
func (u *upgrade) awaitDisksThatCount() {
	if u.from == firstRelease { // Its disks count once they are ready.
		return
	}
	for range 3 {
		since := time.Now()
		for _, relay := range u.Relays {
			u.await(relay.Name+" hears the auditor again", func() bool {
				return slices.ContainsFunc(u.statusOf(relay).Peers, func(p api.PeerStatus) bool {
					return p.Name == u.Auditors[0].Name && p.LastHeard.After(since)
				})
			})
		}
	}
}

func (u *upgrade) wantStoreRefusedByTheRelease(node *localnet.Node) {
	u.stop(node)
	files := func() map[string]string {
		contents := map[string]string{}
		for _, path := range must.Get(filepath.Glob(filepath.Join(node.Dir, "data", "store", "*"))) {
			contents[path] = string(must.Get(os.ReadFile(path)))
		}
		return contents
	}
	before := files()
	ctx, cancel := context.WithTimeout(u.t.Context(), harness.Patience)
	defer cancel()
	if output, err := exec.CommandContext(ctx, u.from.program(u.t), "serve", node.Dir).CombinedOutput(); err == nil || !bytes.Contains(output, []byte("has format")) {
		u.t.Errorf("on an upgraded store, the release ends with %v, and says:\n%s", err, output)
	}
	// The first release opens a store for writing before it reads the mark.
	if u.from != firstRelease && (len(before) == 0 || !maps.Equal(before, files())) {
		u.t.Errorf("the release has changed the store's %d files", len(before))
	}
}
