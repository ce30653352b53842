package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"keelstone.example/treepollen/internal/command/localnet"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
)

func (w *world) awaitUnready(node *localnet.Node, remedy string) {
	w.t.Helper()
	w.await(node.Name+" is unready, and says that "+remedy, func() bool {
		var status api.Status
		return node.Get(w.t.Context(), "/v1/status", &status) == nil && !status.Ready && strings.Contains(status.Problem, remedy) &&
			strings.Contains(string(w.body(node, "/readyz")), remedy)
	})
}

func (w *world) replaceDisks(nodes ...*localnet.Node) {
	w.t.Helper()
	for _, node := range nodes {
		for _, each := range w.Nodes() {
			w.await(each.Name+" is ready", func() bool { return string(w.body(each, "/readyz")) == "ready\n" })
		}
		must.Do(node.Stop())
		wipe(node)
		w.restart(node)
	}
}

func TestAForkHandedInUnderTwoKeysOutlivesTheFirst(t *testing.T) {
	t.Parallel()
	dropped := simlog.New(simlog.Config{Origin: "example.com/log", Size: 3000, KeyOf: "example.com/dropped"})
	kept := simlog.New(simlog.Config{Origin: dropped.Origin(), Size: 3000})
	listed := served(t, kept, kept)
	listed.Keys = []string{dropped.Key()}
	w := worldOf(t, 3, 2, kept, listed)
	w.awaitMirrors()
	fork := kept.Fork("victim", 50).Sign(100)
	w.acknowledged(0, w.Relays[0], dropped.Fork("victim", 50).Sign(100))
	w.acknowledged(0, w.Relays[0], fork)
	w.traffic(w.Relays...)
	for _, auditor := range w.Auditors {
		w.await(auditor.Name+" has the second signature", func() bool {
			_, line, _ := strings.Cut(string(fork.Note), "\n\n")
			return slices.ContainsFunc(w.feed(auditor), func(held api.HeldHead) bool { return strings.Contains(held.Checkpoint, line) })
		})
	}
	listed.Keys = nil
	w.relist(listed)
	for _, auditor := range w.Auditors {
		w.await(auditor.Name+" proves the fork", func() bool {
			_, err := auditor.EvidenceAgainst(t.Context(), w.Directory.Logs(), w.open(fork))
			return err == nil
		})
	}
}

func TestTheLastNodeWithAForkUnderAKeyThatTheFirstReleaseRemovedIsNotReady(t *testing.T) {
	withReleases(t)
	u := newUpgrade(t, firstRelease, 3, 1)
	u.restart(u.Nodes()...)
	u.awaitMirrors()
	fork, listed := u.log.Fork("victim", u.log.Size()-5).Sign(u.log.Size()), u.Directory.Spec().Logs[0]
	u.acknowledged(0, u.Relays[0], fork)
	u.crowdUntil("the fork is proven", u.log.Head(), func() bool { return u.verdict(u.Auditors[0], fork) == api.Conflicting })
	source, next := filepath.Join(u.dir, "network", nodedir.SourceFile), simlog.New(simlog.Config{Origin: listed.Origin, KeyOf: "example.com/next"})
	must.Do(os.WriteFile(source, []byte(strings.Replace(string(must.Get(os.ReadFile(source))), listed.Key, next.Key(), 1)), 0o600))
	runIn(t, u.dir, nil, firstRelease.program(t), "directory", "sign", "--dir", "network")
	runIn(t, u.dir, nil, firstRelease.program(t), "directory", "push", "--dir", "network", u.Auditors[0].URL)
	for _, node := range u.Nodes() {
		u.await(node.Name+" has the new directory", func() bool { return u.statusOf(node).Directory == 2 })
	}
	u.stop(u.Nodes()...)
	u.use(must.Get(os.Executable()))
	u.restart(u.Nodes()...)

	u.replaceDisks(u.Relays...)
	u.awaitUnready(u.Auditors[0], "the keeper must list")
	u.relist(listed)
	u.replaceDisks(u.Auditors...)
	u.awaitProof(fork)
}

func TestTheOnlyAuditorIsNotReadyWhileRelaysLackRoomForItsOldHashes(t *testing.T) {
	withReleases(t)
	u := newUpgrade(t, firstRelease, 3, 1)
	u.restart(u.Nodes()...)
	u.awaitMirrors()
	u.log.Grow(40_000)
	u.awaitMirrors()
	u.stop(u.Nodes()...)
	u.use(must.Get(os.Executable()))
	for _, relay := range u.Relays {
		configure(relay, "disk_budget", `"12MiB"`)
	}
	must.Do(u.Auditors[0].Start())
	u.restart(u.Relays...)
	u.awaitUnready(u.Auditors[0], "relays need a larger disk_budget")
	for _, relay := range u.Relays {
		u.stop(relay)
		configure(relay, "disk_budget", `"100MiB"`)
		u.restart(relay)
	}
	u.await("the auditor is ready", func() bool { return u.statusOf(u.Auditors[0]).Ready })
}
