package home

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/replica"
)

const pull peer.Method[replica.Request, replica.Reply] = "home.pull"

const (
	// pullLimit allows for a peer that is still reading its disk.
	pullLimit = 30 * time.Second
	// So many shards are fetched from a peer at once, to hide round trips and use the cores.
	auditorLanes, relayLanes = 8, 4
	// Comparing with a relay, whoever asks, may take so many microseconds of each second.
	answerShare, answerBurst = 100_000, 1_000_000
	// checkTime is about what it takes to verify a record.
	checkTime = 50 * time.Microsecond
)

// pullFrom compares with a peer, and takes what differs. It reports whether it left nothing for later.
func (k *Holder) pullFrom(ctx context.Context, name string) (whole bool, err error) {
	var p *replica.Pull
	var refused int
	var s *sieve
	k.locked(func() { p, refused, s = k.replica.Pull(name), k.refused[name], k.newSieve() })
	if _, err := k.step(ctx, name, p, s); err != nil {
		return false, err
	}
	lanes := auditorLanes
	if k.room.isLimited() {
		lanes = relayLanes
	}
	parts := p.Split(lanes)
	pulling, ctx := errgroup.WithContext(ctx)
	for _, part := range parts {
		pulling.Go(func() error {
			defer k.locked(part.End)
			for {
				if more, err := k.step(ctx, name, part, s); !more {
					return err
				}
			}
		})
	}
	err = pulling.Wait()
	if err != nil || slices.ContainsFunc(parts, func(part *replica.Pull) bool { return part.Yielded }) {
		return false, err
	}
	k.locked(func() {
		k.noteSifted(name, s)
		if whole = k.refused[name] == refused; whole {
			delete(k.refused, name)
		}
	})
	if !whole || refused > 0 {
		k.review()
	}
	return whole, nil
}

// countedOn counts the sound offers that no three auditors may keep, so that this relay must. It needs the lock.
func (k *Holder) countedOn(from string, offers []replica.Offer, refills bool) (count int) {
	l := k.under
	isFew := len(l.Auditors()) < Copies
	if !k.room.isLimited() || !isFew && !refills || !l.fellows[from] {
		return 0
	}
	for _, o := range offers {
		if o.Err == nil && slices.Contains(l.own, o.Key[0]) && (isFew && l.isAuditor(from) || parse(o.Value).isProven()) {
			count++
		}
	}
	return count
}

// refillsForAbsentAuditors reports whether a full relay's fetch may bring heads that another disk kept in an auditor's place. It needs the lock.
func (k *Holder) refillsForAbsentAuditors(from string, f *replica.Fetch) bool {
	l := k.under
	return f != nil && l.fellows[from] && slices.Contains(l.own, f.Span.Shard) &&
		(!k.replica.Complete(f.Span.Shard) || k.refused[from] > 0) && k.lacksAuditors(l)
}

// step makes a pull's next call, if it has one.
func (k *Holder) step(ctx context.Context, name string, p *replica.Pull, s *sieve) (more bool, err error) {
	var request replica.Request
	isFull := k.isFullForAbsentAuditors()
	if k.charge(name, k.timed(func() {
		// It would refuse every proven head, but for the proof of one that it has.
		if request, more = k.next(name, p); isFull && request.Fetch != nil && k.room.openByShard[request.Fetch.Span.Shard] == 0 {
			p.Forgo(request.Fetch)
			if s.firstWanted = 0; k.refillsForAbsentAuditors(name, request.Fetch) {
				k.refused[name]++
			}
		}
	})); !more {
		return false, nil
	}
	call, cancel := peer.Patient(ctx, pullLimit)
	defer cancel()
	reply, err := pull.Call(call, k.env.Net, name, request)
	if err != nil {
		return false, err
	}
	endTurn := k.awaitTurn(request, reply)
	// After a partition or an edition, several peers bring the same records at once.
	brought := k.timeToCheck(reply.Records...)
	var void []replica.Record
	if reply.Records, void, err = k.sift(ctx, name, slices.DeleteFunc(reply.Records, k.has), endTurn); err != nil {
		endTurn()
		k.env.Bans.Forged(name)
		k.locked(p.Fail)
		return false, err
	}
	wasted := brought - k.timeToCheck(reply.Records...)
	put := func(offers []replica.Offer) {
		refills := k.room.spent && k.refillsForAbsentAuditors(name, request.Fetch)
		offered := k.countedOn(name, offers, refills)
		err = p.Take(reply, offers)
		s.note(void, reply.Records, offers)
		k.left.Store(k.replica.Left())
		if refused := offered - k.countedOn(name, offers, refills); refused > 0 {
			k.refused[name] += refused
		}
	}
	offers := k.take(ctx, name, reply.Records, put, endTurn)
	for i, o := range offers {
		if o.Gained {
			k.pulled.Add(int64(headsIn(o.Record)))
		} else {
			wasted += k.timeToCheck(reply.Records[i])
		}
	}
	k.charge(name, wasted)
	if err != nil && !errors.Is(err, replica.ErrChanged) {
		k.env.Bans.Forged(name)
	}
	if err == nil {
		err = k.returnProofs(ctx, name, reply.Records, offers)
	}
	return err == nil, err
}

