package judge

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/home"
	"keelstone.example/treepollen/internal/shared/ledger"
	"keelstone.example/treepollen/internal/shared/mirror"
	"keelstone.example/treepollen/internal/shared/pledge"
)

// A log that nobody polls has the branch that this auditor has cosigned, or else that of another
// auditor, present or past, or else that of the relays. If there is none, it begins at the
// directory's pin, or at the head that a majority of the auditors chooses.

const (
	seekPause, maxSeekPause = 250 * time.Millisecond, time.Second
	// leadsTurns is how many of its own turns an auditor leaves a public head to the log's lead, so that not all ask every node.
	leadsTurns = 3
	// searchPatience is how long a search may fail before that is a problem.
	searchPatience = 30 * time.Second
)

// ErrNoBranch is for a witness call that comes while the search is under way.
var ErrNoBranch = errors.New("this auditor is asking its peers which branch they follow")

var errPinUnlinked = errors.New("the log has linked no head to its pin, which may be wrong")

// branchSearch is the state of the search for one log's branch.
type branchSearch struct {
	running bool
	// public is the largest head of the main lane that has come meanwhile, and last the one that a retired log serves.
	public, last head.Head
	// pinnedUnder is the last directory under which no pledge was found beyond the pin.
	pinnedUnder *directory.Directory
	// failure is that of the last try, and all have failed since failingSince.
	failure      error
	failingSince time.Time
}

// SeeksBranch reports whether this auditor has yet to learn where the branch of a log that nobody polls begins.
func (j *Judge) SeeksBranch(log *head.Log) (seeks bool) {
	if m := j.Mirrors.Of(log.ID()); m != nil && !IsAsked(log) {
		if _, begun := m.Tip(); !begun {
			anchor := m.Anchor()
			seeks = anchor.N == 0 || anchor == log.Pin && j.searchOf(log).pinnedUnder != j.env.Directory.Get()
		}
	}
	return seeks
}

// waitsAtPin reports whether the search has ended at a log's pin, and no signed head is linked to that yet.
func (j *Judge) waitsAtPin(log *head.Log) bool {
	m := j.Mirrors.Of(log.ID())
	if m == nil || IsAsked(log) || log.Pin.N == 0 {
		return false
	}
	_, begun := m.Tip()
	return !begun && m.Anchor() == log.Pin && !j.SeeksBranch(log)
}

// hasWaitedLong reports whether a log's smallest open head is older than searchPatience.
func (j *Judge) hasWaitedLong(log head.LogID) bool {
	return slices.ContainsFunc(j.Unresolved(log, feed.Key{}, 1), func(key feed.Key) bool {
		record, held := j.Feed.Get(key)
		return held && ageOf(record) > searchPatience
	})
}

func (j *Judge) searchOf(log *head.Log) (s branchSearch) {
	j.with(log.ID(), func(d *docket) { s = d.search })
	return s
}

// SearchProblem says why the heads of some logs that nobody polls get no verdicts, if so.
func (j *Judge) SearchProblem() string {
	var origins []string
	var failure error
	for _, log := range j.env.Directory.Get().Logs().All() {
		if s := j.searchOf(log); s.failure != nil && time.Since(s.failingSince) > searchPatience && j.SeeksBranch(log) {
			origins, failure = append(origins, log.Origin), s.failure
		} else if j.waitsAtPin(log) && j.hasWaitedLong(log.ID()) {
			origins, failure = append(origins, log.Origin), errPinUnlinked
		}
	}
	if failure == nil {
		return ""
	}
	return fmt.Sprintf("it has no branch of the logs %q, so it neither cosigns them nor calls a head consistent: %v", origins, failure)
}

func (j *Judge) seekBranches(ctx context.Context) {
	select {
	case <-j.Feed.Ready():
	case <-ctx.Done():
	}
	for turn := 0; ctx.Err() == nil; {
		changed := j.env.Directory.Changed()
		logs := slices.DeleteFunc(slices.Clone(j.env.Directory.Get().Logs().All()), func(log *head.Log) bool { return !j.SeeksBranch(log) })
		if len(logs) > 0 && !j.seek(ctx, logs, turn) {
			turn++
			clock.Sleep(ctx, min(time.Duration(turn)*seekPause, maxSeekPause))
			continue
		}
		turn = 0
		select {
		case <-changed:
		case <-j.unsought:
		case <-ctx.Done():
		}
	}
}

// seek reports whether each log has a branch now, or else nothing to begin one with.
func (j *Judge) seek(ctx context.Context, logs []*head.Log, turn int) bool {
	var mirrors []*mirror.Mirror
	for _, log := range logs {
		if m := j.Mirrors.Of(log.ID()); m != nil {
			mirrors = append(mirrors, m)
		}
	}
	j.Mirrors.Inherit(ctx, j.Mirrors.Sources(), mirrors)
	logs = slices.DeleteFunc(logs, func(log *head.Log) bool { return !j.SeeksBranch(log) })
	tips := j.tipsAtRelays(ctx, logs...)
	var wanted []*head.Log
	var finding sync.WaitGroup
	for _, log := range logs {
		s := j.searchOf(log)
		if h, ok := j.Lookup(j.largestAtRelays(log.ID())); ok && h.Size() >= s.public.Size() || s.public.IsZero() || s.public.Log() != log {
			s.public = h
		}
		if s.public.Size() == 0 && tips[log.ID()].IsZero() && log.Pin.N == 0 && s.failure == nil {
			continue
		}
		if wanted = append(wanted, log); turn >= leadsTurns || j.leads(home.SpotOf(log.ID(), 0)) {
			finding.Go(func() { _ = j.FindBranch(ctx, log, s.public) }) // SearchProblem reports what fails.
		}
	}
	finding.Wait()
	return !slices.ContainsFunc(wanted, j.SeeksBranch)
}

