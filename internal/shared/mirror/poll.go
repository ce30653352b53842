package mirror

import (
	"context"
	"errors"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/source"
)

const (
	// waitingHeads bounds the polled heads that wait for a slow OnPoll.
	waitingHeads = 32
	// maxBackoff is the longest pause that failures add between requests.
	maxBackoff = 5 * time.Minute
	// hashesWait is how long a polled head, which may be a fork, waits for its hashes before OnPoll gets it.
	hashesWait = 10 * time.Second
	// slowPoll is how long a poll may take and still tell when the log had its size.
	slowPoll = 20 * time.Second
)

var errDiverged = errors.New("the log serves a head that is not on the branch that this node follows")

// backoff pauses for a quarter of the time that something has been failing. So a
// blip costs nothing, and the end of an outage is noticed in proportion to it.
type backoff struct{ since, until time.Time }

func (b *backoff) note(failed bool) {
	now := time.Now()
	if !failed {
		*b = backoff{}
		return
	}
	if b.since.IsZero() {
		b.since = now
	}
	b.until = now.Add(min(now.Sub(b.since)/4, maxBackoff))
}

func (b *backoff) left() time.Duration { return max(time.Until(b.until), 0) }

// poller follows one log for an auditor.
type poller struct {
	*Mirror
	dating
	// heads and hashes back off apart: a log that withholds its hashes still has its heads compared.
	heads, hashes backoff
	// unfollowed is why the last try to move the tip failed.
	unfollowed error
	// early is a head that came before its tiles, and is tried again. Without it,
	// a log whose tiles always lag behind its head could never be followed.
	early      head.Head
	earlySince time.Time
	// linked is when this process last had the tip at the log's head.
	linked time.Time
	// reported is when the last poll ended.
	reported time.Time
}

// Hurry makes an auditor poll now, because a head is ahead of the tip. That adds
// at most one poll to an interval, and none while polls fail. A relay ignores it.
func (m *Mirror) Hurry() { m.hurried.Raise() }

func (p *poller) run(ctx context.Context) {
	if log, listed := p.log(); !listed || log.URL == "" {
		return
	}
	if p.AwaitsPledge() {
		clock.SleepOrWake(ctx, pledgeWait, p.resumed)
	}
	if offset := p.offset(firstPollWait); offset > 0 && p.awaitPledge(ctx) {
		clock.Sleep(ctx, offset)
	}
	for hurried := false; p.awaitPledge(ctx); {
		changed := p.set.env.Directory.Changed()
		log, listed := p.log()
		if !listed || log.URL == "" {
			return // Each edition starts it again.
		}
		if log.Retired {
			p.pollIfHurried(ctx, log, changed)
			continue
		}
		select {
		case <-p.hurried:
		default:
		}
		p.poll(ctx, log)
		interval, gap := p.interval(log), p.source(log).PollGap()
		var hurry <-chan time.Time
		if !hurried && p.heads.since.IsZero() && p.hashes.since.IsZero() {
			hurry = time.After(max(p.set.usualInterval(log)/4, gap))
		}
		hurried = p.rest(ctx, time.After(p.untilTurn(interval, max(p.heads.left(), gap))), hurry, changed)
	}
}

// pollIfHurried is the only way in which a retired log is polled.
func (p *poller) pollIfHurried(ctx context.Context, log *head.Log, changed <-chan struct{}) {
	select {
	case <-p.hurried:
		p.poll(ctx, log)
		p.rest(ctx, time.After(p.untilTurn(p.interval(log), p.heads.left())), nil, changed)
	case <-changed:
	case <-ctx.Done():
	}
}

// rest waits for the next poll, and reports whether Hurry caused it. That is heeded once hurry has fired.
func (p *poller) rest(ctx context.Context, turn, hurry <-chan time.Time, changed <-chan struct{}) bool {
	var hurried clock.Signal
	for {
		select {
		case <-hurry:
			hurried = p.hurried
			continue
		case <-hurried:
			return true
		case <-changed: // which may have mended the log's URL or key
			p.heads, p.hashes = backoff{}, backoff{}
		case <-turn:
		case <-ctx.Done():
		}
		return false
	}
}

// poll moves the tip to the log's latest head.
func (p *poller) poll(ctx context.Context, log *head.Log) {
	began := time.Now()
	from := p.source(log)
	polled, err := p.latest(ctx, from)
	if p.heads.note(err != nil && !source.IsThrottled(err)); err != nil {
		p.report(ctx, head.Head{}, err)
		return
	}
	p.mu.Lock()
	// After a pause of this process, the head would date the sizes since then too late.
	if time.Since(began) < slowPoll {
		p.date(log, polled, from.Staleness())
	}
	p.renewTip(polled)
	p.notePolled(polled.Tree())
	size, behind := p.branch.size(), p.branch.tip.IsZero() || polled.Size() > p.branch.size()
	// A tip that was adopted, or whose tiles were damaged, needs its edge even if the log stands still.
	bare := source.HasTiles(log) && !behind && polled.Tree() == p.branch.tip.Tree() && p.branch.frontier() < size
	p.mu.Unlock()

	if bare && p.hashes.left() == 0 {
		p.hashes.note(p.openTip(ctx, log, polled) != nil)
	}
	if behind && (p.hashes.left() == 0 || p.stallIsDue()) {
		late := time.AfterFunc(hashesWait, func() { p.passOn(ctx, polled) })
		p.unfollowed = p.follow(source.Urgent(ctx), log, polled)
		late.Stop()
		p.hashes.note(unserved(p.unfollowed) && !source.IsThrottled(p.unfollowed) && p.reached() == size)
	}
	if behind {
		err = p.unfollowed
	} else if polled.Size() == size && !bare {
		p.hashes, p.linked = backoff{}, time.Now()
	}
	p.noteIdle(polled, err)
	if p.interval(log) > p.set.usualInterval(log) {
		from.DropTiles()
	}
	p.report(ctx, polled, err)
	p.passOn(ctx, polled)
}

