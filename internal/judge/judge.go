// Package judge holds public heads against the node's mirrors.
//
// A head is consistent if the mirror has its root at its size, conflicting if
// evidence sets it against the mirror's branch, and unresolved otherwise. A
// proof that fails or never comes leaves a head unresolved: only two signed
// heads and proofs that verify make a fork.
package judge

import (
	"context"
	"sync"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/entry"
	"keelstone.example/treepollen/internal/feed"
	"keelstone.example/treepollen/internal/host"
	"keelstone.example/treepollen/internal/kv"
	"keelstone.example/treepollen/internal/mirror"
)

// Verdict is a head's relation to the branch that this node follows. It is
// stored in the marks of the head's record.
type Verdict feed.Marks

// The verdicts.
const (
	Unresolved  Verdict = 0
	Consistent  Verdict = 2
	Conflicting Verdict = 4
)

// VerdictOf is the verdict that a record has been given.
func VerdictOf(record feed.Record) Verdict {
	return Verdict(record.Marks) & (Consistent | Conflicting)
}

// IsHearsay reports whether auditors may lack a head although this relay has it. It then covers
// nothing and counts as never seen, so that it is published again, under an honest stamp.
func IsHearsay(record feed.Record) bool {
	return record.Marks&(feed.Hearsay|feed.Settled) == feed.Hearsay
}

func (j *Judge) isHearsay(key feed.Key) bool {
	record, _ := j.Feed.Get(key)
	return IsHearsay(record)
}

// Options says what a Judge works with.
type Options struct {
	Feed    *feed.Store
	Mirrors *mirror.Set
	// Share, if set, lets the judge ask logs for proofs, and takes those that
	// other nodes can use.
	Share func(mirror.Link)
	// Publish puts a head on the feed under this node's stamp: its tip, before evidence makes
	// it public, or a referred head.
	Publish func(head.Head)
	// Held is told of each head when it first becomes public here.
	Held func(h head.Head, verdict Verdict, since int64)
}

// Judge gives verdicts on public heads and keeps the evidence.
type Judge struct {
	env host.Env
	Options
	asker *asker
	// loadedUnder is the serial of the directory at the last load.
	loadedUnder uint64

	// deciding orders the changes of verdicts and evidence.
	deciding sync.Mutex

	mu   sync.Mutex
	logs map[head.LogID]*docket
}

// docket is what is kept in memory about one log.
type docket struct {
	unresolved int
	recent     []head.Head // By size.
	links      []waitingLink
	// evidence has the hash of each piece that was verified in this run.
	evidence map[feed.Key][32]byte
	// accused has the first head of each piece, from before it is stored.
	accused map[feed.Key]struct{}
	// opponents leads from each head in evidence to the other.
	opponents map[feed.Key]feed.Key
	// refuted has the heads that evidence sets against this node's branch.
	refuted map[feed.Key]bool
}

// New loads what the store holds. It verifies all evidence again.
func New(env host.Env, options Options) *Judge {
	j := &Judge{env: env, Options: options, logs: map[head.LogID]*docket{}}
	j.asker = newAsker(j)
	j.scanOpen(nil, nil, func(key feed.Key) bool {
		j.docketOf(entry.LogOf(key)).unresolved++
		return true
	})
	j.loadedUnder = env.Directory.Get().Serial()
	j.load()
	return j
}

// load takes in what is on disk, verifies under the directory, and is not in memory yet.
func (j *Judge) load() {
	for _, log := range j.env.Directory.Get().Logs().All() {
		j.loadRecent(log.ID())
	}
	j.holdInvolved(j.loadEvidence())
}

// Run finishes what a crash interrupted, and asks logs for proofs if it may.
func (j *Judge) Run(ctx context.Context) {
	var asking sync.WaitGroup
	defer asking.Wait()
	if j.Share != nil {
		asking.Go(func() { j.asker.run(ctx) })
	}
	// A new directory may bring back a log or a key that was missing at the start.
	for ctx.Err() == nil {
		changed := j.env.Directory.Changed()
		if serial := j.env.Directory.Get().Serial(); serial != j.loadedUnder {
			j.loadedUnder = serial
			j.load()
		}
		for _, log := range j.env.Directory.Get().Logs().All() {
			j.reopen(log.ID())
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// docketOf needs j.mu, except before Run.
func (j *Judge) docketOf(log head.LogID) *docket {
	if j.logs[log] == nil {
		j.logs[log] = &docket{
			evidence: map[feed.Key][32]byte{}, accused: map[feed.Key]struct{}{},
			opponents: map[feed.Key]feed.Key{}, refuted: map[feed.Key]bool{},
		}
	}
	return j.logs[log]
}

func (j *Judge) withDocket(log head.LogID, use func(*docket)) {
	j.mu.Lock()
	defer j.mu.Unlock()
	use(j.docketOf(log))
}

// Check compares a tree with the mirror. It changes nothing, so it is safe for
// a head that is not public.
func (j *Judge) Check(log head.LogID, tree head.Tree) Verdict {
	if tree.N == 0 && tree.Hash == head.EmptyRoot() {
		return Consistent
	}
	m := j.Mirrors.Of(log)
	if m == nil {
		return Unresolved
	}
	switch root, known := m.RootAt(tree.N); {
	case !known:
		return Unresolved
	case root == tree.Hash:
		return Consistent
	default:
		return Conflicting
	}
}

// Public is a head to Hold, with its entry on the feed.
type Public struct {
	Head head.Head
	feed.Addition
}

// Hold stores public heads and judges them. They are durable on return.
func (j *Judge) Hold(heads []Public) {
	additions := make([]feed.Addition, len(heads))
	verdicts := map[int]Verdict{}
	for i, p := range heads {
		verdict := j.Check(p.Head.LogID(), p.Head.Tree())
		additions[i] = p.Addition
		if verdict == Consistent {
			additions[i].Marks |= feed.Marks(Consistent)
		}
		additions[i].Along = func(b *kv.Batch) {
			// Any other head stays open until its evidence is stored too.
			if verdicts[i] = verdict; verdict != Consistent {
				b.Set(openKey(p.Key), nil)
				j.withDocket(p.Head.LogID(), func(d *docket) { d.unresolved++ })
			}
		}
	}
	j.Feed.Append(additions)

	var open []head.Head
	for i, p := range heads {
		verdict, isNew := verdicts[i]
		if !isNew {
			if p.FirstHand {
				j.Confirmed([]feed.Key{p.Key})
			}
			continue
		}
		if j.Held(p.Head, verdict, p.Time); verdict == Consistent {
			j.noteConsistent(p.Head)
		} else {
			open = append(open, p.Head)
		}
	}
	j.decide(open)
}

// Counts returns how many pieces of evidence and unresolved heads a log has.
func (j *Judge) Counts(log head.LogID) (forks, unresolved int) {
	j.withDocket(log, func(d *docket) { forks, unresolved = len(d.evidence), d.unresolved })
	return forks, unresolved
}

// Lookup returns the stored head of a key.
func (j *Judge) Lookup(key feed.Key) (head.Head, Verdict, bool) {
	record, ok := j.Feed.Get(key)
	if !ok {
		return head.Head{}, Unresolved, false
	}
	h, ok := entry.OpenHead(j.env.Directory.Get().Logs(), record)
	return h, VerdictOf(record), ok
}
