package daemon

import (
	"context"
	"sync"
)

// A task works until its context ends. An error stops the whole node.
type task func(context.Context) error

// A stage is a group of tasks that are stopped together.
type stage []task

// untilDone makes a task of work that cannot fail.
func untilDone(run func(context.Context)) task {
	return func(ctx context.Context) error {
		run(ctx)
		return nil
	}
}

// runStages starts all tasks at once. When ctx ends or a task fails, it stops
// the stages one after the other, and returns the first failure.
func runStages(ctx context.Context, stages ...stage) error {
	failed := make(chan error, 1)
	stopping, stop := context.WithCancel(ctx)
	defer stop()

	stopStage := make([]func(), len(stages))
	for i, tasks := range stages {
		stageCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
		var running sync.WaitGroup
		for _, run := range tasks {
			running.Go(func() {
				if err := run(stageCtx); err != nil && stageCtx.Err() == nil {
					select {
					case failed <- err:
					default:
					}
					stop()
				}
			})
		}
		stopStage[i] = func() { cancel(); running.Wait() }
	}

	<-stopping.Done()
	for _, stopAndWait := range stopStage {
		stopAndWait()
	}
	close(failed)
	return <-failed
}
