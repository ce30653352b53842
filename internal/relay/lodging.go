package relay

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/fair"
	"keelstone.example/treepollen/internal/machine/timing"
	"keelstone.example/treepollen/internal/machine/visitor"
	"keelstone.example/treepollen/internal/shared/receipt"
)

const (
	// The hand-ins that wait for custodians have one part in sealingShare of the connections' memory. So have those that wait
	// for neighbours. If they are stuck, there must be connections left for forks, so each counts handInBytes more.
	sealingShare = 5
	handInBytes  = 9 << 10
	// A receipt is remembered for receiptEpochs at least, or maxReceipts: many seconds of a whole core.
	receiptEpochs = 5
	maxReceipts   = 200_000
	// While seals fail, public heads try one in each probeEvery, after probesAtOnce.
	probeEvery, probesAtOnce = 2 * time.Second, 4
)

type place = fair.Place[visitor.ID]

// A sealer is the relay's custody.
type sealer interface {
	Seal(context.Context, []head.Head) error
	Room() int
	Admits(log head.LogID, urgent bool) bool
	Epoch() time.Duration
}

// lodging puts heads into custody, and knows when they may leave. It is the backlog that shares the room among clients.
type lodging struct {
	custody sealer
	public  knowledge
	parking *parking
	// failing is set while the last seal has failed.
	failing atomic.Bool
	probes  *rate.Limiter

	mu                sync.Mutex
	sealing, counting *fair.Bound[visitor.ID]
	// The heads with a receipt, for custody's next epochs. One that is forgotten just goes up again.
	newer, older map[head.ID]struct{}
	reviews      uint32
	newerSince   time.Time
}

// A stay is one hand-in's claim on custody for one head.
type stay struct {
	head   head.Head
	urgent bool
	sealed bool // for the caller of seal
}

func newLodging(public knowledge, parking *parking, connectionMemory int) *lodging {
	return &lodging{
		public: public, parking: parking, sealing: fair.NewBound[visitor.ID](connectionMemory / sealingShare),
		counting: fair.NewBound[visitor.ID](connectionMemory / sealingShare), newer: map[head.ID]struct{}{}, newerSince: time.Now(),
		probes: rate.NewLimiter(rate.Every(probeEvery), probesAtOnce),
	}
}

// admits reports whether a head's log has room in custody.
func (l *lodging) admits(s *stay) bool {
	return l.parking.admits(s.head.LogID(), s.urgent, l.custody.Room()) && l.custody.Admits(s.head.LogID(), s.urgent)
}

// isWorthTrying reports whether to seal a hand-in's public heads. They are 99 of 100, and auditors have them
// already. If all went on into custody and the mix with "retry", a relay that is cut off would bury its forks.
func (l *lodging) isWorthTrying() bool { return !l.failing.Load() || l.probes.Allow() }

// seal makes heads durable, if not too many wait for custodians, and marks those.
func (l *lodging) seal(ctx context.Context, client visitor.ID, stays []*stay) {
	defer timing.Custody.Since(time.Now())
	extra := handInBytes / len(stays)
	var heads []head.Head
	l.mu.Lock()
	stays = slices.DeleteFunc(stays, func(s *stay) bool {
		fits := l.sealing.Take(place{Urgent: s.urgent, Sender: client}, len(s.head.Bytes())+extra)
		if fits {
			heads = append(heads, s.head)
		}
		return !fits
	})
	l.mu.Unlock()
	sealed := len(heads) > 0 && l.custody.Seal(ctx, heads) == nil
	if len(heads) > 0 && ctx.Err() == nil {
		l.failing.Store(!sealed)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range stays {
		s.sealed = sealed
		l.sealing.Give(place{Urgent: s.urgent, Sender: client}, len(s.head.Bytes())+extra)
	}
}

// awaitNeighbours returns a context that has ended if too many hand-ins wait already.
func (l *lodging) awaitNeighbours(ctx context.Context, client visitor.ID) (_ context.Context, done func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.counting.Take(place{Sender: client}, handInBytes) {
		ended, end := context.WithCancel(ctx)
		end()
		return ended, end
	}
	return ctx, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.counting.Give(place{Sender: client}, handInBytes)
	}
}

func (l *lodging) noteReceipt(h head.Head, r receipt.Receipt, inCustody bool) {
	if l.parking.note(h, r, inCustody); r.Undeposited {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.newer[receipt.SubjectOf(h)] = struct{}{}; len(l.newer) >= maxReceipts {
		l.forgetOlder()
	}
}

func (l *lodging) forgetOlder() {
	l.newer, l.older, l.newerSince = map[head.ID]struct{}{}, l.newer, time.Now()
}

// isSafe reports whether custody may free a head.
func (l *lodging) isSafe(h head.Head) bool {
	return l.hasReceipt(receipt.SubjectOf(h)) || isSafe(h, l.public)
}

func (l *lodging) hasReceipt(subject head.ID) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	_, inNewer := l.newer[subject]
	_, inOlder := l.older[subject]
	return inNewer || inOlder
}

// review forgets the receipts and parked heads that custody no longer asks about.
func (l *lodging) review() {
	epoch, now := l.custody.Epoch(), time.Now()
	l.mu.Lock()
	if l.reviews++; now.Sub(l.newerSince) >= receiptEpochs*epoch {
		l.forgetOlder()
	}
	sweep := l.reviews%receiptEpochs == 0
	l.mu.Unlock()
	if sweep {
		l.parking.forgetUnseen(now.Add(-receiptEpochs * epoch))
	}
}
