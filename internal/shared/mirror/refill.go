package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
)

// linkWait is how long a peer's hashes may fail to hang from this node's. Two tips of one branch
// share hashes within a few polls, and those of two branches may never. Hashes that are owed are waited for beyond that.
const linkWait, maxLinkPause = 10 * time.Second, time.Minute

// firstPollWait is how long a start leaves it to the log to move the tip, before another auditor may.
// It leaves it longer to begin a branch.
const firstPollWait, firstTipWait = 3 * time.Second, 10 * time.Second

// errPartlyLinked is errUnlinked between two branches that may have their older hashes in common.
var errPartlyLinked = fmt.Errorf("in part: %w", errUnlinked)

// Refiller lets a starting auditor take at once, and know that it has, what Run copies at leisure.
type Refiller struct {
	Archives *Archives
	// Forked, if set, names the logs that are proven to have forked. Their auditors may be on two branches.
	Forked func() []string
	// Refuted, if set, gives the trees that evidence sets against this auditor's branch, in order of size.
	Refuted func(head.LogID) []head.Tree

	set     *Set
	started time.Time
	// tipsDue counts from its first call.
	tipsDue func() time.Time
	// turns keeps two peers from sending the same hashes.
	turns sync.Map // *Mirror → chan struct{}
	// unlinked has the logs that have long held up another auditor's hashes.
	unlinked sync.Map // its name → their origins
}

// NewRefiller makes the Refiller of an auditor's mirrors.
func NewRefiller(s *Set) *Refiller {
	tipsDue := sync.OnceValue(func() time.Time { return time.Now().Add(firstTipWait) })
	return &Refiller{set: s, started: time.Now(), tipsDue: tipsDue, Archives: &Archives{set: s, trades: map[head.LogID]map[string]trade{}}}
}

// From returns once this auditor has the hashes that another can give it. A relay has only its archives to give.
// With all, the other counts on this one to keep them: the crumbs come too, and it waits until the log has linked the two branches.
func (r *Refiller) From(ctx context.Context, source string, all bool) error {
	s := r.set
	for _, m := range s.allKept() { // Each change of auditors comes by here.
		m.mu.Lock()
		m.noteLegacy()
		m.noteCompany()
		m.mu.Unlock()
	}
	s.awaitPledges(ctx)
	if !s.isAuditor(source) {
		s.regainPledges(ctx, source)
		return r.Archives.Trade(ctx, source)
	}
	for _, m := range s.all() {
		if log, listed := m.log(); listed && s.polls(log) {
			clock.SleepOrWake(ctx, time.Until(r.pollDue(ctx, m)), m.tried)
		}
	}
	for behind := s.allKept(); len(behind) > 0; {
		moved, err := s.ask(ctx, source, behind, false)
		if err != nil && !errors.Is(err, errUnlinked) {
			return err
		}
		// One reply may not have room for every log.
		if behind = slices.DeleteFunc(behind, func(m *Mirror) bool { _, begun := m.Tip(); return begun }); !moved {
			break
		}
	}
	if all {
		if err := s.copyLost(ctx, source); err != nil {
			return err
		}
	}
	return r.refillAll(ctx, source, all)
}

func (r *Refiller) refillAll(ctx context.Context, source string, all bool) error {
	defer r.unlinked.Delete(source)
	tips := firstTips{}
	left, err := r.set.worthAsking(ctx, source, r.set.allKept(), all)
	if err != nil {
		return err
	}
	for began := time.Now(); ; {
		var unlinked []*Mirror
		for _, m := range left {
			switch err := r.refill(ctx, m, source, all, tips); {
			case errors.Is(err, errPartlyLinked) && m.isRetired() && time.Since(began) > linkWait: // It will link no last tips.
			case errors.Is(err, errUnlinked):
				unlinked = append(unlinked, m)
			case err != nil:
				return err
			}
		}
		left = unlinked
		if time.Since(began) > linkWait {
			origins := r.stillOwed(ctx, source, left, tips)
			if !all || len(origins) == 0 {
				return ctx.Err()
			}
			r.unlinked.Store(source, origins)
		}
		if len(left) == 0 || !clock.Sleep(ctx, min(max(followEvery, time.Since(began)/10), maxLinkPause)) {
			return ctx.Err()
		}
	}
}

// firstTips has another auditor's tips as a refill first saw them. Its later ones may always be ahead.
type firstTips map[*Mirror]head.Tree

// stillOwed leaves out the logs on which source is known to follow another branch. An old fork alone does not show that.
func (r *Refiller) stillOwed(ctx context.Context, source string, mirrors []*Mirror, tips firstTips) (origins []string) {
	for _, m := range mirrors {
		log, listed := m.log()
		if listed && (len(r.linkable([]*Mirror{m})) > 0 || !r.isOnRefutedBranch(ctx, m, source, tips[m]) && !m.hasPartedFrom(ctx, source, tips[m])) {
			origins = append(origins, log.Origin)
		}
	}
	return origins
}

