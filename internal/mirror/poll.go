package mirror

import (
	"context"
	"errors"
	"time"

	"golang.org/x/time/rate"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/source"
)

const (
	// intakeRate caps the tiles that a log can make a node store in a second:
	// 1,024 entries, nine times the busiest real log. Beyond it a gap is left.
	intakeRate = 4
	// minBurst lets a relay that was down refetch about an hour of such a log.
	minBurst = 2048
	// batchTiles bounds the tiles that are in memory at once.
	batchTiles = 64
	// waitingHeads bounds the polled heads that wait for a slow OnPoll.
	waitingHeads = 32
)

var errDiverged = errors.New("the log serves a head that is not on the branch that this node follows")

// poller follows one log. On a relay, every request that it makes is a function
// of the time and of the log's earlier answers, and of nothing else.
type poller struct {
	*Mirror
	intake *rate.Limiter
	// early is a head that came before its tiles, and is tried again. Without it,
	// a log whose tiles always lag behind its head could never be followed.
	early      head.Head
	earlySince time.Time
	// stalledAt is the size of the head with which the present stall began.
	stalledAt int64
	// rejected is the last polled tree that did not extend the tip.
	rejected head.Tree
	// fillAfter delays the next try at a gap whose tiles did not come.
	fillAfter time.Time
}

func newPoller(m *Mirror) *poller {
	return &poller{Mirror: m, intake: rate.NewLimiter(intakeRate, intakeBurst(m.set.timing().Poll))}
}

func intakeBurst(poll time.Duration) int { return max(minBurst, int(poll.Seconds()*intakeRate)) }

func (p *poller) run(ctx context.Context) {
	for {
		changed := p.set.env.Directory.Changed()
		interval, wait := p.set.timing().Poll, 24*time.Hour
		if log, ok := p.log(); ok && p.set.polls(log) {
			p.intake.SetBurst(intakeBurst(interval))
			p.poll(ctx, log, time.Now().Add(interval))
			// All nodes poll on the same boundaries, so they see the same heads.
			wait = interval - time.Duration(clock.Now().UnixNano())%interval
		}
		if !clock.SleepOrWake(ctx, wait, changed) {
			return
		}
	}
}

// poll moves the tip to the log's latest head, and fills gaps until deadline.
func (p *poller) poll(ctx context.Context, log *head.Log, deadline time.Time) {
	client := p.source(log)
	polled, err := client.Latest(ctx, p.set.env.Directory.Get().Logs())
	if err != nil {
		p.report(ctx, head.Head{}, err)
		return
	}
	p.mu.Lock()
	p.timeline.notePoll(polled.Size())
	p.save()
	p.mu.Unlock()
	if source.HasTiles(log) {
		err = p.follow(ctx, client, polled)
	} else {
		p.Adopt(polled)
	}
	p.report(ctx, polled, err)
	select {
	case p.polled <- polled:
	default:
	}
	for err == nil && source.HasTiles(log) && time.Now().Before(deadline) && p.fill(ctx, client) {
		p.grew.Raise()
	}
}

// follow moves the tip to polled, or else as far as the log has tiles for.
func (p *poller) follow(ctx context.Context, client *source.Source, polled head.Head) error {
	if !p.early.IsZero() && p.early.Tree() != polled.Tree() {
		if !unserved(p.advance(ctx, client, p.early)) || time.Since(p.earlySince) >= p.set.timing().Grace {
			p.early = head.Head{}
		}
	}
	err := p.advance(ctx, client, polled)
	if unserved(err) && p.early.IsZero() {
		p.early, p.earlySince = polled, time.Now()
	}
	return err
}

// unserved reports whether advance failed for want of tiles.
func unserved(err error) bool { return err != nil && !errors.Is(err, errDiverged) }

// base returns the tree that polls build on. A relay builds only on its own
// polls, never on a tip that it was given.
func (p *poller) base() (head.Tree, bool) {
	if p.branch.tip.IsZero() || !p.followed && !p.set.options.Auditor {
		return head.Tree{}, false
	}
	return p.branch.tip.Tree(), true
}

