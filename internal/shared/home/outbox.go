package home

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/replica"
)

const (
	// postPause makes few and large messages of the proven heads that go to relays.
	postPause = 2 * time.Second
	postLimit = time.Minute
	// maxWaiting bounds the bytes for one holder. Past it, that one must find what it lacks by comparing.
	maxWaiting = 4 << 20
)

// outbox has the heads that are safe, for the holders that lack them: the relays of proven ones, and any that were passed by.
type outbox struct {
	mu      sync.Mutex
	errands []*errand
	queues  map[string]*queue
	filled  clock.Signal
}

// queue is what waits for one holder. A slow one only gets larger messages.
type queue struct {
	push
	bytes int
}

func (k *Holder) post(errands []*errand) {
	k.outbox.mu.Lock()
	defer k.outbox.mu.Unlock()
	if k.outbox.errands = append(k.outbox.errands, errands...); len(errands) > 0 {
		k.outbox.filled.Raise()
	}
}

func (k *Holder) emptyOutbox(ctx context.Context) {
	var sending sync.WaitGroup
	defer must.Wait(&sending)
	o := &k.outbox
	for o.queues = map[string]*queue{}; o.filled.Wait(ctx, time.Hour) && clock.Sleep(ctx, postPause); {
		o.mu.Lock()
		errands := o.errands
		o.errands = nil
		o.mu.Unlock()
		var inBulk []replica.Record
		for _, e := range errands {
			if e.inBulk {
				inBulk = append(inBulk, e.Record)
			}
		}
		k.stampErrands(slices.DeleteFunc(slices.Clone(errands), (*errand).isOnlyInBulk))
		slices.SortFunc(errands, func(a, b *errand) int { return cmp.Compare(a.Key[0], b.Key[0]) })
		for _, to := range k.enqueue(append(errands, k.seal(inBulk)...)) {
			sending.Go(func() { k.drain(ctx, to) })
		}
	}
}

// isOnlyInBulk is false for a head that may replace a relay's copy without a proof, and so free its room.
func (e *errand) isOnlyInBulk() bool { return e.inBulk && e.IsNew }

// seal makes segments of heads' records and stores their headers. It returns their errands.
func (k *Holder) seal(records []replica.Record) []*errand {
	segments := newSegments(records)
	k.stampSegments(segments)
	errands, headers := make([]*errand, len(segments)), make([]replica.Offer, len(segments))
	for i, whole := range segments {
		s, _ := parseSegment(whole.Value) // It was just made.
		headers[i].Record = replica.Record{Key: whole.Key, Value: s.header}
		errands[i] = &errand{Record: headers[i].Record, Kept: &Kept{IsNew: true}, stamped: whole, proven: true, took: []string{k.env.Self}}
		if !slices.Contains(k.layout().own, whole.Key[0]) {
			k.peers.standIn()
		}
	}
	k.locked(func() { k.replica.Put(headers) })
	return errands
}

// enqueue takes errands in order, and names the holders whose queues are new.
func (k *Holder) enqueue(errands []*errand) (begun []string) {
	l, lost, o := k.layout(), k.peers.lost(), &k.outbox
	o.mu.Lock()
	defer o.mu.Unlock()
	var holders []string
	for i, e := range errands {
		if shard := e.Key[0]; i == 0 || shard != errands[i-1].Key[0] {
			holders = slices.Concat(l.edition.Holders[shard].Present, l.standIns(shard, lost))
		}
		for _, to := range holders {
			if slices.Contains(e.took, to) || e.isOnlyInBulk() && !l.isAuditor(to) {
				continue
			}
			if o.queues[to] == nil {
				o.queues[to], begun = &queue{push: push{Unhurried: true}}, append(begun, to)
			}
			if q, r := o.queues[to], l.recordFor(to, e); q.bytes < maxWaiting {
				q.Records, q.bytes = append(q.Records, r), q.bytes+len(r.Value)
				// One that replaces a head without a proof is synced, since it frees room.
				q.Unhurried, q.Repeats = q.Unhurried && e.IsNew && e.proven, q.Repeats || slices.Contains(e.tried, to)
			} else {
				k.peers.owe(to)
			}
		}
	}
	return begun
}

// drain sends a holder's queue until it is empty. What a lost holder misses, it pulls when it is back.
func (k *Holder) drain(ctx context.Context, to string) {
	for p, more := k.outbox.next(to); more; p, more = k.outbox.next(to) {
		if !k.insist(ctx, to, p) {
			k.peers.owe(to)
		}
	}
}

func (k *Holder) insist(ctx context.Context, to string, p push) bool {
	for began := time.Now(); k.DownFor(to) < lostAfter && time.Since(began) < postLimit; p.Repeats = true {
		if k.Up(to) {
			if _, err := k.send(ctx, to, p, postLimit); err == nil {
				return true
			}
		}
		if !clock.Sleep(ctx, postPause) {
			break
		}
	}
	return false
}

func (o *outbox) next(to string) (p push, more bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	p, o.queues[to] = o.queues[to].push, &queue{push: push{Unhurried: true}}
	if len(p.Records) == 0 {
		delete(o.queues, to)
	}
	return p, len(p.Records) > 0
}
