package witness

import (
	"context"
	"sync"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/mirror"
	"keelstone.example/treepollen/internal/shared/pledge"
)

// The calls that come during one round of pledges share the next, and the sync that makes their heads public.

// maxBatch bounds how long a flood keeps the turn from other work.
const maxBatch = 256

// A call is one try of a witness call.
type call struct {
	request
	head head.Head
	// after is the count of rounds when the log called.
	after int64
	done  chan struct{}

	// These are final once done is closed. isVetted says that the chain is at head, even if there is no line.
	isVetted bool
	line     []byte
	err      error
}

// try waits for the next batch to deal with c.
func (w *Witness) try(ctx context.Context, c *call) (line []byte, isVetted bool, err error) {
	c.done = make(chan struct{})
	select {
	case w.calls <- c:
		select {
		case <-c.done:
			return c.line, c.isVetted, c.err
		case <-ctx.Done():
		}
	case <-ctx.Done():
	}
	return nil, false, pledge.ErrTooFewHolders // Only they make a batch long.
}

// answerCalls runs apart from the callers, so that one who hangs up ends nobody's round.
func (w *Witness) answerCalls(ctx context.Context) {
	for {
		var batch []*call
		select {
		case first := <-w.calls:
			batch = append(batch, first)
		case <-ctx.Done():
			return
		}
		err := w.inTurn(ctx, func() error {
			batch = w.withWaiting(batch)
			w.cosignBatch(ctx, batch)
			return nil
		})
		if err != nil {
			batch = w.withWaiting(batch)
		}
		for _, c := range batch {
			if err != nil {
				c.err = err
			}
			close(c.done)
		}
	}
}

func (w *Witness) withWaiting(batch []*call) []*call {
	for len(batch) < maxBatch {
		select {
		case c := <-w.calls:
			batch = append(batch, c)
		default:
			return batch
		}
	}
	return batch
}

func (w *Witness) cosignBatch(ctx context.Context, batch []*call) {
	for left := batch; len(left) > 0; {
		var first []*call
		first, left = firstOfEachLog(left)
		w.vetAll(first)
	}
	var vetted []*call
	var heads []head.Head
	var after int64
	for _, c := range batch {
		if c.isVetted = c.err == nil; c.isVetted {
			vetted, heads, after = append(vetted, c), append(heads, c.head), max(after, c.after)
		}
	}
	if len(vetted) == 0 {
		return
	}
	lines, err := w.advance(ctx, after, heads...)
	for i, c := range vetted {
		if c.err = err; err == nil {
			c.line = lines[i]
		}
	}
}

func firstOfEachLog(calls []*call) (first, rest []*call) {
	seen := map[head.LogID]bool{}
	for _, c := range calls {
		if seen[c.head.LogID()] {
			rest = append(rest, c)
		} else {
			first, seen[c.head.LogID()] = append(first, c), true
		}
	}
	return first, rest
}

// vetAll moves the chains of different logs to their calls' heads, or gives the calls errors.
func (w *Witness) vetAll(calls []*call) {
	links := make([]mirror.Link, len(calls))
	var publishing sync.WaitGroup
	for i, c := range calls {
		if links[i], c.err = w.vet(c.request, c.head); !links[i].To.IsZero() {
			publishing.Go(func() { c.err = w.publish(links[i]) })
		}
	}
	must.Wait(&publishing)
	for i, c := range calls {
		if c.err == nil && !links[i].To.IsZero() {
			c.err = w.follow(links[i])
		}
	}
}
