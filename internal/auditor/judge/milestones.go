package judge

import (
	"cmp"
	"context"
	"math/bits"
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
)

// A busy log shows each auditor another head, yet pollen needs one that many have cosigned. A
// milestone is the first common head at or past a round size. Each auditor cosigns the roundest
// since its last cosignature, so whatever their phases, all pick those that stand out.

const (
	milestonesAtOnce = 2
	// milestoneSearch bounds the records that are looked at.
	milestoneSearch = 1024
	// milestonePolls is how long cosigning waits for a milestone's proof.
	milestonePolls = 3
)

// ToCosign returns a log's heads that this auditor should cosign unasked, the largest last: the
// milestones above the size offered, and the newest common head up to limit. Heads up to cosigned need no poll.
func (j *Judge) ToCosign(log *head.Log, offered, cosigned, limit int64) (heads []head.Head) {
	poll := j.env.Directory.Get().Timing().Poll
	j.with(log.ID(), func(d *docket) { d.offered = offered })
	// Cosignatures never go back, so the heads of earlier polls get time to arrive.
	newest := j.commonUpTo(log, commonMarks(log), min(max(j.ceiling(log, poll/2), cosigned), limit), 1)
	if len(newest) == 0 {
		return nil
	}
	for _, record := range j.milestones(log, offered, newest[0].Size()) {
		switch sample, listed := j.Lookup(record.Key); {
		case !listed || sample.Size() == newest[0].Size():
		case j.Check(log.ID(), sample.Tree()) == ledger.Consistent:
			if h, ok := j.commonOfTree(sample, commonMarks(log)); ok {
				heads = append(heads, h)
			}
		case IsAsked(log) && ageOf(record) < milestonePolls*poll:
			return heads
		}
	}
	return append(heads, newest...)
}

// milestones returns the roundest that are above one size and not above another, in order.
func (j *Judge) milestones(log *head.Log, above, upTo int64) (records []feed.Record) {
	if above <= 0 || above >= upTo {
		return nil
	}
	left := milestoneSearch
	j.Feed.ScanBack(entry.SizePrefix(entry.KindHead, log.ID(), above+1), entry.SizePrefix(entry.KindHead, log.ID(), upTo+1), func(record feed.Record) bool {
		if record.Marks&commonMarks(log) != 0 && ledger.VerdictOf(record) != ledger.Conflicting {
			records = append(records, record)
		}
		left--
		return left > 0
	})
	slices.Reverse(records)
	records = slices.CompactFunc(records, func(a, b feed.Record) bool { return entry.SizeOf(a.Key) == entry.SizeOf(b.Key) })
	// The highest bit that a step changes is the roundest size that it passes.
	roundness := map[feed.Key]int{}
	for _, record := range records {
		size := entry.SizeOf(record.Key)
		roundness[record.Key], above = bits.Len64(uint64(above^size)), size
	}
	slices.SortStableFunc(records, func(a, b feed.Record) int { return roundness[b.Key] - roundness[a.Key] })
	records = records[:min(len(records), milestonesAtOnce)]
	slices.SortFunc(records, func(a, b feed.Record) int { return cmp.Compare(entry.SizeOf(a.Key), entry.SizeOf(b.Key)) })
	return records
}

// linkMilestones asks the log for the proofs of the next milestones, once for each. Their leads may
// be a poll behind, and without tiles a lead's proof seldom hangs from this auditor's tip.
func (j *Judge) linkMilestones(ctx context.Context, log *head.Log) {
	m := j.Mirrors.Of(log.ID())
	if m == nil || !IsAsked(log) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	var offered int64
	var asked, keys []feed.Key
	j.with(log.ID(), func(d *docket) { offered, asked = d.offered, d.milestones })
	tip, _ := m.Tip()
	for _, record := range j.milestones(log, offered, tip.Size()) {
		if tree, ok := entry.TreeOf(record.Entry); ok && !slices.Contains(asked, record.Key) {
			_ = m.Fetch(ctx, tree) // The head stays open, and is asked about like any other.
		}
		keys = append(keys, record.Key)
	}
	j.with(log.ID(), func(d *docket) { d.milestones = keys })
}

// ageOf is about how long a record has been public.
func ageOf(record feed.Record) time.Duration { return clock.Now().Sub(time.Unix(record.Time, 0)).Abs() }
