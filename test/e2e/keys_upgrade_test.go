package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/command/localnet"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
)

// listKeys has the release sign an edition with these keys for the first log.
func (u *upgrade) listKeys(keys ...string) {
	dir, spec := filepath.Join(u.dir, "network"), u.Directory.Spec()
	spec.Logs[0].Key, spec.Logs[0].Keys = keys[0], keys[1:]
	must.Do(os.WriteFile(filepath.Join(dir, nodedir.SourceFile), must.Get(spec.Source()), 0o600))
	before := u.statusOf(u.Relays[0]).Directory
	runIn(u.t, u.dir, nil, u.from.program(u.t), "directory", "sign", "--dir", dir)
	runIn(u.t, u.dir, nil, u.from.program(u.t), "directory", "push", "--dir", dir, u.Relays[0].URL)
	for _, node := range u.Nodes() {
		u.await(node.Name+" has the edition", func() bool { return u.statusOf(node).Directory > before })
	}
}

// verdictsAt gives the verdict of each head of a size, in whichever order its lines are.
func (u *upgrade) verdictsAt(auditor *localnet.Node, size int64) (verdicts []string) {
	var page api.Heads
	_ = auditor.Get(u.t.Context(), fmt.Sprintf("/v1/heads?origin=%s&size=%d", u.log.Origin(), size), &page)
	for _, held := range page.Heads {
		verdicts = append(verdicts, held.Verdict)
	}
	return slices.Compact(verdicts)
}

func TestAnUpgradeKeepsWhatTheReleaseNamedByItsFirstKey(t *testing.T) {
	withReleases(t)
	for _, history := range []string{"listed", "swapped", "swapped and restarted"} {
		t.Run(history, func(t *testing.T) {
			t.Parallel()
			upgradeWithTwoKeys(newUpgrade(t, lastRelease, 4, 3), history)
		})
	}
}

func upgradeWithTwoKeys(u *upgrade, history string) {
	timed, size := headtest.NewCosigningLog(u.log.Origin(), u.log.Origin()), u.log.Size()
	u.restart(u.Nodes()...)
	u.awaitMirrors()
	u.listKeys(timed.Ed25519Key, u.log.Key())
	heads := map[string]simlog.Head{
		api.Consistent: u.log.Sign(size / 3), api.Conflicting: u.log.Fork("proven", size/2-1).Sign(size / 2), api.Unresolved: u.log.Fork("ahead", size+500).Sign(size + 1000),
	}
	for _, h := range heads {
		_, line, _ := timed.Sign(head.Tree{N: h.Size, Hash: h.Root}, h.Time)
		h.Note = slices.Concat(h.Note, []byte(line))
		u.acknowledged(u.newClient(), u.Relays[0], h)
	}
	allProve := func(forks int) bool {
		return !slices.ContainsFunc(u.Nodes(), func(node *localnet.Node) bool { return u.statusOf(node).Logs[0].Forks != forks })
	}
	isWhole := func() bool {
		for want, h := range heads {
			if slices.ContainsFunc(u.Auditors, func(a *localnet.Node) bool { return !slices.Equal(u.verdictsAt(a, h.Size), []string{want}) }) {
				return false
			}
		}
		return allProve(1)
	}
	u.crowdUntil("the release has judged the heads", u.log.Head(), isWhole)
	if strings.Contains(history, "swapped") {
		u.listKeys(u.log.Key(), timed.Ed25519Key)
	}
	u.stop(u.Nodes()...)
	if strings.Contains(history, "restarted") { // The release deletes its evidence now, and need not get ready.
		for _, node := range u.Nodes() {
			must.Do(node.Start())
			u.await(node.Name+" has opened its store", func() bool { return node.Get(u.t.Context(), "/v1/status", new(api.Status)) == nil })
		}
		u.stop(u.Nodes()...)
	}

	u.use(must.Get(os.Executable()))
	u.restart(u.Nodes()...)
	u.await("the upgraded nodes have the heads and the evidence", isWhole)
	u.replaceDisks(u.Auditors[0], u.Relays[1])
	u.await("so have new disks", isWhole)
	u.log.Grow(2000)
	u.await("the open head is proven a fork", func() bool {
		return allProve(2) && !slices.ContainsFunc(u.Auditors, func(a *localnet.Node) bool { return u.statusOf(a).Logs[0].Unresolved > 0 })
	})
	for _, node := range u.Nodes() {
		if forgers := u.statusOf(node).Forgers; len(forgers) > 0 {
			u.t.Errorf("%s takes %v for forgers", node.Name, forgers)
		}
	}
}
