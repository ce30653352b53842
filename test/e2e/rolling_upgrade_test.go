package e2e

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/internal/auditor/alert"
	"keelstone.example/treepollen/internal/command/localnet"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
)

func TestAnUpgradeNodeByNodeLosesNothing(t *testing.T) {
	fromEachRelease(t, func(t *testing.T, from *release) {
		for name, c := range map[string]struct {
			order []int // The relays are 0 to 4, and the auditors 5 to 7.
			pause time.Duration
			flags []string
		}{
			"auditors first": {order: []int{5, 6, 7, 0, 1, 2, 3, 4}},
			"relays first":   {order: []int{0, 1, 2, 3, 4, 5, 6, 7}},
			"in turn":        {order: []int{0, 5, 1, 2, 6, 3, 7, 4}},
			// Each side then takes the relays of the other for dead, and inherits from them.
			"leases apart": {[]int{5, 0, 1, 2, 6, 3, 4, 7}, quiet, []string{"--lease", "4s"}},
		} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				upgradeInOrder(newUpgrade(t, from, 5, 3, c.flags...), c.order, c.pause)
			})
		}
	})
}

func upgradeInOrder(u *upgrade, order []int, pause time.Duration) {
	webhook := u.brokenWebhook()
	u.restart(u.Nodes()...)
	u.awaitMirrors()
	common, size := u.log.Head(), u.log.Size()
	proven, old, ahead := u.log.Fork("proven", size-5).Sign(size), u.log.Sign(size/3), u.log.Sign(size+1000)
	for _, h := range []simlog.Head{proven, old, ahead} {
		u.acknowledged(u.newClient(), u.Relays[0], h)
	}
	u.crowdUntil("the released auditors have evidence, verdicts and an alert that waits", common, func() bool {
		_, forked := webhook.refused.Load(alert.Fork)
		return forked && !slices.ContainsFunc(u.Auditors, func(a *localnet.Node) bool {
			return u.verdict(a, proven) != api.Conflicting || u.verdict(a, old) != api.Consistent || u.verdict(a, ahead) == ""
		})
	})

	released := slices.Concat(u.Relays, u.Auditors)
	u.use(must.Get(os.Executable()))
	upgraded, forks := slices.Concat(u.Relays, u.Auditors), []simlog.Head{proven}
	// Each relay that can acknowledges a fork, which then has a crowd or is still pending.
	handInForks := func(from int64, crowd int) {
		for number, relay := range u.Relays {
			at := from + int64(1000*number)
			if fork := u.log.Fork(fmt.Sprint(at), at-1).Sign(at); u.handInAs(u.newClient(), relay, fork) == client.Durable {
				forks = append(forks, fork)
			}
			for range crowd {
				u.handInAs(u.newClient(), relay, common)
			}
		}
	}
	for step, i := range order {
		handInForks(size/2+int64(100_000*step), 60*(step%2))
		time.Sleep(pause)
		var stopping sync.WaitGroup
		stopping.Go(func() { u.stop(released[i]) })
		handInForks(size/2+int64(100_000*step+50_000), 0)
		stopping.Wait()
		node := upgraded[i]
		must.Do(node.Start())
		u.await(node.Name+" runs", func() bool { return node.Get(u.t.Context(), "/v1/status", new(api.Status)) == nil })
		var shown api.Forks
		if node.Get(u.t.Context(), "/v1/forks", &shown) == nil && len(shown.Forks) == 0 {
			u.t.Errorf("%s says that it has no forks", node.Name)
		}
	}
	u.t.Logf("%d forks were acknowledged", len(forks))
	if len(forks) <= len(u.Relays) {
		u.t.Error("too few to test anything")
	}

	webhook.working.Store(true)
	u.traffic(u.Relays...)
	for _, fork := range forks {
		u.awaitProof(fork)
	}
	u.awaitVerdict(old, api.Consistent)
	u.awaitVerdict(ahead, api.Unresolved)
	for _, auditor := range u.Auditors {
		u.await(auditor.Name+" stands by its pledge", func() bool { return u.witnessedSize(auditor, u.log.Sign(size-1)) == fmt.Sprint(size) })
	}
	u.await("the alert that waited is delivered", webhook.tookTheForkThatItRefused)
	for _, node := range upgraded {
		if hasLogged(node, "cutting off") {
			u.t.Errorf("%s took a peer for a forger", node.Name)
		}
	}
}

func TestWhatTheReleaseAcknowledgedOutlivesTheOnlyAuditorsDisk(t *testing.T) {
	fromEachRelease(t, replaceTheOnlyAuditorsDisk)
}

func replaceTheOnlyAuditorsDisk(t *testing.T, from *release) {
	u := newUpgrade(t, from, 5, 1)
	u.restart(u.Nodes()...)
	u.awaitMirrors()
	old, ahead := u.log.Sign(u.log.Size()/3), u.log.Sign(u.log.Size()+1000)
	for _, h := range []simlog.Head{old, ahead} {
		u.acknowledged(u.newClient(), u.Relays[0], h)
		u.crowdUntil("every node has the head", u.log.Head(), func() bool {
			if from != firstRelease { // Only that one makes every head public.
				return u.verdict(u.Auditors[0], h) != ""
			}
			return !slices.ContainsFunc(u.Nodes(), func(node *localnet.Node) bool { return !u.lists(node, h) })
		})
	}
	u.stop(u.Nodes()...)
	u.use(must.Get(os.Executable()))
	u.restart(u.Nodes()...)
	time.Sleep(quiet) // The relays find that the auditor has all.
	u.stop(u.Auditors...)
	wipe(u.Auditors[0])
	u.restart(u.Auditors...)
	u.awaitVerdict(old, api.Consistent)
	u.awaitVerdict(ahead, api.Unresolved)
}
