package relay

import (
	"crypto/rand"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/visitor"
)

const (
	// ticketLife outlasts the slowest crowd that keeps the ten minutes.
	ticketLife = 30 * time.Minute
	// Served tickets stay only while less than one part in servedShare is used.
	servedShare = 8
	// evictionSample is how many tickets are compared to choose one to forget.
	evictionSample = 32
	// A ticket is drawn by its lots, one for each lotBytes begun, or a few large ones would go unseen.
	lotBytes = 4 << 10
	// A ticket is 128 random bits in base32, and its relay's mark.
	ticketLength = 26 + markLength
)

// A ticket is what a relay remembers of one hand-in, for its client alone.
type ticket struct {
	id     string
	client visitor.ID
	full   bool // its proofs lead to the full pollen

	// The rest is guarded by tickets.mu.
	slots  []slot
	issued time.Time
	bytes  int
	lots   int
	kept   bool
	served bool // a collect has had nothing left to wait for
}

// tickets is a bounded memory. When it is full it forgets a ticket that has been served, or else
// one that is old and of a client that holds much. So a flooder pushes out mostly its own.
type tickets struct {
	size  int
	relay string

	mu       sync.Mutex
	byID     map[string]*ticket
	lots     []*ticket          // some of forgotten tickets
	byClient map[visitor.ID]int // bytes
	used     int
}

func newTickets(size int) *tickets {
	return &tickets{size: size, byID: map[string]*ticket{}, byClient: map[visitor.ID]int{}}
}

// name lets receipts find t. It must then be issued or discarded.
func (ts *tickets) name(t *ticket) *ticket {
	random := rand.Text()[:ticketLength-markLength]
	t.id = random + markOf(ts.relay, random)
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.byID[t.id] = t
	return t
}

func (ts *tickets) named(id string) *ticket {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	return ts.byID[id]
}

func (ts *tickets) discard(t *ticket) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	delete(ts.byID, t.id)
}

// issue keeps t, and returns its name.
func (ts *tickets) issue(t *ticket) string {
	const overhead = 256
	ts.mu.Lock()
	defer ts.mu.Unlock()
	t.issued, t.kept = time.Now(), true
	bytes := overhead
	for i := range t.slots {
		bytes += slotBytes + t.slots[i].size()
	}
	ts.charge(t, bytes)
	return t.id
}

// note records a head's receipt. That may come before the ticket is issued.
func (ts *tickets) note(t *ticket, index int, f finding) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if forgotten := !t.kept && !t.issued.IsZero(); forgotten || t.slots[index].conflicts() {
		return
	}
	before := t.slots[index].size()
	if t.slots[index].finding = f; t.kept {
		ts.charge(t, f.size()-before)
	}
}

// find returns a ticket and a copy of its slots, for a collect.
func (ts *tickets) find(id string) (*ticket, []slot) {
	return ts.appendSlots(make([]slot, 0, 8), id) // This is inlined, so a few stay on the caller's stack.
}

func (ts *tickets) appendSlots(slots []slot, id string) (*ticket, []slot) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if t := ts.byID[id]; t != nil {
		return t, append(slots, t.slots...)
	}
	return nil, nil
}

func (ts *tickets) markServed(t *ticket) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	// A busy relay keeps no ticket for a second collect: the collector would have to walk them all.
	if t.served = true; t.kept && ts.used > ts.size/servedShare {
		ts.forget(t)
	}
}

// expire forgets the tickets that are past their life.
func (ts *tickets) expire() {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	now := time.Now()
	ts.lots = slices.DeleteFunc(ts.lots, func(t *ticket) bool {
		if t.kept && now.Sub(t.issued) > ticketLife {
			ts.forget(t)
		}
		return !t.kept
	})
}

func (ts *tickets) charge(t *ticket, bytes int) {
	t.bytes, ts.used = t.bytes+bytes, ts.used+bytes
	ts.byClient[t.client] += bytes
	for ; t.lots*lotBytes < t.bytes; t.lots++ {
		ts.lots = append(ts.lots, t)
	}
	for ts.used > ts.size {
		ts.forget(ts.victim())
	}
}

func (ts *tickets) victim() (worst *ticket) {
	now, most := time.Now(), -1.0
	for range evictionSample {
		t := ts.draw()
		if t.served {
			return t
		}
		if weight := (now.Sub(t.issued) + time.Millisecond).Seconds() * float64(ts.byClient[t.client]); weight > most {
			worst, most = t, weight
		}
	}
	return worst
}

func (ts *tickets) draw() *ticket {
	for {
		i, last := mathrand.IntN(len(ts.lots)), len(ts.lots)-1
		if ts.lots[i].kept {
			return ts.lots[i]
		}
		ts.lots[i] = ts.lots[last]
		ts.lots = slices.Delete(ts.lots, last, last+1)
	}
}

func (ts *tickets) forget(t *ticket) {
	delete(ts.byID, t.id)
	ts.used -= t.bytes
	if ts.byClient[t.client] -= t.bytes; ts.byClient[t.client] == 0 {
		delete(ts.byClient, t.client)
	}
	t.kept, t.slots = false, nil // Its lots may refer to t for long yet.
}