// returnProofs gives a relay the proofs that its records lack, since it asks auditors for no single proven head.
// The offers have what this auditor made of those records.
func (k *Holder) returnProofs(ctx context.Context, to string, records []replica.Record, offers []replica.Offer) error {
	if k.room.isLimited() || k.layout().isAuditor(to) {
		return nil
	}
	var proofs []replica.Record
	for i, o := range offers {
		if o.Err == nil && !isProven(records[i].Value) && isProven(o.Value) {
			proofs = append(proofs, o.Record)
		}
	}
	_, err := k.send(ctx, to, push{Records: k.stamp(proofs), Repeats: true}, relayLimit)
	return err
}

// timeToCheck counts each head of a segment at an auditor, which may open it.
func (k *Holder) timeToCheck(records ...replica.Record) (total time.Duration) {
	for _, r := range records {
		total += checkTime
		if isSegment(r.Key) && !k.room.isLimited() {
			total += checkTime * time.Duration(headsIn(r))
		}
	}
	return total
}

// awaitTurn has a node that serves verify one page at a time, so that receipts do not queue behind dozens.
// One that has yet to serve uses every core, but one for each shard, whose holders all bring the same records.
func (k *Holder) awaitTurn(request replica.Request, reply replica.Reply) (end func()) {
	if len(reply.Records) == 0 {
		return func() {}
	}
	turn := k.mending
	if !k.hasServed.Load() && request.Fetch != nil {
		turn = k.filling[request.Fetch.Span.Shard]
	}
	turn <- struct{}{}
	return sync.OnceFunc(func() { <-turn })
}

func (k *Holder) servePull(ctx context.Context, from string, request replica.Request) (reply replica.Reply, err error) {
	select {
	case <-k.prepared:
	case <-ctx.Done():
		return reply, ctx.Err()
	}
	k.charge(from, time.Microsecond) // It first waits out its earlier questions.
	k.offerUnsegmented(from, request.Fetch)
	var isGuest bool
	spent := k.timed(func() {
		reply, err = k.replica.Answer(from, request)
		isGuest = request.Compare != nil && k.replica.IsGuest(from)
	})
	if isGuest {
		k.peers.with(from, func(a *acquaintance) { a.offered.Raise() })
		k.peers.stirred.Raise()
	}
	if request.Compare != nil && request.Compare.Leaving {
		k.sync()
	}
	began := time.Now()
	if !k.room.isLimited() && !k.layout().isAuditor(from) {
		k.stampPage(&reply)
	}
	k.charge(from, spent+time.Since(began))
	return reply, err
}

// stampPage makes an auditor's page fit for a relay. It ends early if its headers become large segments.
func (k *Holder) stampPage(page *replica.Reply) {
	var heads, segments []replica.Record
	size := 0
	for _, r := range page.Records {
		if size >= 2*maxTransfer {
			page.Next = r.Key
			break
		}
		if !isSegment(r.Key) {
			heads = append(heads, r)
		} else if r.Value = k.remake(r.Value); r.Value != nil {
			segments = append(segments, r)
		}
		size += len(r.Value)
	}
	k.stampSegments(segments)
	page.Records = append(k.stamp(heads), segments...)
}

// timed is locked, and says for how long.
func (k *Holder) timed(use func()) (spent time.Duration) {
	k.locked(func() {
		began := time.Now()
		use()
		spent = time.Since(began)
	})
	return spent
}

// charge waits until a relay has earned the time that it took, even if it hangs up. Those that share no shard with this node earn together.
func (k *Holder) charge(name string, spent time.Duration) {
	l := k.layout()
	if l.isAuditor(name) || spent == 0 {
		return
	}
	if !l.fellows[name] {
		name = ""
	}
	_ = k.turns.Wait(context.Background(), name, int(min(spent.Microseconds(), answerBurst))) // It fails only beyond the burst.
}
