package mirror

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	// followEvery is the least time between a relay's calls, so that logs share a reply and a sync.
	followEvery = time.Second
	callTimeout = 15 * time.Second
)

var (
	errBadRow       = errors.New("the hashes do not fit the signed head")
	errOffPledge    = errors.New("the head is not known to extend this auditor's pledge")
	errPledgeUnread = fmt.Errorf("%w, which it has yet to read", errOffPledge)
	errUnlinked     = errors.New("the auditors' head is not known to be on the branch that this relay follows")
)

// follow keeps a relay's mirrors up with its auditors'. It stays with one for as
// long as that leads somewhere: auditors poll at different moments, and without
// tiles each knows only the sizes that it has polled itself.
func (s *Set) follow(ctx context.Context) {
	var (
		source string
		gained time.Time
	)
	for began := (time.Time{}); clock.Sleep(ctx, followEvery-min(time.Since(began), followEvery)); {
		began = time.Now()
		names, auditors := s.upstream()
		if len(names) == 0 {
			began = began.Add(-followEvery * 3 / 4) // nothing was sent, and at start one is soon in touch
			continue
		}
		if !slices.Contains(names, source) {
			source, gained = names[0], began
		}
		moved, err := s.ask(ctx, source, s.all(), true)
		if moved && err == nil {
			gained = time.Now()
		}
		// A relay may be a liar that passes on only some logs, so relays take turns.
		if err != nil && !errors.Is(err, errUnlinked) || !auditors || time.Since(gained) >= s.timing().Grace/4 {
			source, gained = after(names, source), time.Now()
		}
	}
}

// upstream names the nodes to take hashes from, and reports whether they are auditors.
func (s *Set) upstream() (names []string, auditors bool) {
	if s.options.Auditor {
		return s.Sources(), true
	}
	if s.options.Upstream == nil {
		return nil, false
	}
	names, relays := s.options.Upstream()
	if len(names) == 0 {
		return relays, false
	}
	return names, true
}

// after goes round names, from the first if last is not among them.
func after(names []string, last string) string {
	return names[(slices.Index(names, last)+1)%len(names)]
}

// catchUp lets an auditor follow the others on the logs that it cannot follow itself.
func (s *Set) catchUp(ctx context.Context) {
	// A new directory may have a shorter poll.
	for source, relay := "", ""; clock.SleepOrWake(ctx, spreadPolls*s.timing().Poll, s.env.Directory.Changed()); {
		behind := slices.DeleteFunc(s.all(), (*Mirror).isCurrent)
		if names := s.Sources(); len(names) > 0 && len(behind) > 0 {
			source = after(names, source)
			_, _ = s.ask(peer.Brief(ctx), source, behind, false) // the next round asks another
		}
		if names := s.env.Directory.Get().Sources(s.env.Self, directory.Relay); len(names) > 0 {
			relay = after(names, relay)
			s.regainPledges(peer.Brief(ctx), relay)
		}
	}
}

func (m *Mirror) isCurrent() bool {
	log, listed := m.log()
	m.mu.Lock()
	defer m.mu.Unlock()
	return !listed || m.set.polls(log) && time.Since(m.current) < spreadPolls*m.interval(log)
}

// ask makes one Follow call for some mirrors, and reports whether any moved.
func (s *Set) ask(ctx context.Context, source string, mirrors []*Mirror, wait bool) (moved bool, err error) {
	open, reply, err := s.call(ctx, source, mirrors, wait)
	if err != nil {
		return false, err
	}
	return s.takeReply(source, mirrors, open, reply)
}

// call tells source where some mirrors are, and returns those positions with its reply.
func (s *Set) call(ctx context.Context, source string, mirrors []*Mirror, wait bool) (map[head.LogID]Position, FollowReply, error) {
	trusted := s.isAuditor(source)
	request, open, room := FollowRequest{Wait: wait}, map[head.LogID]Position{}, maxWants
	// In any order, so that every log's wants get their turn.
	for _, i := range rand.Perm(len(mirrors)) {
		if !mirrors[i].awaitPledge(ctx) {
			return nil, FollowReply{}, ctx.Err()
		}
		p := mirrors[i].position(trusted, room)
		request.Positions, open[p.Log], room = append(request.Positions, p), p, room-len(p.Want)
	}
	callCtx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	reply, err := Follow.Call(callCtx, s.env.Net, source, request)
	if err == nil && trusted && s.options.Auditor {
		s.noteDisputes(ctx, source, reply)
	}
	return open, reply, err
}