// FindBranch gives a log that nobody polls the branch that the network has. If there is none, it
// proposes the candidate as the first head, unless that is zero.
func (j *Judge) FindBranch(ctx context.Context, log *head.Log, candidate head.Head) (err error) {
	m, running := j.Mirrors.Of(log.ID()), false
	if m == nil || !j.SeeksBranch(log) {
		return nil
	}
	if j.with(log.ID(), func(d *docket) { running, d.search.running = d.search.running, true }); running {
		return ErrNoBranch
	}
	err = j.findBranch(ctx, m, log, candidate)
	j.with(log.ID(), func(d *docket) {
		if err != nil && d.search.failure == nil {
			d.search.failingSince = time.Now()
			j.unsought.Raise()
		}
		d.search.running, d.search.failure = false, err
	})
	return err
}

func (j *Judge) findBranch(ctx context.Context, m *mirror.Mirror, log *head.Log, candidate head.Head) error {
	var asking sync.WaitGroup
	defer must.Wait(&asking)
	asking.Go(func() { candidate = j.preferLastHead(ctx, m, log, candidate) })
	if !m.KnowsPledge() {
		return errors.New("this auditor has yet to read its last pledge")
	}
	// This only counts the auditors, which is cheaper than what follows.
	d := j.env.Directory.Get()
	roll, err := j.move(ctx, d, motion{Log: log.ID(), Serial: d.Serial()})
	if err != nil && log.Pin.N == 0 {
		return err
	}
	if roll.follower != "" && roll.follower != j.env.Self {
		j.Mirrors.Inherit(ctx, []string{roll.follower}, []*mirror.Mirror{m})
	}
	if !j.SeeksBranch(log) {
		return nil
	}
	first, err := j.earlierBranch(ctx, log)
	switch asking.Wait(); {
	case err != nil:
		return err
	case log.Pin.N > 0 && (first.IsOverruled(d, log) || first.Tree.N < log.Pin.N):
		j.with(log.ID(), func(docket *docket) { docket.search.pinnedUnder = d })
		if !candidate.IsZero() && candidate.Tree() == log.Pin {
			m.Adopt(candidate)
		}
		return nil
	case first.Tree.N > 0:
	case candidate.Size() == 0:
		return nil
	default:
		if first, err = j.elect(ctx, d, roll.round, pledge.ClaimOf(candidate)); err != nil {
			return err
		}
	}
	j.beginAt(m, log, first)
	return nil
}

// earlierBranch returns the largest tree that any auditor has pledged, or else the relays' tip.
func (j *Judge) earlierBranch(ctx context.Context, log *head.Log) (pledge.Claim, error) {
	tips := make(chan head.Head, 1)
	go func() { tips <- j.tipAtRelays(ctx, log) }()
	pledged, err := pledge.Survey(ctx, j.env, log.ID())
	if tip := <-tips; pledged.Tree.N == 0 && !tip.IsZero() && log.Pin.N == 0 {
		pledged = pledge.ClaimOf(tip)
	}
	return pledged, err
}

// beginAt publishes the first head, which makes the other auditors ask for the branch.
func (j *Judge) beginAt(m *mirror.Mirror, log *head.Log, first pledge.Claim) {
	if !j.SeeksBranch(log) {
		return
	}
	h, err := j.env.Directory.Get().Logs().Open(first.Checkpoint)
	if m.Bind(first.Tree, h, first.Lineage); err == nil {
		j.announce(feed.Main, now(h))
	}
}

// preferLastHead replaces a client's head by the one that a retired log serves. That is made
// public at once, since forks are proven against it even without a branch.
func (j *Judge) preferLastHead(ctx context.Context, m *mirror.Mirror, log *head.Log, candidate head.Head) head.Head {
	if log.URL == "" || candidate.IsZero() {
		return candidate
	}
	if last := j.searchOf(log).last; !last.IsZero() && last.Log() == log {
		return last
	}
	ctx, cancel := context.WithTimeout(ctx, relaysLimit)
	defer cancel()
	last, err := m.AskLatest(ctx)
	if err != nil || last.Size() == 0 {
		return candidate
	}
	j.with(log.ID(), func(d *docket) { d.search.last = last })
	j.publish(feed.Main, now(last))
	return last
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

// extendBranch follows the proofs that a log which nobody polls gave witnesses. With propose, the
// head may begin its branch. One of the other lane never does: it may be a known fork.
func (j *Judge) extendBranch(p ledger.Public, propose bool) {
	m := j.Mirrors.Of(p.Head.LogID())
	if m == nil || IsAsked(p.Head.Log()) || p.Head.Size() == 0 {
		return
	}
	if seeks := j.SeeksBranch(p.Head.Log()); propose && seeks {
		j.with(p.Head.LogID(), func(d *docket) {
			if p.Head.Size() > d.search.public.Size() {
				d.search.public = p.Head
			}
		})
		j.unsought.Raise()
	} else if !seeks && m.Anchor() == p.Head.Tree() {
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
