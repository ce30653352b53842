package ledger

import (
	"context"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/api"
)

const (
	problemPause = 5 * time.Second
	// catchUpLimit is how long a node may be unready for no known cause before that is a problem.
	catchUpLimit = 5 * time.Minute
)

// TellProblems keeps the auditors told of what the node's public status says is wrong, until ctx ends.
func (l *Ledger) TellProblems(ctx context.Context, status func() api.Status) {
	for ready := time.Now(); ctx.Err() == nil; clock.AwaitBeat(ctx, problemPause) {
		s := status()
		problem := s.Trouble()
		if s.Ready {
			ready = time.Now()
		} else if problem == "" && time.Since(ready) > catchUpLimit {
			problem = "it has been catching up for over five minutes"
		}
		l.Feed.TellProblem(problem)
	}
}