func (s *Set) takeReply(source string, mirrors []*Mirror, open map[head.LogID]Position, reply FollowReply) (moved bool, err error) {
	trusted := s.isAuditor(source)
	for _, anchor := range reply.Anchors {
		if m := s.Of(anchor.Log); m != nil && trusted && open[anchor.Log].Tip.N < 0 {
			m.anchorAt(anchor.Tree)
		}
	}
	// Tips show after all have been written, so that they share a sync.
	var changed []*Mirror
	defer func() {
		for _, m := range changed {
			m.show()
			m.grew.Raise()
		}
	}()
	unlinked, hashes := map[*Mirror]bool{}, 0
	for _, news := range reply.News {
		tip, err := s.openTip(news.Tip, trusted && s.options.Auditor)
		if head.IsForged(err) {
			s.env.Bans.Forged(source)
			return false, err
		} else if err != nil { // Its key may have left the directory, which must not hold up other logs.
			continue
		}
		asked, ok := open[tip.LogID()]
		m := s.Kept(tip.LogID())
		if delete(open, tip.LogID()); !ok || m == nil {
			return false, errBadRequest
		}
		if news.Row == nil {
			root, _ := m.RootAt(tip.Size())
			unlinked[m] = root != tip.Tree().Hash
			continue
		}
		if hashes += news.Row.hashes(); hashes > pageHashes+tileWidth+(maxWants+3*len(mirrors))*pathHashes {
			return false, errBadRow
		}
		if err := m.take(source, asked, tip, *news.Row); errors.Is(err, errOffPledge) {
			continue
		} else if err != nil {
			return false, err
		}
		if m.hasBegun() {
			changed = append(changed, m)
		}
	}
	for _, m := range mirrors {
		if trusted && !s.options.Auditor {
			m.noteAuditorsWord(unlinked[m])
		}
		if unlinked[m] {
			err = errUnlinked
		}
	}
	return len(changed) > 0, err
}

func (m *Mirror) hasBegun() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return !m.branch.tip.IsZero()
}

// position says where the mirror is, with up to room wants. A relay that has long been
// stuck asks to begin again, but only of an auditor: a relay could pick any branch.
func (m *Mirror) position(toAuditor bool, room int) Position {
	m.mu.Lock()
	defer m.mu.Unlock()
	b := m.branch
	if _, _, lost := m.lostPledge(); lost && !toAuditor {
		b = m.storedBranch()
	}
	if b.tip.IsZero() || toAuditor && !m.stuckSince.IsZero() && time.Since(m.stuckSince) >= m.set.timing().Grace {
		return m.wantingPledge(Position{Log: m.shelf.log, Tip: head.Tree{N: -1}}, room)
	}
	p := Position{Log: m.shelf.log, Tip: b.tip.Tree(), Frontier: b.frontier(), Dense: m.intake.Tokens() >= 2*pageHashes}
	maps.DeleteFunc(m.wanted, func(size int64, since time.Time) bool {
		_, known := b.rootAt(size)
		return known || time.Since(since) > wantedFor
	})
	if len(m.wanted) > 0 {
		p.Want = slices.Collect(maps.Keys(m.wanted))[:min(room, len(m.wanted))]
		return p
	}
	return m.wantingPledge(p, room)
}

// wantingPledge asks for the hashes that show whether the other's branch has the pledged tree. It needs the lock.
func (m *Mirror) wantingPledge(p Position, room int) Position {
	if pledged, ahead := m.pledgeAhead(); ahead && room > 0 {
		p.Want = []int64{pledged.N}
	}
	return p
}

// take moves the mirror by a row that answers asked. The new tip does not show yet.
func (m *Mirror) take(source string, asked Position, tip head.Head, row Row) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	b := m.branch
	if !m.intake.AllowN(time.Now(), row.hashes()) {
		return errors.New("the log's hashes come too fast")
	}
	if row.Tail.Span.Hi != tip.Size() || asked.Tip.N < 0 && row.Lo != 0 {
		return errBadRow
	}
	p, ok := row.patch(b)
	if !ok || !p.contains(tip.Tree()) {
		return errBadRow
	}
	switch theirs := (offer{tip, p}); {
	case m.mayMove(theirs, byPeer) && !m.takesWordOf(source, tip):
		m.weigh(source, theirs)
		m.regainPledge(p)
	case b.tip.IsZero():
		if !m.moveTip(theirs, byPeer) {
			return errOffPledge
		}
	case asked.Tip.N < 0 && !m.stuckSince.IsZero():
		m.logger.Warn("no auditor could extend the mirror, so it starts again at an auditor's head")
		m.moveTip(theirs, byAuditors)
	case m.extendBy(theirs, row.Held):
	default:
		b.absorb(p)
	}
	m.save()
	return nil
}

// Rejoin starts a relay's branch again at a head that a quorum of auditors has cosigned.
func (m *Mirror) Rejoin(h head.Head) {
	m.logger.Warn("a quorum has cosigned a head off the mirror's branch, so the mirror starts again there")
	m.update(h.Size(), func() bool { return m.moveTip(bareOffer(h), byAuditors) })
}

// noteAuditorsWord records whether an auditor's answer fitted a relay's branch.
func (m *Mirror) noteAuditorsWord(unlinked bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case !unlinked:
		m.stuckSince, m.health = time.Time{}, Health{LastPoll: clock.Now()}
	case m.stuckSince.IsZero():
		m.stuckSince, m.health.Err = time.Now(), errUnlinked.Error()
	}
}
