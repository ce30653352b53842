package home

import (
	"context"
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/recent"
)

const (
	// postPause makes few and large messages of the proven heads that go to relays. Receipts wait for those,
	// and the road offers a head again whose receipt is a second later than others.
	postPause, insistPause = time.Second / 2, 2 * time.Second
	postLimit              = time.Minute
	// maxWaiting bounds the bytes for one holder. Past it, that one must find what it lacks by comparing.
	maxWaiting = 4 << 20
)

// outbox has the heads that are safe, for the holders that lack them: the relays of proven ones, and any that were passed by.
// A posted errand needs its lock.
type outbox struct {
	mu      sync.Mutex
	errands []*errand
	queues  map[string]*queue
	filled  clock.Signal
	// awaited has the errands that receipts wait for, and relayed the last that three relays have taken.
	awaited []*errand
	relayed recent.Map[uint64, struct{}]
	seed    maphash.Seed
}

// queue is what waits for one holder. A slow one only gets larger messages.
type queue struct {
	push
	errands []*errand
	bytes   int
	// sent is when the push before it began, if that is under way.
	sent time.Time
}

func (o *outbox) prepare() {
	o.queues, o.filled, o.relayed.Room, o.seed = map[string]*queue{}, clock.NewSignal(), relayedHeads, maphash.MakeSeed()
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
	for ; o.filled.Wait(ctx, time.Hour); clock.Sleep(ctx, postPause) {
		o.mu.Lock()
		errands := o.errands
		o.errands = nil
		o.mu.Unlock()
		k.stampErrands(errands)
		for _, to := range slices.Concat(k.enqueue(errands), k.hedge()) {
			sending.Go(func() { k.drain(ctx, to) })
		}
	}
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
			if !slices.Contains(e.took, to) && !slices.Contains(e.pending, to) && k.queueFor(l, to, e) {
				begun = append(begun, to)
			}
		}
		e.isQueued = true
	}
	return begun
}

// queueFor reports whether the holder's queue is new. It needs the outbox's lock.
func (k *Holder) queueFor(l *layout, to string, e *errand) (isNew bool) {
	o := &k.outbox
	if isNew = o.queues[to] == nil; isNew {
		o.queues[to] = &queue{}
	}
	if q, r := o.queues[to], l.recordFor(to, e); q.bytes < maxWaiting {
		q.Records, q.errands, q.bytes = append(q.Records, r), append(q.errands, e), q.bytes+len(r.Value)
		q.Repeats, e.pending = q.Repeats || !e.gained || slices.Contains(e.tried, to), append(e.pending, to)
	} else {
		k.peers.owe(to)
	}
	e.tried = append(e.tried, to)
	return isNew
}

// drain sends a holder's queue until it is empty. What a lost holder misses, it pulls when it is back.
func (k *Holder) drain(ctx context.Context, to string) {
	for q := k.outbox.next(to); q != nil; q = k.outbox.next(to) {
		var taken []*errand
		if short, answered := k.insist(ctx, to, q.push); answered {
			_, taken = pick(q.errands, short.Refused)
		} else {
			k.peers.owe(to)
		}
		k.noteAnswer(to, q.errands, taken)
	}
}

func (k *Holder) insist(ctx context.Context, to string, p push) (short shortfall, answered bool) {
	for began := time.Now(); k.DownFor(to) < lostAfter && time.Since(began) < postLimit; p.Repeats = true {
		if k.Up(to) {
			if short, err := k.send(ctx, to, p, postLimit); err == nil {
				return short, true
			}
		}
		if !clock.Sleep(ctx, insistPause) {
			break
		}
	}
	return short, false
}

// next takes what waits for a holder, or returns nil.
func (o *outbox) next(to string) *queue {
	o.mu.Lock()
	defer o.mu.Unlock()
	q := o.queues[to]
	if len(q.Records) == 0 {
		delete(o.queues, to)
		return nil
	}
	o.queues[to] = &queue{sent: time.Now()}
	return q
}
