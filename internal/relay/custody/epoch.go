package custody

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	// keepSize is the size from which a parcel that is still mostly needed stays
	// where it is. Otherwise a long wait for a crowd would cost a full rewrite
	// in every epoch.
	keepSize = manyHeads
	// receiptTime is how long a client's small parcel stays, whatever it holds. By then
	// nearly all heads have their receipts, and are never sealed a second time.
	receiptTime = 4 * time.Second
	// resealPause spaces an epoch's parcels, to leave room for those of clients.
	resealPause = 40 * time.Millisecond
)

// runEpochs begins each epoch together with the other relays, unless it is hurried.
func (o *owner) runEpochs(ctx context.Context) {
	for onBeat := false; ; {
		o.unread = slices.DeleteFunc(o.unread, o.reclaim)
		began, needsRoom := time.Now(), o.size() > diskShare(o.env)/16
		if o.epoch(ctx, onBeat); !onBeat || needsRoom { // Else the next renewals free the old parcels.
			o.renewAll()
		}
		pace := paceOf(o.env)
		due := time.Now().Add(clock.UntilBeat(pace.epoch))
		// An epoch that was slow has found the custodians busy, so they get a rest before a hurried one.
		rest := max(pace.step, min(time.Since(began), time.Until(due)))
		if !clock.Sleep(ctx, rest) || !o.epochDue.Wait(ctx, time.Until(due)) {
			return
		}
		onBeat = !time.Now().Before(due)
	}
}

// epoch replaces the parcels by as few as hold the heads that are still unsafe.
// It always seals one, even an empty one, so custodians see the same whether or
// not a head is waiting.
func (o *owner) epoch(ctx context.Context, onBeat bool) {
	candidates := o.survey()
	d := o.env.Directory.Get() // No older than the one that any of their heads was verified under.
	sealer := &resealer{owner: o, onBeat: onBeat}
	plan := o.plan(d, candidates, func(l *load) { sealer.send(ctx, l) })
	sealer.placing.Wait()
	outcomes := make([]outcome, len(plan.loads))
	for i, l := range plan.loads {
		outcomes[i] = l.reached
	}

	var batch kv.Batch
	o.mu.Lock()
	if o.short = slices.Min(outcomes) != durable; !o.short {
		o.placedUnder = o.layouts.of(d)
	}
	o.noteEpoch(d, !slices.ContainsFunc(plan.loads, func(l *load) bool { return !l.prompt }))
	for _, old := range plan.replaced {
		if old.reclaimed = false; old.isReplaced(outcomes) {
			o.retire(old.record, &batch)
		}
	}
	o.noteStandIns(plan, outcomes)
	o.letGo(sealer.key)
	o.mu.Unlock()
	o.shelf.store.Write(&batch)
}

// resealer places an epoch's parcels as they fill, so that a long backlog is never in memory at once.
type resealer struct {
	*owner
	onBeat  bool
	key     *epochKey
	placing sync.WaitGroup
}

func (s *resealer) send(ctx context.Context, l *load) {
	if s.key != nil && !clock.Sleep(ctx, resealPause) {
		return
	}
	if s.key == nil {
		l.onBeat, l.least = s.onBeat, s.trialSize()
	}
	var spent *epochKey
	if s.key == nil || time.Since(s.key.madeAt) >= paceOf(s.env).epoch {
		spent, s.key = s.key, s.takeKey(ctx, true, l.onBeat)
	}
	key := s.key
	s.mu.Lock()
	defer s.mu.Unlock()
	s.letGo(spent)
	key.uses++
	s.placing.Go(func() {
		l.reached = s.place(ctx, key, l, true)
		l.ids, l.restingBytes = nil, nil
		s.mu.Lock()
		defer s.mu.Unlock()
		s.letGo(key)
	})
}

// retire gives a parcel up. It needs o.mu.
func (o *owner) retire(r *record, batch *kv.Batch) {
	o.untrack(r)
	if r.inherited {
		o.secured.add(r.name)
		return
	}
	o.retired.add(r.name)
	o.shelf.remove(label{name: r.name}, batch)
}

// candidate is a record as an epoch found it.
type candidate struct {
	*record
	// whole is set if the parcel has all the copies that it should have.
	whole bool
	// movedTo lists the epoch's new parcels that hold its heads.
	movedTo []int
}

// staysFor reports whether the parcel is kept for so many bytes of heads that need it.
func (c candidate) staysFor(size int) bool { return c.whole && 3*size >= c.size }

// isReplaced holds the rule for freeing. A parcel that was never acknowledged
// promised nothing, so this relay's own disk is enough to replace it, unless it is
// a stand-in that custodians have: that may be the only other copy of acknowledged heads.
func (c candidate) isReplaced(outcomes []outcome) bool {
	switch {
	case c.owed:
		return c.hasMoved(outcomes, durable)
	case c.resealed && c.reached == copied:
		return c.hasMoved(outcomes, copied)
	}
	return c.hasMoved(outcomes, onOwnDisk)
}

// hasMoved reports whether all the new parcels with its heads came so far.
func (c candidate) hasMoved(outcomes []outcome, needed outcome) bool {
	return !slices.ContainsFunc(c.movedTo, func(i int) bool { return outcomes[i] < needed })
}

