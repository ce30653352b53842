package judge

import (
	"context"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/directory"
)

// Among many auditors, several poll a new head before the first one's block has reached them, and each
// block costs every node a signature check. So only some publish at once, and the rest only if nobody has.
const (
	promptAuditors = 16
	// The others wait for a part of the poll interval, in which that many of the prompt ones have their turn.
	promptTurnsAwaited = 4
	maxHeldPolls       = 1024
)

type heldPoll struct {
	head head.Head
	due  time.Time
}

// promptStride is the number of turns from one prompt auditor's to the next one's.
func promptStride(d *directory.Directory) int { return max(len(d.Auditors())-1, 0)/promptAuditors + 1 }

// holdPoll reports whether h has been left for publishHeldPolls.
func (j *Judge) holdPoll(h head.Head) bool {
	d := j.env.Directory.Get()
	if j.Mirrors.Turn()%promptStride(d) == 0 {
		return false
	}
	select {
	case j.heldPolls <- heldPoll{h, time.Now().Add(d.Timing().Poll / promptAuditors * promptTurnsAwaited)}:
		return true
	default:
		return false
	}
}

func (j *Judge) publishHeldPolls(ctx context.Context) {
	for {
		select {
		case held := <-j.heldPolls:
			if clock.Sleep(ctx, time.Until(held.due)) {
				j.publishPolled(held.head, false)
			}
		case <-ctx.Done():
			return
		}
	}
}
