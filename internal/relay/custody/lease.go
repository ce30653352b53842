package custody

import (
	"context"
	"maps"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
)

// Renewals are due twice an epoch, at the moments when its shares and its parcel leave. Those take
// them along, so an owner calls each relay once for each renewal, and an idle relay seldom wakes.

// leaveTimeout bounds how long a silent custodian delays a clean stop.
const leaveTimeout = time.Second

// tend keeps up the lease with one custodian for as long as it is of use.
func (o *owner) tend(ctx context.Context, l *link) {
	failures, routine := 0, false
	for first := true; ctx.Err() == nil; first = false {
		err := o.renewLease(ctx, l, routine)
		o.startRecovery(ctx, l, first)
		if failures++; err == nil {
			failures = 0
		}
		if o.dropIfUseless(l) {
			return
		}
		routine = o.awaitRenewal(ctx, l, failures)
	}
}

// awaitRenewal reports whether the next renewal is a routine one, which begins just before its beat.
func (o *owner) awaitRenewal(ctx context.Context, l *link, failures int) (routine bool) {
	pace := paceOf(o.env)
	earliest, wait := time.Now().Add(pace.step), clock.UntilPhase(pace.renewal(), -pace.step/8)
	if failures > 0 {
		wait = min(wait, pace.step<<min(failures-1, 16))
	}
	select {
	case <-l.renew:
	case <-ctx.Done():
	case <-time.After(wait):
		routine = failures == 0
	}
	clock.Sleep(ctx, time.Until(earliest))
	return routine
}

// A renewal waits for a parcel or share to take it along. The zero value is none.
type renewal struct {
	request *LeaseRequest
	reply   chan *LeaseReply
}

func (l *link) takeRenewal() (r renewal) {
	select {
	case r = <-l.renewals:
	default:
	}
	return r
}

// answer takes nil if the call failed.
func (r renewal) answer(reply *LeaseReply) {
	if r.reply != nil {
		r.reply <- reply
	}
}

// sendRenewal makes a call of its own unless another soon brings the answer. A lease must not hang on a slow disk or a large parcel.
func (o *owner) sendRenewal(ctx context.Context, l *link, request LeaseRequest, mayWait bool) (LeaseReply, error) {
	if mayWait {
		step, r := paceOf(o.env).step, renewal{&request, make(chan *LeaseReply, 1)}
		select {
		case l.renewals <- r:
			select {
			case reply := <-r.reply:
				if reply != nil {
					return *reply, nil
				}
			case <-time.After(4 * step):
			case <-ctx.Done():
			}
		case <-time.After(step / 2):
		case <-ctx.Done():
		}
	}
	done := l.peers.Ask(l.name)
	reply, err := call(ctx, o.env, callTimeout, Lease, l.name, request)
	done(err)
	return reply, err
}

// maxFreed is as long as a list in a message may be.
const maxFreed = 2 * maxParcels

// renewLease frees what is retired, and notes the names that the custodian
// reports and this relay does not know.
func (o *owner) renewLease(ctx context.Context, l *link, mayWait bool) error {
	request := LeaseRequest{Owner: ownerKeyOf(o.env.Key)}
	o.mu.Lock()
	request.Stalled = o.isStalled(l) || l.reportAt.IsZero() // Its reports may be lost, and name what this relay lacks.
	request.Free = o.spentKeys(l.formerKeys)
	began, known := time.Now(), len(l.holds)
	for _, name := range l.holds {
		if o.retired.has(name) {
			request.Free = append(request.Free, name)
		}
	}
	o.mu.Unlock()
	request.Free = firstOf(request.Free, maxFreed) // The reply names the rest again.

	reply, err := o.sendRenewal(ctx, l, request, mayWait)
	o.mu.Lock()
	defer o.mu.Unlock()
	if err != nil {
		o.markDown(l, err)
		return err
	}
	o.markUp(l)
	l.answeredAt = time.Now()
	l.noteWayOut(reply.HasWayOut)
	held := firstOf(slices.Concat(reply.Held, reply.Keys), maxParcels)
	if o.looksNew(l, held) {
		l.lostAt = time.Now()
	}
	l.holds = slices.Concat(held, l.holds[known:])
	reported := setOf(held)
	o.strikeMissing(l, reported, began)
	if l.reportAt.IsZero() && o.isAmong(o.sizes().Custodians, l) && slices.ContainsFunc(reply.Held, func(name Name) bool { return !o.knows(name) }) {
		o.caughtUp = false // However late a custodian's first report comes, it is part of the recovery.
	}
	l.reportAt, l.needed = began, o.needsMoreThan(reported, o.isAmong(o.sizes().Custodians, l))
	l.lacked = slices.DeleteFunc(firstOf(reply.Held, maxParcels), o.knows)
	l.formerKeys = slices.DeleteFunc(firstOf(reply.Keys, maxParcels), o.knows)
	return nil
}

// takeLeave asks for the longer lease of a relay that stops cleanly, so that a
// restart or an upgrade shows its heads to no heir.
func (o *owner) takeLeave(ctx context.Context) {
	o.mu.Lock()
	custodians := slices.Collect(maps.Keys(o.links))
	o.mu.Unlock()
	request := LeaseRequest{Owner: ownerKeyOf(o.env.Key), Leaving: true, Stalled: true}
	for range callEach(context.WithoutCancel(ctx), o.env, leaveTimeout, Lease, custodians, request) {
		continue // One that does not hear it counts the usual lease.
	}
}

// strikeMissing stops counting the copies and shares that a relay confirmed before it
// made a report that lacks them. It needs o.mu.
func (o *owner) strikeMissing(l *link, reported map[Name]bool, began time.Time) {
	strike := func(p *placed) {
		for slot, h := range p.holders {
			if h.name == l.name && h.since.Before(began) && !reported[p.name] {
				p.holders[slot], l.lostAt = holder{}, time.Now()
				o.hurry(l)
			}
		}
	}
	for _, r := range o.records {
		strike(&r.placed)
	}
	for _, k := range o.keys {
		strike(&k.placed)
	}
}
