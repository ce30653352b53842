package judge

import (
	"context"
	"testing"
	"testing/synctest"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/entry"
)

// steppedDisk makes each durable write only when it is given a step.
type steppedDisk struct {
	kv.Store
	step chan struct{}
}

func (d *steppedDisk) WriteSync(b *kv.Batch) {
	if d.step != nil {
		<-d.step
	}
	d.Store.WriteSync(b)
}

func TestTheStatusCountsNothingBeforeItIsWritten(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		a, disk := newAlone(t), new(steppedDisk)
		a.cluster.Start("auditor-0", func(env host.Env) func(context.Context) {
			disk.Store, env.Store = env.Store, disk
			a.Judge = New(env)
			return nil
		})
		disk.step = make(chan struct{})
		defer close(disk.step)
		ahead, fork := a.open(a.log.Sign(tipSize+1)), a.open(a.log.Fork("victim", 10).Sign(tipSize-400))
		done := make(chan struct{})
		go func() {
			defer close(done)
			a.Publish(ahead)
			a.Publish(fork)
		}()
		for steps := 0; ; steps++ {
			synctest.Wait()
			unresolved, forks := a.counts(fork)
			_, hasAhead := a.Feed.Get(entry.HeadKey(ahead))
			_, hasFork := a.Feed.Get(entry.HeadKey(fork))
			_, hasEvidence := a.Feed.Get(entry.EvidenceKey(fork))
			if unresolved > 0 && !hasAhead || unresolved > 1 && !hasFork || forks > 0 && !hasEvidence {
				t.Errorf("after %d writes the status has %d unresolved heads and %d forks, and the disk has fewer", steps, unresolved, forks)
			}
			select {
			case disk.step <- struct{}{}:
			case <-done:
				if unresolved != 1 || forks != 1 || steps < 3 {
					t.Errorf("%d writes ended with %d unresolved heads and %d forks", steps, unresolved, forks)
				}
				return
			}
		}
	})
}
