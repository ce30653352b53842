package custody

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	// hedgeAfter is how long a parcel that lacks copies waits for a silent
	// custodian before it offers that slot to the next relay as well.
	hedgeAfter = 300 * time.Millisecond
	// A parcel that went without spare copies gets them when all are in doubt, and spareAfter later.
	spareAfter = 30 * time.Millisecond
	// All custodians are in doubt after so many usual delays.
	delaysOfDoubt = 2
	// A custodian is blamed for a wait of so many usual delays, or of one and longSilence.
	delaysOfSilence = 4
	longSilence     = 2 * hedgeAfter
	// maxWalk bounds the relays that a parcel or key is sent to beyond its slots.
	maxWalk = 24
	// A custodian with this much unanswered is passed over, which bounds the
	// memory that a paused one can tie up.
	maxOpenStores     = 64
	maxOpenStoreBytes = 4 << 20
)

// outcome is how far a parcel came.
type outcome int

const (
	unwritten outcome = iota
	onOwnDisk
	copied // An honest custodian has it too.
	durable
)

// placed is what became of a parcel or a key. The owner's mutex guards it.
type placed struct {
	name    Name
	holders []holder // By slot.
	quorum  directory.CustodyQuorum
	// reached is how far it came when this process placed it.
	reached outcome
	// forfeit is set if a relay took it and did not renew the lease.
	forfeit bool
}

// holder is the relay that confirmed a slot.
type holder struct {
	name  string
	since time.Time
}

// placement is a parcel's way to its custodians, or a key's to its holders. Each slot
// walks on round the ring until some relay confirms it. No relay gets two slots.
type placement struct {
	*owner
	placed *placed
	parcel parcel
	reseal bool
	onBeat bool
	// useful is how many confirmations make it copied.
	useful int
	// prompt is set if it had those within sealTimeout.
	prompt bool
	// shareFor is called with the owner's mutex.
	shareFor func(slot int, relay string) Share

	ring      []directory.Node
	layout    layout
	began     time.Time
	limit     time.Duration
	answers   chan answer
	tried     []string
	offered   int         // The slots after these are spares that have not been needed.
	open      [][]*link   // Unanswered attempts.
	offeredAt []time.Time // Of each slot's latest attempt.
	confirmed []string    // By slot.
}

type answer struct {
	slot int
	link *link
	err  error
}

// place seals l under a key that the caller has a use of, and returns as soon as the outcome
// is known. A parcel has come no further than its key. The spare copies are finished in the background.
func (o *owner) place(ctx context.Context, k *epochKey, l *load, reseal bool) outcome {
	sizes, sealed := sizesOf(k.under), k.lock.seal(k.key, l.encode(k.under.Serial()))
	r := &record{
		placed: placed{name: sealed.name, holders: make([]holder, k.parcelQuorum.Slots()), quorum: k.parcelQuorum},
		cargo:  l.cargo, resting: l.resting, size: len(sealed.raw),
		key: k, keyName: k.name, since: cmp.Or(l.since, time.Now()), resealed: reseal, busy: true,
	}
	o.track(r)
	l.sealedAs = r.name

	p := &placement{owner: o, placed: &r.placed, parcel: sealed, reseal: reseal, onBeat: l.onBeat, useful: sizes.LyingCustodians() + 1}
	p.shareFor = func(_ int, custodian string) Share { return k.dealt[custodian] }
	p.begin(ctx, k.under)
	written := make(chan struct{})
	o.tasks.Go(func() {
		o.shelf.put(ctx, label{name: p.parcel.name}, p.parcel.raw, p.onBeat)
		o.noteSync()
		close(written)
	})
	result := p.await(ctx, written)
	if result >= copied {
		<-k.shared
		result = min(result, k.reached)
	}
	l.prompt = p.prompt && result >= copied

	o.mu.Lock()
	defer o.mu.Unlock()
	if r.busy, r.reached = false, result; result == unwritten {
		r.resting.names = nil // They cannot be read back, and their old parcels stay.
	}
	if result == durable {
		r.owed, r.ackedAt = true, time.Now()
		o.sealed.Add(1)
	} else {
		o.failed.Add(1)
	}
	return result
}

func (p *placement) begin(ctx context.Context, d *directory.Directory) {
	slots := len(p.placed.holders)
	p.layout, p.limit = p.layouts.of(d), p.waitLimit(p.reseal)
	p.ring, p.began, p.answers = d.After(p.env.Self, directory.Relay), time.Now(), make(chan answer, slots+maxWalk)
	p.tried, p.open, p.confirmed = make([]string, 0, slots), make([][]*link, slots), make([]string, slots)
	p.offeredAt = make([]time.Time, slots)
	// A client's parcel lives for seconds, and one that has waited for a beat can wait for its spares too.
	for thrifty := p.onBeat && !p.reseal; p.offered < slots && (!thrifty || !p.hasAskedEnough()); p.offered++ {
		p.offer(ctx, p.offered)
	}
}

