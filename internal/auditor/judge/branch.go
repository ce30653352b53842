package judge

import (
	"context"
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
	"keelstone.example/treepollen/internal/shared/mirror"
)

// A log that nobody polls has the branch that this auditor has cosigned, or else that of the
// other auditors. Only if there is neither does a public head begin it: that may be anyone's.

const (
	peersAsked   = 4
	inheritPause = 250 * time.Millisecond
)

// SeeksBranch reports whether this auditor has yet to learn if a log that nobody polls has a branch.
func (j *Judge) SeeksBranch(log *head.Log) (seeks bool) {
	if m := j.Mirrors.Of(log.ID()); m != nil && !IsAsked(log) {
		if _, begun := m.Tip(); !begun {
			j.with(log.ID(), func(d *docket) { seeks = !d.sought })
		}
	}
	return seeks
}

func (j *Judge) seekBranches(ctx context.Context) {
	select {
	case <-j.Feed.Ready():
	case <-ctx.Done():
	}
	for ctx.Err() == nil {
		changed := j.env.Directory.Changed()
		logs := slices.DeleteFunc(slices.Clone(j.env.Directory.Get().Logs().All()), func(log *head.Log) bool { return !j.SeeksBranch(log) })
		if len(logs) > 0 && !j.seek(ctx, logs) {
			clock.Sleep(ctx, inheritPause)
			continue
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (j *Judge) seek(ctx context.Context, logs []*head.Log) bool {
	var mirrors []*mirror.Mirror
	for _, log := range logs {
		if m := j.Mirrors.Of(log.ID()); m != nil {
			mirrors = append(mirrors, m)
		}
	}
	auditors, _ := j.Feed.Upstream()
	if !j.Mirrors.Inherit(ctx, auditors[:min(len(auditors), peersAsked)], mirrors) {
		return false
	}
	for _, log := range logs {
		j.with(log.ID(), func(d *docket) { d.sought = true })
		// Heads that came meanwhile do not come again.
		prefix := entry.Prefix(entry.KindHead, log.ID())
		var largest feed.Key
		j.Feed.ScanBack(prefix, kv.End(prefix), func(record feed.Record) bool {
			if record.Marks&atRelays != 0 {
				largest = record.Key
			}
			return largest != record.Key
		})
		if h, ok := j.Lookup(largest); ok {
			j.extendBranch(ledger.Public{Head: h}, true)
		}
	}
	return true
}

// extendBranch follows the proofs that a log which nobody polls gave witnesses. With adopt, its
// first head begins its branch. A head of the other lane never does: it may be a known fork.
func (j *Judge) extendBranch(p ledger.Public, adopt bool) {
	m := j.Mirrors.Of(p.Head.LogID())
	if m == nil || IsAsked(p.Head.Log()) || p.Head.Size() == 0 {
		return
	}
	if adopt && !j.SeeksBranch(p.Head.Log()) {
		m.Adopt(p.Head)
	}
	if _, begun := m.Tip(); !begun {
		return
	}
	if link, given := witnessLink(p.Head.Tree(), p.Bridge); given {
		m.Learn(mirror.Link{From: link.From, To: p.Head, Proof: link.Proof})
	}
}

// extendBack keeps the proof that came with a consistent head, which may have been ahead of the
// branch then. That gives the head before it its verdict, and so on back.
func (j *Judge) extendBack(h head.Head) {
	if record, held := j.Feed.Get(entry.HeadKey(h)); held && !IsAsked(h.Log()) {
		link := linkIn(record)
		j.graft(h.LogID(), &link)
	}
}