// survey lists the records at rest, the most recently acknowledged first.
func (o *owner) survey() (found []candidate) {
	d := o.env.Directory.Get()
	o.mu.Lock()
	o.fresh = tally{}
	for _, r := range o.records {
		if r.busy {
			continue
		}
		whole, large := o.isWhole(d, r), r.size >= keepSize
		if !whole || large || r.resealed || time.Since(r.since) >= receiptTime {
			found = append(found, candidate{record: r, whole: whole && large})
		}
	}
	o.mu.Unlock()
	slices.SortFunc(found, func(a, b candidate) int { return b.ackedAt.Compare(a.ackedAt) })
	return found
}

// isWhole reports whether a parcel has all its copies, and its key all its shares, where they belong. It needs o.mu.
func (o *owner) isWhole(d *directory.Directory, r *record) bool {
	return o.hasCopies(d, r) && o.hasShares(d, r) && !o.isAstray(r, 0, 0, o.isSteady)
}

// hasCopies needs o.mu.
func (o *owner) hasCopies(d *directory.Directory, r *record) bool {
	return !r.ackedAt.IsZero() && !o.isOutdated(d, r) && o.stands(&r.placed)
}

// hasShares needs o.mu.
func (o *owner) hasShares(d *directory.Directory, r *record) bool {
	return r.key != nil && !o.isOutdated(d, r) && o.stands(&r.key.placed)
}

// stands reports whether enough of the relays that have confirmed something are not gone. It needs o.mu.
func (o *owner) stands(p *placed) bool { return p.quorum.IsMetBy(o.liveHolders(p)) }

// liveHolders needs o.mu.
func (o *owner) liveHolders(p *placed) []string {
	up := make([]string, 0, maxSlots)
	for _, h := range p.holders {
		if l := o.links[h.name]; l != nil && !l.gone {
			up = append(up, h.name)
		}
	}
	return up
}

// epochPlan says which parcels an epoch seals, and which it then gives up.
type epochPlan struct {
	loads    []*load
	replaced []candidate
	// send is given each load once it is complete.
	send func(*load)
}

// plan gives each unsafe head one home: a parcel that stays, or a new one. A
// head never relies on a parcel older than its last acknowledgement, whose
// copies might have been lost before that without this relay knowing yet.
func (o *owner) plan(d *directory.Directory, candidates []candidate, send func(*load)) epochPlan {
	const stays = -1
	plan := epochPlan{loads: []*load{{}}, send: send}
	o.mu.Lock()
	homes, keepsDormant := map[copyID]int{}, o.keepsDormant(d)
	o.mu.Unlock()
	isNeeded := func(h head.Head) bool {
		if h.IsZero() {
			return keepsDormant
		}
		return !o.hooks.Safe(h)
	}
	var pacer clock.Pacer
	for _, c := range candidates {
		o.sort(c.record, d.Carried())
		var homeless []unplaced
		size := o.wake(c.record, d.Carried())
		keep := size > 0 && c.staysFor(size)
		hasHome := func(id copyID) bool {
			pacer.Pace()
			home, found := homes[id]
			if found && home != stays {
				c.moveTo(home)
			}
			return found
		}
		for h, raw := range c.all {
			if id := copyOf(raw); !hasHome(id) && (keep && !h.IsZero() || isNeeded(h)) { // Once a parcel stays, all its heads do.
				homeless = append(homeless, unplaced{head: h, raw: raw, id: id})
				size += entrySize(raw)
				keep = c.staysFor(size)
			}
		}
		if keep {
			for _, h := range homeless {
				homes[h.id] = stays
			}
			if time.Since(c.since) >= paceOf(o.env).epoch && o.hasLongBacklog() {
				o.rest(c.record)
			}
			continue
		}
		for h, raw := range o.readBack(c.record, c.resting.names) {
			if id := copyOf(raw); !hasHome(id) {
				homeless = append(homeless, unplaced{raw: bytes.Clone(raw), id: id, resting: h})
			}
		}
		plan.keepTogether(homeless)
		for _, h := range homeless {
			homes[h.id] = plan.add(h, c.since)
			c.moveTo(homes[h.id])
		}
		plan.replaced = append(plan.replaced, c)
	}
	send(plan.last())
	return plan
}

// sort lets a record's heads sleep or wake as the directory has changed.
func (o *owner) sort(r *record, logs *head.Logs) {
	if r.sortedUnder != logs {
		sorted := r.under(logs)
		o.mu.Lock()
		defer o.mu.Unlock()
		o.reload(r, sorted)
		r.sortedUnder = logs
	}
}

func (c *candidate) moveTo(load int) {
	if !slices.Contains(c.movedTo, load) {
		c.movedTo = append(c.movedTo, load)
	}
}

func (p *epochPlan) last() *load { return p.loads[len(p.loads)-1] }

func (p *epochPlan) beginLoad() {
	p.send(p.last())
	p.loads = append(p.loads, &load{})
}

// keepTogether makes room for the heads of one old parcel. Were they parted, a
// custodian with room for a single new parcel might never get to free an old one.
func (p *epochPlan) keepTogether(heads []unplaced) {
	size := 0
	for _, h := range heads {
		size += entrySize(h.raw)
	}
	if !p.last().hasRoomFor(size) {
		p.beginLoad()
	}
}

// add puts h in a new parcel, and returns which.
func (p *epochPlan) add(h unplaced, since time.Time) int {
	for !p.last().put(h) {
		p.beginLoad()
	}
	if l := p.last(); l.since.IsZero() || since.Before(l.since) {
		l.since = since
	}
	return len(p.loads) - 1
}