// hasAskedEnough counts on no custodian that has lately kept a parcel waiting.
func (p *placement) hasAskedEnough() bool {
	if len(p.tried) < p.placed.quorum.Total {
		return false
	}
	prompt, since := make([]string, 0, maxSlots), time.Now().Add(-paceOf(p.env).epoch)
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, open := range p.open {
		if len(open) > 0 && open[0].laggedAt.Before(since) && !open[0].isPassedOver() {
			prompt = append(prompt, open[0].name)
		}
	}
	return p.placed.quorum.IsMetBy(prompt)
}

func (p *placement) hasSpares() bool { return p.offered < len(p.open) }

func (p *placement) offerSpares(ctx context.Context) {
	for ; p.hasSpares(); p.offered++ {
		p.offer(ctx, p.offered)
	}
}

func (p *placement) noteLaggards() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, l := range slices.Concat(p.open...) {
		l.laggedAt = time.Now()
	}
}

// await also waits for the owner's own disk, unless written is nil.
func (p *placement) await(ctx context.Context, written <-chan struct{}) outcome {
	result := p.collect(ctx, written)
	if confirmed, _ := p.count(); result == onOwnDisk && len(confirmed) >= p.useful {
		return copied
	}
	return result
}

func (p *placement) collect(ctx context.Context, written <-chan struct{}) outcome {
	timer := time.NewTimer(hedgeAfter)
	defer timer.Stop()
	var sparesDue <-chan time.Time
	if p.hasSpares() {
		sparesDue = time.After(min(delaysOfDoubt*p.usualDelay()+spareAfter, hedgeAfter-spareAfter))
	}
	result, quorum := unwritten, p.placed.quorum
	if written == nil {
		result = onOwnDisk
	}
	for {
		confirmed, possible := p.count()
		if result == onOwnDisk && len(confirmed) >= p.useful && time.Since(p.began) < sealTimeout {
			p.prompt = true
		}
		if result == onOwnDisk && quorum.IsMetBy(confirmed) {
			return durable
		}
		mayYetBeCopied := p.reseal && len(confirmed) < p.useful && possible >= p.useful // No client waits to hear that.
		if result == onOwnDisk && (possible < quorum.Total || possible == len(confirmed)) && !mayYetBeCopied {
			return result
		}
		select {
		case <-written:
			written, result = nil, onOwnDisk
		case a := <-p.answers:
			p.note(ctx, a)
		case <-sparesDue:
			if !quorum.IsMetBy(confirmed) {
				p.noteLaggards()
				p.offerSpares(ctx)
			}
		case <-timer.C:
			if p.timeLeft() <= 0 {
				return result
			}
			if !quorum.IsMetBy(confirmed) && (p.reseal || time.Since(p.began) < sealTimeout) {
				p.hedge(ctx, len(confirmed))
			}
			timer.Reset(min(hedgeAfter, p.timeLeft()))
		case <-ctx.Done():
			return result
		}
	}
}

// waitLimit follows the custodians' pace. To give up on those that are only slow would waste their
// work: a client would take its heads to other relays, and an epoch would send its backlog again.
func (o *owner) waitLimit(reseal bool) time.Duration {
	least, most := sealTimeout, longestSeal
	if reseal {
		least, most = max(least, min(callTimeout, paceOf(o.env).lease/3)), longestReseal
	}
	return min(max(delaysOfSilence*o.epochDelays.usual()+beat, least), most)
}

func (p *placement) timeLeft() time.Duration { return p.limit - time.Since(p.began) }

// noteDelay keeps a slow answer from putting off the time at which a client's parcel tries another relay.
func (p *placement) noteDelay(slot int, took time.Duration) {
	p.epochDelays.add(slot, len(p.open), took)
	p.groups.limit.Store(int64(p.waitLimit(false)))
	if took < sealTimeout {
		p.delays.add(slot, len(p.open), took)
	}
}

func (p *placement) usualDelay() time.Duration {
	if p.reseal {
		return p.epochDelays.usual()
	}
	return p.delays.usual()
}

// count returns the relays that have confirmed, and how many slots are confirmed or still may be.
func (p *placement) count() (confirmed []string, possible int) {
	confirmed = make([]string, 0, len(p.confirmed))
	for slot, name := range p.confirmed {
		if name != "" {
			confirmed = append(confirmed, name)
		}
		if name != "" || len(p.open[slot]) > 0 {
			possible++
		}
	}
	return confirmed, possible
}

