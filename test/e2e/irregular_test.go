package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/command/localnet"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
)

// Earlier releases cannot verify an irregular head. They must neither cut off who passes it on, nor lose it.
func TestAnIrregularForkOutlastsAnUpgrade(t *testing.T) {
	for name, c := range map[string]struct {
		release string
		first   []int // The relays are 0 to 4, and the auditors 5 to 7.
		lost    bool  // the relay that acknowledged it
	}{
		"some of each role":     {"f14c0f3", []int{0, 1, 5}, false},
		"from an older release": {"83d7ee1", []int{0, 1, 5}, false},
		"only earlier heirs":    {"f14c0f3", []int{0}, true},
	} {
		t.Run(name, func(t *testing.T) {
			u := newUpgradeFrom(t, c.release, 3, "--lease", "4s")
			u.restart(u.Nodes()...)
			u.awaitMirrors()
			running := slices.Concat(u.Relays, u.Auditors)
			u.use(must.Get(os.Executable()))
			upgraded := slices.Concat(u.Relays, u.Auditors)
			upgrade := func(i int) {
				u.stop(running[i])
				u.restart(upgraded[i])
				running[i] = upgraded[i]
			}
			for _, i := range c.first {
				upgrade(i)
			}
			u.traffic(u.Relays...)
			size := u.log.Size() / 2
			irregular, regular := u.log.Fork("irregular", size-1).Sign(size, "a\tb"), u.log.Fork("regular", size).Sign(size+1)
			u.acknowledged(u.newClient(), u.Relays[0], irregular)
			irregular.Note = u.open(irregular).Bytes()
			time.Sleep(quiet)
			u.acknowledged(u.newClient(), u.Relays[0], regular)
			u.awaitProof(regular)
			if c.lost {
				u.stop(running[0])
				wipe(running[0])
				time.Sleep(3 * quiet)
			}
			for i, node := range running {
				if hasCutOff(node) {
					t.Errorf("%s took a peer for a forger", node.Name)
				}
				if !slices.Contains(c.first, i) {
					upgrade(i)
				}
			}
			for _, fork := range []simlog.Head{irregular, regular} {
				u.awaitProof(fork)
			}
		})
	}
}

func hasCutOff(node *localnet.Node) bool {
	return strings.Contains(string(must.Get(os.ReadFile(filepath.Join(node.Dir, "output.log")))), "cutting off")
}
