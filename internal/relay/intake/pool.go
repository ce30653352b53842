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
	// So many batches are taken together, since a look-up may wait for the disk.
	batchesAtOnce = 16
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
	hash  uint64 // see pool.kept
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

const lowestLight, lowest priority = 2*lightDoublings + 1, 2*doublings + 1

func priorityOf(heads int, conflicts bool) priority {
	p := priority(2 * min(bits.Len(uint(heads)), doublings))
	if !conflicts {
		p++
	}
	return p
}

func (p priority) conflicts() bool { return p%2 == 0 }
func (p priority) isLight() bool   { return p <= lowestLight }
func (p priority) isUrgent() bool  { return p.isLight() && p.conflicts() }

// A sender is a source's hand-ins of one kind. So a flood holds up no fork of another kind from its own address.
type sender struct {
	source
	conflicts, isLarge bool
}

// A pool holds the heads that were turned away unread. When it is full, it evicts the oldest of the lowest priority.
// A light source's then go on to the spool, on the disk. A heavy one's are dropped.
type pool struct {
	spool   Spool
	dropped prometheus.Counter
	added   clock.Signal
	senders *fair.Tally[sender]
	seed    maphash.Seed

	mu    sync.Mutex
	free  int
	lines [lowest + 1][]batch
	// pressedAt is when a light source was last turned away, or a connection waited.
	pressedAt time.Time
	// kept remembers recent hand-ins, so that a client's next tries are not kept again. It may forget any.
	kept []recent
}

type recent struct {
	hash uint64
	at   int64
}

func newPool(memory int, spool Spool, dropped prometheus.Counter) *pool {
	return &pool{
		spool: spool, dropped: dropped, added: clock.NewSignal(), senders: fair.NewTally[sender](), seed: maphash.MakeSeed(),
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
	last := p.recentOf(hash)
	if last.hash == hash && now.Sub(time.Unix(0, last.at)) < repeatLife {
		return
	}
	conflicts := items[0].conflicts
	at := priorityOf(p.senders.Add(sender{x.from, conflicts, among > turnHeads}, len(items)), conflicts)
	if at.isLight() {
		p.pressedAt = now
	}
	b := batch{x.client, among, pack(items), hash}
	p.lines[at], p.free, *last = append(p.lines[at], b), p.free-b.size(), recent{hash, now.UnixNano()}
	for victim := lowest; p.free < 0; {
		if len(p.lines[victim]) == 0 {
			victim--
		} else {
			p.evict(victim)
		}
	}
	p.added.Raise()
}

func (p *pool) recentOf(hash uint64) *recent { return &p.kept[hash%uint64(len(p.kept))] }

func (b batch) size() int { return cap(b.heads) + batchBytes }

// evict needs p.mu. It forgets a batch that it drops, so that the client's next try is kept.
func (p *pool) evict(at priority) {
	if b := p.pop(at); !at.isLight() || !p.spool.Add(b.heads) {
		*p.recentOf(b.hash) = recent{}
		p.dropped.Inc()
	}
}

// pop needs p.mu.
func (p *pool) pop(at priority) batch {
	b := p.lines[at][0]
	p.lines[at][0], p.free = batch{}, p.free+b.size()
	p.lines[at] = p.lines[at][1:]
	return b
}

// spill moves the batches of some priorities into the spool, as far as that has room.
func (p *pool) spill(goes func(priority) bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for at := range lowest + 1 {
		for len(p.lines[at]) > 0 && goes(at) && p.spool.Add(p.lines[at][0].heads) {
			p.pop(at)
		}
	}
}

// take removes the batches to read next: urgent ones, other light sources', the spool's, and then heavy sources'.
// Only urgent ones cut the reader's rest short, and only conflicts need no room on the road.
func (p *pool) take(isRested, hasRoom, hasRoomForHeavy bool) (at priority, batches []batch) {
	if at, batches = p.takeFirst(priority.isUrgent); len(batches) > 0 || !isRested {
		return at, batches
	}
	if hasRoom {
		if at, batches = p.takeFirst(priority.isLight); len(batches) == 0 {
			at, batches = lowestLight, p.takeSpooled()
		}
	}
	if len(batches) > 0 {
		return at, batches
	}
	return p.takeFirst(func(at priority) bool { return at.conflicts() || hasRoomForHeavy })
}

func (p *pool) takeSpooled() (batches []batch) {
	for _, record := range p.spool.Take() {
		batches = append(batches, batch{among: turnHeads, heads: record})
	}
	return batches
}

// takeFirst removes the oldest batches of the highest priority that is wanted.
func (p *pool) takeFirst(isWanted func(priority) bool) (at priority, batches []batch) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for at := range lowest + 1 {
		for len(batches) < batchesAtOnce && len(p.lines[at]) > 0 && isWanted(at) {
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
	return p.spool.Bytes() == 0 && !slices.ContainsFunc(p.lines[:], func(line []batch) bool { return len(line) > 0 })
}

func (p *pool) press() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pressedAt = time.Now()
}

// isPressed reports whether ordinary clients wait at the door, or are turned away.
func (p *pool) isPressed() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Since(p.pressedAt) < time.Second
}