func (p *placement) note(ctx context.Context, a answer) {
	p.open[a.slot] = slices.DeleteFunc(p.open[a.slot], func(l *link) bool { return l == a.link })
	if a.err == nil {
		p.confirmed[a.slot] = cmp.Or(p.confirmed[a.slot], a.link.name)
	} else if p.confirmed[a.slot] == "" && len(p.open[a.slot]) == 0 {
		p.offer(ctx, a.slot)
		p.offerSpares(ctx)
	}
}

// isPlainSilence reports whether custodians that have not answered by now are to
// blame. If all are slow, walking on would add connections, and make them slower.
func (p *placement) isPlainSilence(othersAnswered bool, since time.Time) bool {
	usual := p.usualDelay()
	return othersAnswered && time.Since(since) >= min(delaysOfSilence*usual, usual+max(longSilence, usual-sealTimeout/2))
}

func (p *placement) hedge(ctx context.Context, confirmed int) {
	// An epoch leaves the scouting to its key, or it would send a whole backlog round the ring.
	if mayScout := !p.reseal || p.parcel.isBare(); mayScout && confirmed == 0 && time.Since(p.began) >= delaysOfDoubt*p.usualDelay() {
		p.offer(ctx, 0) // One scout is enough to learn whether anybody answers.
	}
	for slot := range p.open {
		if p.confirmed[slot] != "" || !p.isPlainSilence(confirmed > 0, p.offeredAt[slot]) {
			continue
		}
		p.mu.Lock()
		for _, l := range p.open[slot] {
			l.noteLate()
		}
		p.mu.Unlock()
		p.offer(ctx, slot)
	}
}

// offer sends a slot to the next custodian, if there is one.
func (p *placement) offer(ctx context.Context, slot int) {
	l, share := p.nextCustodian(slot)
	if l == nil {
		return
	}
	p.open[slot], p.offeredAt[slot] = append(p.open[slot], l), time.Now()
	onBeat := p.onBeat && time.Since(p.began) < linger
	p.tasks.Go(func() {
		request := StoreRequest{Parcel: p.parcel.raw, Share: share, Reseal: p.reseal, OnBeat: onBeat, Layout: p.layout}
		renewal := l.takeRenewal()
		request.Lease = renewal.request
		sent, done := time.Now(), l.peers.Ask(l.name)
		overdue := time.AfterFunc(p.timeLeft(), func() { p.noteOverdue(l) })
		reply, err := call(ctx, p.env, longestReseal, Store, l.name, request) // A late copy counts, and shows the pace.
		if overdue.Stop() && err == nil {
			done(nil)
		}
		if err == nil && !p.parcel.isBare() {
			p.noteDelay(slot, time.Since(sent))
		}
		p.stored(l, slot, reply, err)
		renewal.answer(reply.Lease)
		p.answers <- answer{slot, l, err}
	})
}

// nextCustodian picks the nearest relay not yet tried, passing over too many of the owner's
// kin, and then those that are down, unless no other is left.
func (p *placement) nextCustodian(slot int) (*link, Share) {
	if len(p.tried) == cap(p.answers) || p.timeLeft() <= 0 {
		return nil, Share{}
	}
	ring := p.ring
	if p.parcel.escrow { // Each relay can read one share already, and must get no other.
		ring = ring[slot : slot+1]
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, even := range []struct{ kin, down bool }{{}, {kin: true}, {kin: true, down: true}} {
		for _, node := range ring {
			if slices.Contains(p.tried, node.Name) || !even.kin && p.placed.quorum.CrowdsOut(node.Name, p.tried, len(p.open)) {
				continue
			}
			l := p.linkTo(node.Name)
			if l.openStores >= maxOpenStores || l.openBytes >= maxOpenStoreBytes || l.isPassedOver() && !even.down {
				continue
			}
			p.tried = append(p.tried, l.name)
			l.openStores++
			l.openBytes += len(p.parcel.raw)
			return l, p.shareFor(slot, l.name)
		}
	}
	return nil, Share{}
}

// noteOverdue leaves it to the next renewal whether the custodian is gone.
func (p *placement) noteOverdue(l *link) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isPlainSilence(slices.ContainsFunc(p.placed.holders, func(h holder) bool { return h.name != "" }), p.began) {
		l.noteLate()
	}
}

func (p *placement) stored(l *link, slot int, reply StoreReply, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	l.openStores--
	l.openBytes -= len(p.parcel.raw)
	if errors.Is(err, errNoRoom) { // The copies that it has still count.
		l.full = true
		p.hurry(l)
		return
	}
	if err != nil {
		if p.timeLeft() > 0 {
			p.markDown(l, err)
		}
		return
	}
	p.markUp(l)
	l.storedAt = time.Now()
	if len(l.holds) < 2*maxParcels {
		l.holds = append(l.holds, p.placed.name)
	}
	p.placed.holders[slot] = holder{l.name, time.Now()}
	p.placed.forfeit = p.placed.forfeit || reply.Forfeit
}
