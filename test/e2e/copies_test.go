package e2e

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/command/localnet"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
)

// stock is old heads in many shards, by the verdicts that auditors must show.
type stock map[string][]simlog.Head

func (u *upgrade) layInStock() stock {
	s, size := stock{}, u.log.Size()
	for i := range int64(40) {
		s[api.Consistent] = append(s[api.Consistent], u.log.Sign(size/2+1000*i))
		s[api.Unresolved] = append(s[api.Unresolved], u.log.Sign(size+1000*(1+i)))
	}
	for i, h := range slices.Concat(s[api.Consistent], s[api.Unresolved]) {
		u.acknowledged(u.newClient(), u.Relays[i%len(u.Relays)], h)
	}
	u.crowdUntil("the auditors have the stock", u.log.Head(), func() bool { return u.lacks(s) == nil })
	return s
}

func (w *world) lacks(s stock) error {
	for want, heads := range s {
		for _, auditor := range w.Auditors {
			for _, h := range heads {
				if got := w.verdict(auditor, h); got != want {
					return fmt.Errorf("%s shows the %s head of size %d as %q", auditor.Name, want, h.Size, got)
				}
			}
		}
	}
	return nil
}

// killWhileStarting kills each node at moments from its start until after it has opened its store.
func killWhileStarting(nodes []*localnet.Node) {
	random := rand.New(rand.NewPCG(1, 1))
	for life := 8 * time.Millisecond; life < 500*time.Millisecond; life += life / 2 {
		for _, node := range nodes {
			must.Do(node.Start())
			time.Sleep(life + time.Duration(random.Int64N(int64(life/2))))
			node.Kill()
		}
	}
}

func dataOf(node *localnet.Node) string { return filepath.Join(node.Dir, nodedir.DataDir) }

func TestOldHeadsOutliveAnInterruptedUpgradeAndThenEveryDisk(t *testing.T) {
	fromEachRelease(t, func(t *testing.T, from *release) {
		for _, size := range [][2]int{{3, 1}, {8, 5}} {
			t.Run(fmt.Sprint(size[1], " auditors"), func(t *testing.T) { upgradeAndReplaceDisks(newUpgrade(t, from, size[0], size[1])) })
		}
	})
}

func upgradeAndReplaceDisks(u *upgrade) {
	u.restart(u.Nodes()...)
	u.awaitMirrors()
	u.stop(u.Nodes()...)
	for _, node := range u.Nodes() {
		must.Do(os.CopyFS(dataOf(node)+".backup", os.DirFS(dataOf(node))))
	}
	u.restart(u.Nodes()...)
	s := u.layInStock()
	u.stop(u.Nodes()...)
	u.log.Set(simlog.Dark)
	wantStock := func(after string) {
		if err := u.lacks(s); err != nil {
			u.t.Fatalf("after %s, %v", after, err)
		}
	}

	u.use(must.Get(os.Executable()))
	killWhileStarting(u.Nodes())
	u.restart(u.Nodes()...)
	wantStock("the upgrade")
	for _, disk := range []string{"the release's backups", "empty disks"} {
		for _, node := range u.Nodes() {
			node.Kill()
			if wipe(node); disk != "empty disks" {
				must.Do(os.Rename(dataOf(node)+".backup", dataOf(node)))
			}
			u.restart(node)
		}
		wantStock(disk + " in turn")
	}
}
