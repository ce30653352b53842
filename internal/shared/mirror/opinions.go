package mirror

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
)

// An auditor that a log does not answer follows another, to which the log may have lied. So it first
// asks the rest what the log shows them. Of a dark log they have no opinion, and its last hashes spread.

const askOpinions peer.Method[[]Anchor, []opinion] = "mirror.opinions"

const (
	// maxOpinions is how many auditors are asked.
	maxOpinions = 8
	// opinionPolls is how many intervals an auditor gives its polls to reach a tree, but no longer than longPoll.
	opinionPolls = 2
	// opinionSlack is what the caller waits beyond that.
	opinionSlack = 2 * time.Second
)

// opinion is what an auditor makes of another's tip.
type opinion int8

const (
	// refutes: it has another root there. disputes: the log, which answers it, does not show the tip.
	refutes opinion = iota - 2
	disputes
	cannotTell
	shares
)

func (s *Set) opinionWait() time.Duration { return min(opinionPolls*s.timing().Poll, longPoll) }

// noteDisputes marks each tip of a reply that would be taken on its sender's word, unless more auditors share than dispute it.
func (s *Set) noteDisputes(ctx context.Context, source string, reply FollowReply) {
	var tips []Anchor
	var mirrors []*Mirror
	for _, news := range reply.News {
		if tip, err := s.openTip(news.Tip, true); err == nil && news.Row != nil {
			if m := s.Of(tip.LogID()); m != nil && m.needsOpinions(tip) {
				tips, mirrors = append(tips, Anchor{tip.LogID(), tip.Tree()}), append(mirrors, m)
			}
		}
	}
	if len(tips) == 0 {
		return
	}
	for i, sum := range s.sumOpinions(ctx, source, tips) {
		m := mirrors[i]
		m.mu.Lock()
		if delete(m.disputed, source); sum+shares <= 0 || ctx.Err() != nil {
			m.disputed[source] = tips[i].Tree
		}
		m.mu.Unlock()
	}
}

func (m *Mirror) needsOpinions(tip head.Head) bool {
	log, listed := m.log()
	m.mu.Lock()
	defer m.mu.Unlock()
	return listed && m.set.polls(log) && tip.Size() > m.branch.size() && !m.followsLog()
}

// sumOpinions asks auditors other than source.
func (s *Set) sumOpinions(ctx context.Context, source string, tips []Anchor) []opinion {
	ctx, cancel := context.WithTimeout(ctx, s.opinionWait()+opinionSlack)
	defer cancel()
	names := slices.DeleteFunc(slices.Clone(s.Sources()), func(name string) bool { return name == source })
	ask := func(ctx context.Context, name string) ([]opinion, error) {
		return askOpinions.Call(ctx, s.env.Net, name, tips)
	}
	sums := make([]opinion, len(tips))
	for _, reply := range peer.Gather(ctx, names[:min(len(names), maxOpinions)], ask) {
		for i := range min(len(reply), len(sums)) {
			sums[i] += max(reply[i], disputes)
		}
	}
	return sums
}

func (s *Set) serveOpinions(ctx context.Context, _ string, tips []Anchor) ([]opinion, error) {
	opinions := make([]opinion, len(tips))
	waitCtx, cancel := context.WithTimeout(ctx, s.opinionWait())
	defer cancel()
	var forming sync.WaitGroup
	seen := map[head.LogID]bool{} // A call costs each log at most one question.
	for i, tip := range tips {
		if m := s.Of(tip.Log); m != nil && !seen[tip.Log] {
			seen[tip.Log] = true
			forming.Go(func() { opinions[i] = m.formOpinion(waitCtx, tip.Tree) })
		}
	}
	forming.Wait()
	return opinions, ctx.Err()
}

// formOpinion gives the log until ctx ends to show a tree. Polls may pass its size without learning the root there.
func (m *Mirror) formOpinion(ctx context.Context, tree head.Tree) opinion {
	for asked := false; m.opinionOf(tree) == disputes; {
		if _, known := m.RootAt(max(tree.N, 0)); !known && !asked {
			link, err := m.AskPrefix(ctx, tree)
			if err == nil && link.From == tree {
				return shares
			} else if err == nil {
				return refutes
			}
			asked = !errors.Is(err, errNotReached)
		}
		if !clock.Sleep(ctx, recheck) {
			break
		}
	}
	return m.opinionOf(tree)
}

func (m *Mirror) opinionOf(tree head.Tree) opinion {
	root, known := m.RootAt(max(tree.N, 0))
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case known && root == tree.Hash:
		return shares
	case known:
		return refutes
	case !m.shown.IsZero() && m.followsLog():
		return disputes
	}
	return cannotTell
}
