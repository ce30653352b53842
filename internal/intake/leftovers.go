package intake

import (
	"bytes"
	"context"
	"net/netip"
	"sync"
	"time"

	"github.com/google/btree"

	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/visitor"
)

const (
	// A leftover takes a place for each placeBytes that it has begun.
	leftoverPlaces = 1 << 14
	placeBytes     = 512
	maxLeftover    = 32 * placeBytes
	// Leftovers are read at 400 a second, which is little beside an overload.
	leftoverPause  = 40 * time.Millisecond
	leftoversATime = 16
	// turnGap is how long a full store takes to read. So it never fills while
	// each of leftoverPlaces clients keeps to one head in that time.
	turnGap    = leftoverPause * leftoverPlaces / leftoversATime
	maxSenders = 2 * leftoverPlaces
)

// leftovers keeps one copy of each head that a relay turned away unread,
// because it may be a fork whose client never comes back.
//
// Each head gets a turn: turnGap after its client's last one, or after now if
// that has passed. The earliest turn is read first, and the latest gives way
// when the store is full. So a client's n-th head waits for at most n of each
// other client, and for none of one that has been flooding for a while.
type leftovers struct {
	added clock.Signal
	start time.Time

	mu       sync.Mutex
	queue    *btree.BTreeG[ticket]
	issued   uint64
	kept     map[spelling]ticket
	places   int
	lastTurn map[source]turn // nil while the queue is empty
}

// A turn is in seconds since the start. A long flood would overflow a Duration.
type turn = float64

// A ticket is a leftover's place in the queue. Comparing two reads neither leftover.
type ticket struct {
	turn   turn
	serial uint64
	*leftover
}

func (a ticket) before(b ticket) bool {
	return a.turn < b.turn || a.turn == b.turn && a.serial < b.serial
}

type leftover struct {
	client   netip.Addr
	format   format
	raw      []byte
	spelling spelling
}

func placesOf(raw []byte) int { return 1 + len(raw)/placeBytes }

func newLeftovers() *leftovers {
	const degree = 16
	return &leftovers{added: clock.NewSignal(), start: time.Now(), queue: btree.NewG(degree, ticket.before), kept: map[spelling]ticket{}}
}

// add offers the unread items of one hand-in.
func (l *leftovers) add(client netip.Addr, items []item) {
	from, now := visitor.Of(client), time.Since(l.start).Seconds()
	l.mu.Lock()
	defer l.mu.Unlock()
	first := max(now, l.lastTurn[from])
	last := first
	for i := range items {
		it := &items[i]
		if !it.unread() || len(it.raw) > maxLeftover {
			continue
		}
		if at := last + float64(placesOf(it.raw))*turnGap.Seconds(); l.dropLaterCopy(it.spelling, at) {
			l.insert(client, it, at)
			last = at
		}
	}
	if last > first {
		l.remember(from, last)
	}
}

// dropLaterCopy reports false if a copy is kept with a turn no later than at.
// A later one has to go, or a flooder could bury a fork by sending it first.
func (l *leftovers) dropLaterCopy(s spelling, at turn) bool {
	if copied, ok := l.kept[s]; ok {
		if copied.turn <= at {
			return false
		}
		l.remove(copied)
	}
	return true
}

// insert keeps an item, unless the store is full of earlier turns.
func (l *leftovers) insert(client netip.Addr, it *item, at turn) {
	places := placesOf(it.raw)
	for l.places+places > leftoverPlaces {
		last, _ := l.queue.Max()
		if last.turn <= at {
			return
		}
		l.remove(last)
	}
	l.issued++
	t := ticket{at, l.issued, &leftover{client, it.format, bytes.Clone(it.raw), it.spelling}}
	l.queue.ReplaceOrInsert(t)
	l.kept[it.spelling], l.places = t, l.places+places
	l.added.Raise()
}

// remember notes a client's last turn. Past maxSenders it forgets a random one.
func (l *leftovers) remember(from source, at turn) {
	if l.lastTurn == nil {
		l.lastTurn = map[source]turn{}
	}
	if l.lastTurn[from] = at; len(l.lastTurn) > maxSenders {
		for other := range l.lastTurn {
			delete(l.lastTurn, other)
			break
		}
	}
}

func (l *leftovers) remove(t ticket) {
	l.queue.Delete(t)
	delete(l.kept, t.spelling)
	l.places -= placesOf(t.raw)
}

// take removes the leftovers with the earliest turns.
func (l *leftovers) take(count int) (taken []*leftover) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for range min(count, l.queue.Len()) {
		first, _ := l.queue.Min()
		l.remove(first)
		taken = append(taken, first.leftover)
	}
	if l.queue.Len() == 0 {
		l.lastTurn = nil
	}
	return taken
}

func (it *item) unread() bool { return !it.valid && it.result.Status == "" }

// readLeftovers passes the valid leftovers on to the backend until ctx ends.
// Bad ones are not held against their address, which would keep a flooder's
// neighbours shut out long after the flood.
func (d *desk) readLeftovers(ctx context.Context) {
	for {
		taken := d.leftovers.take(leftoversATime)
		for _, left := range taken {
			x, t := &exchange{client: left.client, items: []item{{format: left.format, raw: left.raw}}}, d.table()
			if t.lookUp(x.items) > 0 {
				d.begin(t, &x.items[0])
				d.finish(t, &x.items[0])
				d.passOn(ctx, x)
			}
		}
		if len(taken) == 0 {
			select {
			case <-d.leftovers.added:
			case <-ctx.Done():
			}
		}
		if !clock.Sleep(ctx, leftoverPause) {
			return
		}
	}
}
