package editor

import (
	"context"
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

const (
	quoteLimit = 500 * time.Millisecond
	// rivalTries is how often the rivals of a fork are sought while the relays do not answer.
	rivalTries = 60
	// So many of a log's unresolved heads are compared with the almanac after each pause.
	comparedAtOnce, comparePause = 256, 10 * time.Second
)

// Find returns the almanac's heads of one size, since pages outlast the copies at the homes.
func (e *Editor) Find(ctx context.Context, log *head.Log, size int64) (heads []head.Head, sure bool) {
	c := e.contents.Of(log.ID())
	label := c.LabelOf(size)
	if label == nil {
		return nil, true
	}
	sure = true
	for _, page := range label.Pages {
		found, isSure := e.findIn(ctx, log, c, page.Digest, size)
		heads, sure = append(heads, found...), sure && isSure
	}
	return heads, sure || len(heads) > 0
}

// findIn is sure that a page has no such head if more relays say so than may lie, or if all but so many have dropped the page.
func (e *Editor) findIn(ctx context.Context, log *head.Log, c *almanac.Contents, page almanac.Digest, size int64) (heads []head.Head, sure bool) {
	d, label := e.env.Directory.Get(), c.LabelOf(size)
	denials, silent := 0, 0
	for _, relay := range e.fetcher.Sources(d, log.ID(), label.Range) {
		call, cancel := context.WithTimeout(peer.Brief(ctx), quoteLimit)
		excerpt, err := almanac.Quote.Call(call, e.env.Net, relay, almanac.Citation{Digest: page, Size: size})
		cancel()
		if err != nil {
			silent++
		}
		if err != nil || excerpt == nil {
			continue
		}
		if found := c.Read(label, *excerpt, log.Origin, size); found != nil {
			for _, checkpoint := range found.Checkpoints {
				if h, err := d.Logs().Open(checkpoint); err == nil {
					heads = append(heads, h)
				}
			}
		}
		denials++
		if len(heads) > 0 || denials > d.Sizing().F {
			return heads, true
		}
	}
	return nil, silent <= d.Sizing().F
}

// IsConsistent reports whether a log's almanac is on this auditor's branch.
func (e *Editor) IsConsistent(log head.LogID) bool {
	c, m := e.contents.Of(log), e.judge.Mirrors.Of(log)
	return c != nil && m != nil && c.IsOn(m)
}

// publishRivals brings out the almanac's heads that have the size of a fork. Relays acknowledge those, so they would never come up.
func (e *Editor) publishRivals(ctx context.Context) {
	tries, done := map[feed.Key]int{}, map[head.LogID]int{}
	for clock.AwaitBeat(ctx, shortestPause) {
		d := e.env.Directory.Get()
		for _, log := range d.Logs().All() {
			count, _ := e.judge.ForkCount(log.ID())
			if count == done[log.ID()] || e.contents.Of(log.ID()) == nil || !slices.Contains(candidates(d, log.ID()), e.env.Self) {
				continue
			}
			if e.seekRivals(ctx, log, tries) {
				done[log.ID()] = count
			}
		}
	}
}

func (e *Editor) seekRivals(ctx context.Context, log *head.Log, tries map[feed.Key]int) (all bool) {
	all = true
	for _, fork := range e.judge.EvidenceSince(log.ID(), 0) {
		if tries[fork]++; tries[fork] > rivalTries {
			continue
		}
		rivals, sure := e.Find(ctx, log, entry.SizeOf(fork))
		if all = all && sure; sure {
			tries[fork] = rivalTries
		}
		if len(rivals) > 0 {
			e.judge.PublishRivals(rivals)
		}
	}
	return all
}

// compareUnresolved goes round the unresolved heads, and brings out the almanac's heads that conflict with
// one. While its homes and its log are away, a page is all that can show that fork.
func (e *Editor) compareUnresolved(ctx context.Context) {
	after := map[head.LogID]feed.Key{}
	for clock.AwaitBeat(ctx, comparePause) {
		for _, log := range e.env.Directory.Get().Logs().All() {
			if e.contents.Of(log.ID()) == nil {
				continue
			}
			keys := e.judge.Unresolved(log.ID(), after[log.ID()], comparedAtOnce)
			delete(after, log.ID())
			if len(keys) == comparedAtOnce {
				after[log.ID()] = keys[len(keys)-1]
			}
			e.compare(ctx, log, keys)
		}
	}
}

func (e *Editor) compare(ctx context.Context, log *head.Log, keys []feed.Key) {
	var last head.Tree
	for _, key := range keys {
		if tree, seeks := e.judge.SeeksRival(key); seeks && tree != last {
			last = tree
			found, _ := e.Find(ctx, log, tree.N) // The next round asks again.
			e.judge.PublishRivals(slices.DeleteFunc(found, func(h head.Head) bool { return h.Tree() == tree }))
		}
	}
}
