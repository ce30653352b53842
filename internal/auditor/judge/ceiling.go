package judge

import (
	"context"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/mirror"
)

// confirmation is what stands in for an auditor's own polls, where a log is retired or does not answer it.
type confirmation struct {
	size int64
	// shown is the largest head above the tip that has come as a confirmation.
	shown head.Head
	// wanted is the size that has been sought since then, and next is when to try again.
	wanted      int64
	since, next time.Time
}

// isDue pauses the longer, the longer a size has been sought. A dark log's last head may never be confirmed.
func (c *confirmation) isDue(wanted int64) bool {
	now := time.Now()
	if wanted != c.wanted {
		c.wanted, c.since = wanted, now
	} else if now.Before(c.next) {
		return false
	}
	c.next = now.Add(min(now.Sub(c.since)/2, maxRetry))
	return true
}

// ceiling is as far as the log had shown its branch to this auditor, age ago. So no quorum rests on
// one lying answer. An auditor that gets no answers takes the word of a majority.
func (j *Judge) ceiling(log *head.Log, age time.Duration) int64 {
	m := j.Mirrors.Of(log.ID())
	if m == nil || log.URL == "" || log.Retired && len(j.commonUpTo(log, polled, head.MaxTreeSize, 1)) == 0 {
		return head.MaxTreeSize
	}
	size, _ := m.Served(age)
	j.with(log.ID(), func(d *docket) { size = max(size, d.confirmed.size) })
	return size
}

// raiseCeiling seeks to confirm the heads that only other auditors have polled.
func (j *Judge) raiseCeiling(ctx context.Context, log *head.Log) {
	m := j.Mirrors.Of(log.ID())
	if m == nil {
		return
	}
	tip, _ := m.Tip()
	ceiling := j.ceiling(log, 0)
	j.with(log.ID(), func(d *docket) { ceiling = max(ceiling, d.offered) })
	if _, answering := m.Served(0); answering && !log.Retired || tip.Size() <= ceiling {
		return
	}
	trees, due := j.polledTrees(log, ceiling), false
	if j.with(log.ID(), func(d *docket) { due = len(trees) > 0 && d.confirmed.isDue(trees[len(trees)-1].N) }); !due {
		return
	}
	size := j.backedByMost(ctx, backingRequest{Log: log.ID(), Trees: trees, ToCosign: true})
	if wanted := trees[len(trees)-1].N; log.Retired && size < wanted {
		if shown := j.askShown(ctx, m); shown >= wanted {
			size = wanted
		}
	}
	j.with(log.ID(), func(d *docket) { d.confirmed.size = max(d.confirmed.size, size) })
}

// polledTrees returns the largest few of the branch that any auditor has polled, above a size.
func (j *Judge) polledTrees(log *head.Log, above int64) (trees []head.Tree) {
	for _, h := range j.commonUpTo(log, polled, head.MaxTreeSize, offeredAtOnce) {
		if h.Size() > above {
			trees = append(trees, h.Tree())
		}
	}
	return trees
}

// takeBackedOffer lets a new auditor take another's larger tip that a majority has polled or cosigned. The log may have gone back since.
func (j *Judge) takeBackedOffer(ctx context.Context, log head.LogID) {
	m := j.Mirrors.Of(log)
	if m == nil {
		return
	}
	tree, due := m.LargestOffer(), false
	if j.with(log, func(d *docket) { due = tree.N > 0 && d.seeksOffer.isDue(tree.N) }); !due {
		return
	}
	if j.backedByMost(ctx, backingRequest{Log: log, Trees: []head.Tree{tree}, ToCosign: true}) == tree.N {
		m.TakeOffer(tree)
	}
}

// askShown returns how much of the branch is in the head that a log serves. One that extends the
// tip is not published, since the other auditors would have to confirm it in turn. Any other is judged like a poll's.
func (j *Judge) askShown(ctx context.Context, m *mirror.Mirror) (size int64) {
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	latest, err := m.AskLatest(ctx)
	if err != nil {
		return 0
	}
	if tip, _ := m.Tip(); latest.Size() > tip.Size() {
		link, err := m.AskBetween(ctx, tip.Tree(), latest)
		if err == nil && link.From == tip.Tree() {
			j.compareShown(ctx, m, latest)
			return tip.Size()
		}
		if j.Polled(latest); err == nil {
			j.UseLink(link, false)
		}
		return 0
	}
	if !j.vouches(latest.LogID(), latest.Tree()) {
		j.Polled(latest)
		return 0
	}
	return latest.Size()
}