// advance fetches the tiles between the tip and h, and moves there if they show
// that h extends the tip.
func (p *poller) advance(ctx context.Context, client *source.Source, h head.Head) error {
	p.mu.Lock()
	base, based := p.base()
	edge := p.branch.edge
	p.mu.Unlock()
	if based && h.Size() <= base.N {
		return nil
	}
	if h.Tree() == p.rejected {
		return errDiverged
	}
	leaves := []int64{h.Size() - 1}
	if based {
		// The tile of the first new leaf, and those above it, give the old root.
		leaves = append(leaves, base.N)
		if finished := (span{base.N, h.Size() - h.Size()%tileWidth}); finished.len() > 0 && p.rejected.N == 0 {
			leaves = append(leaves, p.allowed(spanSet{finished}, 0)...)
		}
	}
	tiles, err := client.Tiles(ctx, h.Tree(), leaves)
	if err != nil {
		return err
	}
	if !p.commit(h, tilesPatch(h.Size(), tiles, edge)) {
		p.rejected = h.Tree()
		return errDiverged
	}
	p.rejected = head.Tree{}
	return nil
}

// commit moves the branch to h, unless h is off it.
func (p *poller) commit(h head.Head, fetched patch) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	base, based := p.base()
	switch {
	case !based:
		p.begin(h, fetched)
	case h.Size() <= base.N: // an auditor learned a link meanwhile
		p.branch.absorb(fetched)
		p.save()
		return true
	case p.branch.extend(h, fetched):
		p.gaps.add(span{base.N, h.Size()})
	default:
		return false
	}
	p.followed = true
	p.closeGaps(fetched)
	p.save()
	return true
}

// closeGaps records that the entries in fetched need not be fetched again.
func (p *poller) closeGaps(fetched patch) {
	for _, at := range fetched.topDown() {
		if at.level == 0 {
			p.gaps.remove(span{at.offset(0), at.offset(fetched.tiles[at].denseWidth())})
		}
	}
	if !p.set.options.Auditor {
		p.gaps.remove(span{0, p.branch.size() - int64(p.intake.Burst())*tileWidth})
	}
}

// allowed picks the newest tiles of missing, as many as the intake cap allows.
func (p *poller) allowed(missing spanSet, floor int64) []int64 {
	leaves := missing.newestLeaves(floor, min(batchTiles, int(p.intake.Tokens())))
	p.intake.AllowN(time.Now(), len(leaves))
	return leaves
}

// fill fetches one batch of the gaps since the branch began, and reports
// whether it did.
func (p *poller) fill(ctx context.Context, client *source.Source) bool {
	if time.Now().Before(p.fillAfter) {
		return false
	}
	p.mu.Lock()
	tip, edge, leaves := p.branch.tip, p.branch.edge, p.allowed(p.gaps, p.began)
	p.mu.Unlock()
	if len(leaves) == 0 {
		return false
	}
	tiles, err := client.Tiles(ctx, tip.Tree(), leaves)
	if err != nil {
		p.fillAfter = time.Now().Add(p.set.timing().Grace / 4)
		return false
	}
	fetched := tilesPatch(tip.Size(), tiles, edge)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.branch.absorb(fetched)
	p.closeGaps(fetched)
	p.save()
	return true
}

// report records the outcome of a poll. polled is zero if no head came.
func (p *poller) report(ctx context.Context, polled head.Head, err error) {
	if ctx.Err() != nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	health, size := &p.health, p.branch.size()
	if !polled.IsZero() {
		health.LastPoll = clock.Now()
		if err == nil && polled.Size() <= size {
			p.current = time.Now()
		}
	}
	// A stale answer does not end a stall: only reaching its head does.
	if size >= p.stalledAt || errors.Is(err, errDiverged) {
		health.StalledSince = time.Time{}
	}
	if !polled.IsZero() && unserved(err) && health.StalledSince.IsZero() {
		health.StalledSince, p.stalledAt = clock.Now(), polled.Size()
	}
	if health.Err = ""; err != nil {
		health.Err = err.Error()
		p.logger.Debug("poll failed", "err", err)
	}
}
