package custody

import (
	"cmp"
	"context"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	// hedgeAfter is how long a parcel that lacks copies waits for a silent
	// custodian before it offers that slot to the next relay as well.
	hedgeAfter = 300 * time.Millisecond
	// All custodians are in doubt after so many usual delays.
	delaysOfDoubt = 2
	// A custodian is blamed for a wait of so many usual delays, or of one and longSilence.
	delaysOfSilence = 4
	longSilence     = 2 * hedgeAfter
	// maxWalk times the number of slots bounds the relays that one parcel is sent to.
	maxWalk = 4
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
	copied // An honest custodian has it too, so this relay can send.
	durable
)

// placement is one parcel's way to its custodians. Each slot has one share, and
// walks on round the ring until some relay confirms it. No relay gets two slots.
type placement struct {
	*owner
	parcel  parcel
	shares  []Share
	reseal  bool
	record  *record
	ring    []directory.Node
	began   time.Time
	answers chan answer

	tried     map[string]bool
	open      [maxSlots][]*link // Unanswered attempts.
	confirmed [maxSlots]bool
}

type answer struct {
	slot int
	link *link
	err  error
}

// place seals l into a parcel, and returns as soon as its outcome is known. The
// spare copies are finished in the background.
func (o *owner) place(ctx context.Context, l *load, reseal bool) outcome {
	d := o.env.Directory.Get()
	sizing := d.Sizing()
	escrow := o.pairings(d)
	slots := cmp.Or(len(escrow), max(asked(d), sizing.Copies))
	p := &placement{
		owner: o, reseal: reseal, ring: d.After(o.env.Self, directory.Relay), began: time.Now(),
		answers: make(chan answer, maxWalk*slots), tried: make(map[string]bool, slots),
	}
	p.parcel, p.shares = sealParcel(o.env.Key, Threshold(d), slots, l.encode(d.Serial()), escrow...)
	p.record = &record{
		name: p.parcel.name, size: len(p.parcel.raw), threshold: p.parcel.threshold, cargo: l.cargo, since: cmp.Or(l.since, p.began),
		sealedUnder: d, resealed: reseal, busy: true,
	}
	o.track(p.record)
	l.sealedAs = p.parcel.name

	for slot := range slots {
		p.offer(ctx, slot)
	}
	written := make(chan struct{})
	o.tasks.Go(func() {
		o.shelf.put(label{name: p.parcel.name}, p.parcel.raw)
		o.noteSync()
		close(written)
	})
	result := p.await(ctx, sizing, written)
	if confirmed, _ := p.count(); result == onOwnDisk && confirmed > sizing.F {
		result = copied
	}

	o.mu.Lock()
	defer o.mu.Unlock()
	p.record.busy, p.record.reached = false, result
	if result == durable {
		p.record.owed, p.record.ackedAt = true, time.Now()
		o.sealed.Add(1)
	} else {
		o.failed.Add(1)
	}
	return result
}

func (p *placement) await(ctx context.Context, sizing directory.Sizing, written <-chan struct{}) outcome {
	timer := time.NewTimer(hedgeAfter)
	defer timer.Stop()
	result, copies := unwritten, sizing.Copies
	for {
		confirmed, possible := p.count()
		if result == onOwnDisk && confirmed >= copies {
			return durable
		}
		mayYetBeCopied := p.reseal && confirmed <= sizing.F && possible > sizing.F // No client waits to hear that.
		if result == onOwnDisk && possible < copies && !mayYetBeCopied {
			return result
		}
		select {
		case <-written:
			written, result = nil, onOwnDisk
		case a := <-p.answers:
			p.note(ctx, a)
		case <-timer.C:
			if p.timeLeft() <= 0 {
				return result
			}
			if confirmed < copies {
				p.hedge(ctx, confirmed)
			}
			timer.Reset(min(hedgeAfter, p.timeLeft()))
		case <-ctx.Done():
			return result
		}
	}
}

func (p *placement) timeLeft() time.Duration { return sealTimeout - time.Since(p.began) }

// count returns how many slots are confirmed, and how many are or still may be.
func (p *placement) count() (confirmed, possible int) {
	for slot := range p.shares {
		if p.confirmed[slot] {
			confirmed++
		}
		if p.confirmed[slot] || len(p.open[slot]) > 0 {
			possible++
		}
	}
	return confirmed, possible
}

func (p *placement) note(ctx context.Context, a answer) {
	p.open[a.slot] = slices.DeleteFunc(p.open[a.slot], func(l *link) bool { return l == a.link })
	if a.err == nil {
		p.confirmed[a.slot] = true
	} else if !p.confirmed[a.slot] && len(p.open[a.slot]) == 0 {
		p.offer(ctx, a.slot)
	}
}

// isPlainSilence reports whether custodians that have not answered by now are to
// blame. If all are slow, walking on would add connections, and make them slower.
func (p *placement) isPlainSilence(othersAnswered bool) bool {
	usual := p.delays.usual()
	return othersAnswered && time.Since(p.began) >= min(delaysOfSilence*usual, usual+longSilence)
}

func (p *placement) hedge(ctx context.Context, confirmed int) {
	if confirmed == 0 && time.Since(p.began) >= delaysOfDoubt*p.delays.usual() {
		p.offer(ctx, 0) // One scout is enough to learn whether anybody answers.
	}
	if !p.isPlainSilence(confirmed > 0) {
		return
	}
	for slot := range p.shares {
		if p.confirmed[slot] {
			continue
		}
		p.mu.Lock()
		for _, l := range p.open[slot] {
			p.markDown(l)
		}
		p.mu.Unlock()
		p.offer(ctx, slot)
	}
}

// offer sends a slot to the next custodian, if there is one.
func (p *placement) offer(ctx context.Context, slot int) {
	l := p.nextCustodian(slot)
	if l == nil {
		return
	}
	p.open[slot] = append(p.open[slot], l)
	p.tasks.Go(func() {
		request := StoreRequest{Parcel: p.parcel.raw, Share: p.shares[slot], Reseal: p.reseal}
		sent := time.Now()
		_, err := call(ctx, p.env, p.timeLeft(), Store, l.name, request)
		if err == nil {
			p.delays.add(slot, len(p.shares), time.Since(sent))
		}
		p.stored(l, slot, err)
		p.answers <- answer{slot, l, err}
	})
}

// nextCustodian picks the nearest relay not yet tried, passing over those that
// are down unless no other is left.
func (p *placement) nextCustodian(slot int) *link {
	if len(p.tried) == cap(p.answers) || p.timeLeft() <= 0 {
		return nil
	}
	ring := p.ring
	if p.parcel.escrow { // Each relay can read one share already, and must get no other.
		ring = ring[slot : slot+1]
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, evenDown := range []bool{false, true} {
		for _, node := range ring {
			if p.tried[node.Name] {
				continue
			}
			l := p.linkTo(node.Name)
			if l.openStores >= maxOpenStores || l.openBytes >= maxOpenStoreBytes || l.isDown() && !evenDown {
				continue
			}
			p.tried[l.name] = true
			l.openStores++
			l.openBytes += p.record.size
			return l
		}
	}
	return nil
}

func (p *placement) stored(l *link, slot int, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	l.openStores--
	l.openBytes -= p.record.size
	if err != nil {
		if p.timeLeft() > 0 || p.isPlainSilence(p.record.holders != [maxSlots]holder{}) {
			p.markDown(l)
		}
		return
	}
	p.markUp(l)
	if len(l.holds) < 2*maxParcels {
		l.holds = append(l.holds, p.record.name)
	}
	p.record.holders[slot] = holder{l.name, time.Now()}
}
