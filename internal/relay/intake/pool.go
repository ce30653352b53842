package intake

import (
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/fair"
)

const (
	// Each doubling of the heads that a source has lately left lowers its priority. It is light for the first few.
	doublings, lightDoublings = 15, 6
	// A batch takes batchBytes of memory beside its heads.
	batchBytes = 96
	// A client that comes again with the same heads within repeatLife repeats itself.
	repeatLife  = 30 * time.Second
	recentBytes = 16
)

// A batch is a few heads of one hand-in, which nobody has verified.
type batch struct {
	// client is zero once the heads have been in the spool.
	client netip.Addr
	// among counts the heads that were left unread with them.
	among int
	heads packed
}

// packed has each head's format, length and bytes. The spool keeps it so.
type packed []byte

func pack(items []*item) packed {
	size := 0
	for _, it := range items {
		size += 1 + binary.MaxVarintLen32 + len(it.raw)
	}
	p := make(packed, 0, size)
	for _, it := range items {
		p = append(binary.AppendUvarint(append(p, byte(it.format)), uint64(len(it.raw))), it.raw...)
	}
	return p
}

func (p packed) appendItems(items []item) []item {
	for len(p) > 0 {
		length, n := binary.Uvarint(p[1:])
		items, p = append(items, item{format: format(p[0]), raw: p[1+n:][:length]}), p[1+n:][length:]
	}
	return items
}

// A priority is lower for a heavier source. Of two equal ones, the head that claims a conflict goes first.
type priority int

func priorityOf(heads int, conflicts bool) priority {
	p := priority(2 * min(bits.Len(uint(heads)), doublings))
	if !conflicts {
		p++
	}
	return p
}

func (p priority) conflicts() bool { return p%2 == 0 }
func (p priority) isLight() bool   { return p/2 <= lightDoublings }

// A sender is a source's hand-ins of one kind. So a flood holds up no fork of another kind from its own address.
type sender struct {
	source
	conflicts, isLarge bool
}

// A pool holds the heads that were turned away unread. When it is full, it evicts those of the lowest priority.
type pool struct {
	dropped prometheus.Counter
	// spooled is raised when batches have gone on to the spool.
	added, spooled clock.Signal
	senders        *fair.Tally[sender]
	seed           maphash.Seed

	mu    sync.Mutex
	free  int
	lines [2*doublings + 2][]batch
	// pressedAt is when a light source was last turned away.
	pressedAt time.Time
	// kept remembers recent hand-ins, so that a client's next tries are not kept again. It may forget any.
	kept []recent
}

type recent struct {
	hash uint64
	at   int64
}

func newPool(memory int, dropped prometheus.Counter) *pool {
	return &pool{
		dropped: dropped, added: clock.NewSignal(), spooled: clock.NewSignal(), senders: fair.NewTally[sender](), seed: maphash.MakeSeed(),
		free: memory * 3 / 4, kept: make([]recent, memory/4/recentBytes),
	}
}

// hashOf covers the source, so that nothing depends on what another client has brought.
func (p *pool) hashOf(from source, items []*item, number int) uint64 {
	var h maphash.Hash
	h.SetSeed(p.seed)
	maphash.WriteComparable(&h, from)
	maphash.WriteComparable(&h, number)
	for _, it := range items {
		_, _ = h.Write(it.raw) // It never fails.
		maphash.WriteComparable(&h, it.conflicts)
	}
	return h.Sum64()
}

// add keeps the batch with that number, of a hand-in that left so many heads unread. All or none of the items claim a conflict.
func (p *pool) add(x *exchange, items []*item, number, among int) {
	hash, now := p.hashOf(x.from, items, number), time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	last := &p.kept[hash%uint64(len(p.kept))]
	if last.hash == hash && now.Sub(time.Unix(0, last.at)) < repeatLife {
		return
	}
	conflicts := items[0].conflicts
	at := priorityOf(p.senders.Add(sender{x.from, conflicts, among > turnHeads}, len(items)), conflicts)
	if at.isLight() {
		p.pressedAt = now
	}
	b := batch{x.client, among, pack(items)}
	if !p.makeRoom(at, b.size()) {
		p.dropped.Inc()
		return
	}
	p.lines[at], p.free, *last = append(p.lines[at], b), p.free-b.size(), recent{hash, now.UnixNano()}
	p.added.Raise()
}

func (b batch) size() int { return cap(b.heads) + batchBytes }

// makeRoom needs p.mu.
func (p *pool) makeRoom(at priority, bytes int) bool {
	for lowest := priority(len(p.lines) - 1); p.free < bytes && lowest > at; {
		if len(p.lines[lowest]) == 0 {
			lowest--
		} else {
			p.pop(lowest)
			p.dropped.Inc()
		}
	}
	return p.free >= bytes
}

// pop needs p.mu.
func (p *pool) pop(at priority) batch {
	b := p.lines[at][0]
	p.lines[at][0], p.free = batch{}, p.free+b.size()
	p.lines[at] = p.lines[at][1:]
	return b
}

// take removes the oldest batches of the highest priority that is due, so many at most.
func (p *pool) take(most int, isDue func(priority, batch) bool) (at priority, batches []batch) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for at := range priority(len(p.lines)) {
		for len(batches) < most && len(p.lines[at]) > 0 && isDue(at, p.lines[at][0]) {
			batches = append(batches, p.pop(at))
		}
		if len(batches) > 0 {
			return at, batches
		}
	}
	return 0, nil
}

func (p *pool) isEmpty() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !slices.ContainsFunc(p.lines[:], func(line []batch) bool { return len(line) > 0 })
}

// isPressed reports whether the door is turning ordinary clients away.
func (p *pool) isPressed() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Since(p.pressedAt) < time.Second
}