// isOnRefutedBranch goes by evidence, since a new disk may have no root of its branch but the pledged one.
func (r *Refiller) isOnRefutedBranch(ctx context.Context, m *Mirror, source string, theirs head.Tree) bool {
	if r.Refuted == nil {
		return false
	}
	trees := slices.DeleteFunc(r.Refuted(m.shelf.log), func(tree head.Tree) bool { return tree.N > theirs.N })
	return slices.Contains(trees, theirs) || len(trees) > 0 && m.hears(ctx, source, shares, trees[len(trees)-1])
}

// hasPartedFrom has whichever of two auditors is ahead look at the other's tip.
func (m *Mirror) hasPartedFrom(ctx context.Context, source string, theirs head.Tree) bool {
	own, begun := m.Tip()
	if !begun || theirs.N == 0 {
		return false
	}
	if theirs.N <= own.Size() {
		root, known := m.RootAt(theirs.N)
		return known && root != theirs.Hash
	}
	return m.hears(ctx, source, refutes, own.Tree())
}

// hears reports whether source has that opinion of a tree.
func (m *Mirror) hears(ctx context.Context, source string, wanted opinion, tree head.Tree) bool {
	said, _ := callOnce(ctx, m.set, askOpinions, source, []Anchor{{m.shelf.log, tree}}) // The next round asks again.
	return slices.Contains(said, wanted)
}

func (m *Mirror) isRetired() bool {
	log, listed := m.log()
	return listed && log.Retired
}

// Problem says for which hashes this auditor must not look replaceable, if any.
func (r *Refiller) Problem() string {
	var origins []string
	for _, stored := range r.unlinked.Range {
		unlinked, _ := stored.([]string)
		origins = append(origins, unlinked...)
	}
	d := r.set.env.Directory.Get()
	for _, m := range r.set.all() {
		if _, begun := m.Tip(); m.awaitsLink.Load() || !begun && r.Archives.untaken(m.shelf.log) > d.Sizing().F+d.LeavingLiars() {
			origins = append(origins, r.linkable([]*Mirror{m})...)
		}
	}
	if len(origins) == 0 {
		return cmp.Or(r.Archives.Problem(), r.set.belowPledgeProblem())
	}
	slices.Sort(origins)
	return fmt.Sprintf("it cannot link older hashes to its branch: the logs %q must serve proofs under a listed key and a true pin, and their newest checkpoints. One that has shut down must be retired, or failing that removed", slices.Compact(origins))
}

// linkable names the logs that may yet link two auditors' branches. A wait for any other would never end.
func (r *Refiller) linkable(mirrors []*Mirror) (origins []string) {
	for _, m := range mirrors {
		if log, listed := m.log(); listed && (r.Forked == nil || !slices.Contains(r.Forked(), log.Origin)) {
			origins = append(origins, log.Origin)
		}
	}
	return origins
}

// reach returns errUnlinked if another auditor's tip is beyond this one's, and neither that auditor nor the polls lead there.
func (m *Mirror) reach(ctx context.Context, source string, tips firstTips) error {
	mirrors := []*Mirror{m}
	open, reply, err := m.set.call(ctx, source, mirrors, false)
	if err != nil || len(reply.News) == 0 {
		return err
	}
	if _, err := m.set.takeReply(source, mirrors, open, reply); err != nil && !errors.Is(err, errUnlinked) {
		return err
	}
	theirs, err := m.set.openTip(reply.News[0].Tip, true)
	if _, seen := tips[m]; err == nil && !seen {
		tips[m] = theirs.Tree()
	}
	owed := tips[m].N
	if !m.set.env.Directory.Get().IsLeaving(source) {
		owed = min(owed, reply.News[0].Outlived)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.shown.IsZero() {
		return errUnlinked
	}
	if err == nil && theirs.Size() > m.branch.size() && m.takesWordOf(source, theirs) {
		return errPartlyLinked
	}
	// The log may have gone back, and the later hashes would go with that auditor.
	if owed > m.branch.size() {
		return errPartlyLinked
	}
	return nil
}

// pollDue is when a mirror's first poll has had its time. Without a tip, that begins only once the pledge is read.
func (r *Refiller) pollDue(ctx context.Context, m *Mirror) time.Time {
	if m.awaitPledge(ctx); m.hasBegun() {
		return r.started.Add(firstPollWait)
	}
	return r.tipsDue()
}

func (r *Refiller) refill(ctx context.Context, m *Mirror, source string, all bool, tips firstTips) error {
	stored, _ := r.turns.LoadOrStore(m, make(chan struct{}, 1))
	turn, _ := stored.(chan struct{})
	select {
	case turn <- struct{}{}:
		defer func() { <-turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if err := m.copyUnhung(ctx, source); err != nil {
		return err
	}
	var unreached error
	if all {
		unreached = m.reach(ctx, source, tips)
	}
	for shrank := true; shrank; {
		var err error
		if shrank, err = m.copyPage(ctx, source); err != nil {
			return err
		}
	}
	if _, begun := m.Tip(); !begun || !all {
		return unreached
	}
	if err := cmp.Or(m.copyCrumbs(ctx, source), unreached); err != nil {
		return err
	}
	m.endVisit(source)
	return nil
}
