package judge

import (
	"context"
	"slices"
	"sync"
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
// other auditors, or else that of the relays, or else the one that it serves although it is retired.
// Only if there is none does a public head begin it: that may be anyone's.

const inheritPause, maxInheritPause = 250 * time.Millisecond, time.Second

// SeeksBranch reports whether this auditor has yet to learn if a log that nobody polls has a branch.
func (j *Judge) SeeksBranch(log *head.Log) (seeks bool) {
	if m := j.Mirrors.Of(log.ID()); m != nil && !IsAsked(log) {
		if _, begun := m.Tip(); !begun {
			j.with(log.ID(), func(d *docket) { seeks = !d.sought })
		}
	}
	return seeks
}

// Both marks stay over restarts. A store from before them has neither, and is no newcomer's.
var (
	newcomerKey    = kv.Key(kv.SpaceJudge, []byte("newcomer"))
	establishedKey = kv.Key(kv.SpaceJudge, []byte("established"))
)

// isNewcomer reports whether this disk has yet to learn which logs have branches.
func (j *Judge) isNewcomer() bool {
	_, began := j.env.Store.Get(newcomerKey)
	_, ended := j.env.Store.Get(establishedKey)
	return began && !ended
}

// mark needs no sync: a crash that loses it loses all later writes too.
func (j *Judge) mark(key []byte) {
	if _, marked := j.env.Store.Get(key); !marked {
		var b kv.Batch
		b.Set(key, nil)
		j.env.Store.Write(&b)
	}
}

func (j *Judge) establish() {
	j.mark(establishedKey)
	j.Mirrors.SetNewcomer(false)
}

func (j *Judge) noteEmptyDisk() {
	if j.Feed.End() == 0 {
		j.mark(newcomerKey)
	}
	j.Mirrors.SetNewcomer(true) // On any disk, a log may have got its branch while this auditor was away.
}

func (j *Judge) seekBranches(ctx context.Context) {
	select {
	case <-j.Feed.Ready():
	case <-ctx.Done():
	}
	if j.Feed.IsFounder() {
		j.establish()
	}
	looked := map[head.LogID]bool{}
	for pause := inheritPause; ctx.Err() == nil; {
		changed := j.env.Directory.Changed()
		logs := slices.DeleteFunc(slices.Clone(j.env.Directory.Get().Logs().All()), func(log *head.Log) bool { return !j.SeeksBranch(log) })
		for _, log := range logs {
			// A public head that was there before the search began may have begun a branch elsewhere.
			if !looked[log.ID()] && (j.largestAtRelays(log.ID()) != feed.Key{} || j.isNewcomer()) {
				j.with(log.ID(), func(d *docket) { d.missed = true })
			}
			looked[log.ID()] = true
		}
		if len(logs) > 0 && !j.seek(ctx, logs) {
			clock.Sleep(ctx, pause)
			pause = min(2*pause, maxInheritPause)
			continue
		}
		j.establish()
		pause = inheritPause
		select {
		case <-changed:
		case <-j.unsought:
		case <-ctx.Done():
		}
	}
}

// seekAgain has the other auditors asked before one of these heads begins a branch. After a
// partition, the head at which theirs began need not be the first to come.
func (j *Judge) seekAgain(heads []ledger.Public, fromAuditor bool) {
	for _, p := range heads {
		if m := j.Mirrors.Of(p.Head.LogID()); m != nil && !IsAsked(p.Head.Log()) && p.Head.Size() > 0 && m.Anchor().N == 0 {
			j.with(p.Head.LogID(), func(d *docket) { d.sought, d.missed = false, d.missed || fromAuditor })
			j.unsought.Raise()
		}
	}
}

// seek reports whether each log has a branch now, or may begin one. A missed log needs the other auditors' word for that.
func (j *Judge) seek(ctx context.Context, logs []*head.Log) bool {
	var mirrors []*mirror.Mirror
	for _, log := range logs {
		if m := j.Mirrors.Of(log.ID()); m != nil {
			mirrors = append(mirrors, m)
		}
	}
	sure := j.Mirrors.Inherit(ctx, j.Mirrors.OtherAuditors(), mirrors)
	done, mayBegin := true, ctx.Err() == nil && !j.Mirrors.MayLackPledges()
	free := slices.DeleteFunc(slices.Clone(logs), func(log *head.Log) (waits bool) {
		j.with(log.ID(), func(d *docket) { waits = d.missed && !sure })
		return waits
	})
	mayBegin = mayBegin && (j.inheritFromRelays(ctx, free) || !j.isNewcomer())
	if mayBegin {
		j.beginAtLastHeads(ctx, free)
	}
	for _, log := range logs {
		m := j.Mirrors.Of(log.ID())
		sought := m != nil && m.Anchor().N > 0
		j.with(log.ID(), func(d *docket) {
			sought = sought || mayBegin && (sure || !d.missed)
			d.sought = sought
		})
		if !sought {
			done = false
			continue
		}
		// Heads that came meanwhile do not come again.
		if h, ok := j.Lookup(j.largestAtRelays(log.ID())); ok {
			j.extendBranch(ledger.Public{Head: h}, true)
		}
	}
	return done
}

// beginAtLastHeads asks each retired log for its own head, if a client's would begin its branch.
func (j *Judge) beginAtLastHeads(ctx context.Context, logs []*head.Log) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	var asking sync.WaitGroup
	defer asking.Wait()
	for _, log := range logs {
		if m := j.Mirrors.Of(log.ID()); m != nil && m.Anchor().N == 0 && j.largestAtRelays(log.ID()) != (feed.Key{}) {
			asking.Go(func() { j.beginAt(m, lastHeadOf(ctx, m, log)) })
		}
	}
}

// lastHeadOf is zero for a log that has no url, or does not answer.
func lastHeadOf(ctx context.Context, m *mirror.Mirror, log *head.Log) head.Head {
	if log.URL != "" {
		if last, err := m.AskLatest(ctx); err == nil {
			return last
		}
	}
	return head.Head{}
}

func (j *Judge) beginAt(m *mirror.Mirror, last head.Head) {
	if !last.IsZero() && last.Size() > 0 && m.Anchor().N == 0 && m.Adopt(last) {
		j.publish(feed.Main, now(last))
	}
}

func (j *Judge) largestAtRelays(log head.LogID) (largest feed.Key) {
	prefix := entry.Prefix(entry.KindHead, log)
	j.Feed.ScanBack(prefix, kv.End(prefix), func(record feed.Record) bool {
		if record.Marks&atRelays != 0 {
			largest = record.Key
		}
		return largest != record.Key
	})
	return largest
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
