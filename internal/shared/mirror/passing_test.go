package mirror

import (
	"context"
	"slices"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/rig/simlog"
)

func TestAForkThatIsPolledOnceWaitsForASlowJudge(t *testing.T) {
	inWorld(t, logURL, simlog.Config{Size: 1000}, func(t *testing.T, w *world) {
		var auditor member
		free := make(chan struct{})
		w.Start("auditor-0", func(env host.Env) func(context.Context) {
			env.LogClient.Transport = w.transport("auditor-0")
			return NewSet(env, Options{Auditor: true, OnPoll: func(m *Mirror, polled head.Head) {
				<-free
				auditor.onPoll(m, polled)
			}}).Run
		})
		wait(2 * waitingHeads * poll)
		fork := w.log.Fork("fork", 900)
		w.log.Show(fork, "auditor-0")
		wait(2 * poll)
		w.log.Show(w.log.Branch, "auditor-0")
		wait(2 * poll)
		close(free)
		wait(poll)
		auditor.record.Lock()
		defer auditor.record.Unlock()
		if !slices.ContainsFunc(auditor.polls, func(h head.Head) bool { return h.Tree() == fork.Tree(1000) }) {
			t.Error("OnPoll never got the fork")
		}
	})
}