// passOn gives a head to OnPoll. If that is far behind, only a head on the branch is left out: any other may be a fork.
func (p *poller) passOn(ctx context.Context, polled head.Head) {
	p.mu.Lock()
	isSpare := len(p.polled) == waitingHeads && p.branch.contains(polled.Tree())
	p.mu.Unlock()
	if isSpare {
		return
	}
	select {
	case p.polled <- polled:
		p.grew.Raise()
	case <-ctx.Done():
	}
}

// renewTip replaces a tip from an earlier directory, whose key may have left, by a head of the same tree. It needs the lock.
func (p *poller) renewTip(polled head.Head) {
	tip := p.branch.tip
	if tip.IsZero() || tip.Log() == polled.Log() || tip.Tree() != polled.Tree() || p.hidden() {
		return
	}
	p.branch.tip, p.shown = polled, polled
	p.save()
	p.publish()
}

func (m *Mirror) reached() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.branch.size()
}

func (p *poller) openTip(ctx context.Context, log *head.Log, tip head.Head) error {
	fetched, err := p.link(source.Urgent(ctx), log, tip.Tree(), tip.Tree(), [levels]*tile{})
	if err == nil {
		p.update(0, func() bool {
			p.branch.absorb(fetched)
			p.closeGaps(fetched, nil)
			return true
		})
		p.unfilled.Raise()
		p.set.gapped.Raise()
	}
	return err
}

// follow moves the tip to polled, or else as far as the log has hashes for.
func (p *poller) follow(ctx context.Context, log *head.Log, polled head.Head) error {
	// An old disk must not go past what this auditor has cosigned since, on another branch.
	if pledged := p.pledged.Load(); pledged != nil && p.KnowsPledge() {
		if err := p.advance(ctx, log, *pledged); unserved(err) {
			p.sendScout(ctx, log, polled)
			return err
		}
		p.pledged.CompareAndSwap(pledged, nil)
	}
	if !p.early.IsZero() && p.early.Tree() != polled.Tree() {
		before := p.reached()
		err := p.advance(ctx, log, p.early)
		if err == nil && p.early.Size() > before {
			p.passOn(ctx, p.early) // Proofs will lead to this tip, so the other nodes must learn of it.
		}
		if !unserved(err) || time.Since(p.earlySince) >= p.set.timing().Grace {
			p.early = head.Head{}
		}
	}
	err := p.advance(ctx, log, polled)
	if unserved(err) && p.early.IsZero() {
		p.early, p.earlySince = polled, time.Now()
	}
	return err
}

// unserved reports whether advance failed for want of hashes.
func unserved(err error) bool { return err != nil && !isDeclined(err) }

// isDeclined reports whether advance failed through no fault in the log's serving.
func isDeclined(err error) bool {
	return errors.Is(err, errDiverged) || errors.Is(err, errOffPledge)
}

// advance fetches just the hashes that link the tip to h, and moves there if they
// show that h extends it. No other tile can hold the tip back.
func (p *poller) advance(ctx context.Context, log *head.Log, h head.Head) error {
	p.mu.Lock()
	tip, edge := p.branch.tip, p.branch.edge
	p.mu.Unlock()
	var base head.Tree
	if !tip.IsZero() {
		if base = tip.Tree(); h.Size() <= base.N {
			return nil
		}
	}
	if p.HasDiverged(h.Tree()) {
		return errDiverged
	}
	if err := p.heedPledge(ctx, log, h); err != nil {
		return err
	}
	fetched, err := p.link(ctx, log, base, h.Tree(), edge)
	if err != nil {
		return err
	}
	// Between two polls in a row, a log without tiles has nothing more to give.
	missed := source.HasTiles(log) || time.Since(p.linked) > spreadPolls*p.interval(log)
	if err := p.commit(base, h, fetched, missed); err != nil {
		return err
	}
	p.linked = time.Now()
	if grown := (span{base.N, h.Size()}); missed && !tip.IsZero() {
		// The usual few tiles are there before the tip shows. Others can wait.
		if source.HasTiles(log) {
			p.copyFromFirst(ctx, grown)
			p.fill(ctx, log, grown, true)
		}
		if p.lacks(grown) {
			p.unfilled.Raise()
			p.set.gapped.Raise()
		}
	}
	return nil
}

// link returns the verified hashes of to that give its root at the size of from.
func (p *poller) link(ctx context.Context, log *head.Log, from, to head.Tree, edge [levels]*tile) (patch, error) {
	if source.HasTiles(log) {
		tiles, err := p.source(log).ProofTiles(ctx, from.N, to)
		return tilesPatch(to.N, tiles, edge), err
	}
	from, proof, err := p.source(log).Link(ctx, from, to)
	if err != nil {
		return patch{}, err
	}
	return Bridge{From: from, To: to, Proof: proof}.patch(), nil
}

// commit moves the branch from base to h, unless h is off it.
func (p *poller) commit(base head.Tree, h head.Head, fetched patch, missed bool) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch b, from := p.branch, p.branch.size(); {
	case b.tip.IsZero():
		p.isNew = p.moveTip(offer{h, fetched}, byPoll)
	case p.moveTip(offer{h, fetched}, byPoll):
		if missed {
			p.gaps.add(span{from, h.Size()})
		}
	case b.tip.Tree() != base: // a peer or a witness has moved the tip meanwhile
		b.absorb(fetched)
	default:
		p.diverged = h.Tree()
		return errDiverged
	}
	p.closeGaps(fetched, nil)
	p.dropPassedOffers()
	p.save()
	return nil
}
