// Package backlog keeps a relay's own heads from their hand-in until the road has room for them.
//
// A head first waits for its crowd. Then logs take turns, and within a log its clients do, each
// with its oldest head. Heads that the mirror proves consistent get few of those turns.
// Heads that have waited long get two turns in three, oldest first.
//
// Heads that outgrow the memory wait on the disk, under a key that ends with
// the process: it is custody that keeps them durable, or else the [Saver]. Whose a head is never reaches the disk.
package backlog

import (
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/fair"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/timing"
	"keelstone.example/treepollen/internal/shared/receipt"
)

const (
	// Spare heads have one turn in spareTurns while others wait.
	spareTurns = 32
	// sparesOut bounds those that take free turns on a congested road, where they would keep back other relays' acknowledged heads.
	sparesOut = 32
	// seatsPerClient lets the heads of an ordinary hand-in go in one round of turns. Each further
	// round would be as long as the whole backlog.
	seatsPerClient = 8
	// floodSeat is one more, for a bulk client's larger hand-ins. Ordinary ones from its address may be other people's, and pass them.
	floodSeat = seatsPerClient
	// adoptedClients is how many clients the heads without one count as.
	adoptedClients = 16
	// A head is overdue once it has been in line for patience. Until then a flood gains nothing by having come first.
	patience = 30 * time.Second
)

// Entry is one head of one hand-in.
type Entry struct {
	Head head.Head `cbor:"-"`
	// Urgent is set for a head that conflicts with the mirror.
	Urgent bool `cbor:"u,omitzero"`
	// Spare is set for a head whose client was told to retry. Such heads have room of their own, and few turns.
	Spare bool `cbor:"s,omitzero"`
	// Bulk is set if its client has many heads, so that a newcomer need not wait for this one.
	Bulk bool `cbor:"-"`
	// Unkept is set for a head that needs custody and gets none.
	Unkept bool `cbor:"-"`
	// Among is the size of its hand-in, if the heads of that come one by one.
	Among int32 `cbor:"-"`
	// WaitUntil ends the grace of a head that may prove to be a tag, in Unix nanoseconds.
	WaitUntil int64 `cbor:"w,omitzero"`
	// Came is when its client brought it. It is only for the metrics.
	Came timing.Stamp `cbor:"c,omitzero"`
	// Inherited is set for a head from a lapsed relay's parcel. It counts as bulk.
	Inherited bool `cbor:"-"`
	// Lodged is set if custody is asked to keep the head.
	Lodged bool `cbor:"l,omitzero"`
	// Consistent is set for a head that the mirror proves to be no fork.
	Consistent bool `cbor:"o,omitzero"`
	// Ticket and Index say where its receipt belongs.
	Ticket string `cbor:"t,omitzero"`
	Index  int    `cbor:"i,omitzero"`
	// Saved is its number at the Saver, if it has one.
	Saved uint64 `cbor:"v,omitzero"`
	// Number is set by Add, for Demote.
	Number uint64 `cbor:"-"`
}

func (e Entry) line() lineID { return lineID{e.Head.LogID(), e.Consistent} }

// Turn is an entry that has left the line. It keeps its room until End. Its Head is zero if its key is no longer listed.
type Turn struct {
	Entry
	slot slot
}

type class uint8

const (
	urgent class = iota
	ordinary
	spare
	classes
	// taken marks the place in a line that a head has left.
	taken
)

// slot is all that stays in memory of an entry on the disk.
type slot struct {
	number uint64
	// copy stands for the head, and turn first for its client's seat and then for its round.
	copy, turn, bytes uint32
	// account stands for its client and log. Few accounts bound the memory, and nobody can aim at another's.
	account uint16
	class   class
	origin  origin
}

// origin says whether a head is bulk, and why.
type origin uint8

const (
	fromClient origin = iota
	fromFlood
	fromEstate
)

func originOf(e Entry) origin {
	switch {
	case e.Inherited:
		return fromEstate
	case e.Bulk:
		return fromFlood
	}
	return fromClient
}

func (s slot) place() fair.Place[uint16] {
	return fair.Place[uint16]{Urgent: s.class == urgent, Sender: s.account}
}

// held is a slot that waits for its crowd.
type held struct {
	slot
	line *line
	came time.Duration
}

// Backlog is safe for concurrent use.
type Backlog struct {
	// Congested, if set before the first use, reports whether heads queue on the road.
	Congested func() bool
	// Saver, if set before the first use, is given the Unkept heads until they end.
	Saver *Saver

	seed  maphash.Seed
	began time.Time

	mu    sync.Mutex
	shelf *shelf
	rooms [classes]*fair.Bound[uint16]
	// copies counts the entries of each head and class. Of spare ones it has only the demoted.
	copies map[uint32]uint32
	// uncrowded is in the order of arrival. swept is where the next Sweep starts.
	uncrowded []held
	swept     int
	queues    [classes]queue
	turns     int
	// sparesOut counts the spare heads whose turns have begun and not ended.
	sparesOut int
	// spares counts those that are no bulk, from their hand-in to their end.
	spares   struct{ heads, bytes, room int }
	releases releases
	counts   Counts
}

// Counts is about the heads that have had their crowd, but for Uncrowded.
type Counts struct {
	// Urgent, Spare and the others, Waiting, have not ended. Queued are those that have not had their turn.
	Urgent, Waiting, Spare, Queued int
	// Of Waiting and Spare, so many are bulk.
	WaitingBulk, SpareBulk int
	// Inherited is a part of WaitingBulk.
	Inherited int
	// Uncrowded will be Waiting once they have had their crowd.
	Uncrowded int
	Ended     int64
}

func (c *Counts) add(s slot, heads int) {
	*[classes]*int{urgent: &c.Urgent, ordinary: &c.Waiting, spare: &c.Spare}[s.class] += heads
	if s.origin != fromClient && s.class == ordinary {
		c.WaitingBulk += heads
	} else if s.origin != fromClient && s.class == spare {
		c.SpareBulk += heads
	}
	if s.origin == fromEstate && s.class == ordinary {
		c.Inherited += heads
	}
}

func (c *Counts) addUncrowded(s slot, heads int) {
	if s.class == ordinary {
		c.Uncrowded += heads
	}
}

// Open returns an empty backlog under a prefix of keys. It takes room bytes of heads, and as many
// of spare ones. It keeps no more than memory bytes off the disk.
func Open(store kv.Store, prefix []byte, room, memory int) *Backlog {
	main := fair.NewBound[uint16](room)
	b := &Backlog{
		seed: maphash.MakeSeed(), began: time.Now(), shelf: newShelf(store, prefix, memory), copies: map[uint32]uint32{},
		rooms: [classes]*fair.Bound[uint16]{urgent: main, ordinary: main, spare: fair.NewBound[uint16](room)},
	}
	b.spares.room = room / 10 // One account may have an eighth.
	return b
}

// HasFewSpares reports whether there are fewer spare heads than most, bulk aside, and room for more of any log.
func (b *Backlog) HasFewSpares(most int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.spares.heads < most && b.spares.bytes < b.spares.room
}

func (b *Backlog) countSpare(s slot, heads int) {
	if s.class == spare && s.origin == fromClient {
		b.spares.heads, b.spares.bytes = b.spares.heads+heads, b.spares.bytes+heads*int(s.bytes)
	}
}

// Add takes a hand-in, and says which heads had room. That never depends on whether a head is pending.
// One that had none may still be kept as a spare. client is any number that stands for the client.
func (b *Backlog) Add(client uint64, entries []Entry, came time.Time) (taken []bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	taken = make([]bool, len(entries))
	for i, e := range entries {
		seat := i % seatsPerClient
		if e.Bulk && max(len(entries), int(e.Among)) > seatsPerClient {
			seat = floodSeat
		}
		taken[i] = b.add(e, client, seat, came)
		if taken[i] {
			entries[i].Number = b.shelf.last
		} else if !e.Spare {
			b.add(Entry{Head: e.Head, Consistent: e.Consistent, Spare: true, Unkept: e.Unkept || e.Lodged, WaitUntil: e.WaitUntil}, client, seat, came)
		}
	}
	return taken
}

// Adopt takes entries that came without a client, if they fit and their heads are not here.
// A head that has become urgent counts as another, so it passes the line.
func (b *Backlog) Adopt(entries []Entry, came time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, e := range entries {
		subject := receipt.SubjectOf(e.Head)
		id := b.copyOf(subject, classOf(e))
		staysDemoted := !e.Urgent && !e.Inherited && b.copies[b.copyOf(subject, spare)] > 0
		if b.copies[id] == 0 && b.copies[b.copyOf(subject, urgent)] == 0 && !staysDemoted {
			b.add(e, uint64(id%adoptedClients), int(id/adoptedClients%seatsPerClient), came)
		}
	}
}

// Restore takes an entry that was Saved in an earlier life, and reports whether it had room.
func (b *Backlog) Restore(e Entry, came time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.add(e, e.Saved%adoptedClients, int(e.Saved/adoptedClients%seatsPerClient), came)
}

// Has reports whether a head is here, and not only as one that came as a spare. No answer to a client may depend on it.
func (b *Backlog) Has(subject head.ID) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	id := b.copyOf(subject, urgent)
	return b.copies[id]+b.copies[id+uint32(ordinary)]+b.copies[id+uint32(spare)] > 0
}

// copyOf is never zero. It may mistake a head for another, which is then adopted once that has left.
func (b *Backlog) copyOf(subject head.ID, c class) uint32 {
	return uint32(maphash.Comparable(b.seed, subject))>>1 + 1 + uint32(c)
}

func (b *Backlog) hash(log head.LogID, client uint64, seat int) uint32 {
	type key struct {
		log    head.LogID
		client uint64
		seat   int
	}
	return uint32(maphash.Comparable(b.seed, key{log, client, seat}))
}

func classOf(e Entry) class {
	switch {
	case e.Urgent:
		return urgent
	case e.Spare:
		return spare
	}
	return ordinary
}

func (b *Backlog) add(e Entry, client uint64, seat int, came time.Time) bool {
	log := e.Head.LogID()
	s := slot{
		class: classOf(e), origin: originOf(e), bytes: uint32(len(e.Head.Bytes())),
		account: uint16(b.hash(log, client, -1)), turn: b.hash(log, client, seat),
	}
	if !b.rooms[s.class].Take(s.place(), int(s.bytes)) {
		return false
	}
	b.countSpare(s, 1)
	if s.class != spare {
		s.copy = b.copyOf(receipt.SubjectOf(e.Head), s.class)
		b.copies[s.copy]++
	}
	if e.Unkept && b.Saver != nil {
		e.Saved = b.Saver.save(e.Head.Bytes(), s.place())
	}
	b.hold(e, s, came)
	return true
}

func (b *Backlog) hold(e Entry, s slot, came time.Time) {
	s.number = b.shelf.put(e)
	b.counts.addUncrowded(s, 1)
	b.uncrowded = append(b.uncrowded, held{s, b.queues[s.class].lineOf(e.line()), came.Sub(b.began)})
}

// Release puts the heads that came until cutoff in line.
func (b *Backlog) Release(cutoff, now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	until, n := cutoff.Sub(b.began), 0
	for ; n < len(b.uncrowded) && b.uncrowded[n].came <= until; n++ {
		h := b.uncrowded[n]
		timing.Round.Took(now.Sub(b.began) - h.came)
		b.queues[h.class].push(h.line, h.slot)
		b.counts.addUncrowded(h.slot, -1)
		b.counts.add(h.slot, 1)
		if b.counts.Queued++; h.class != spare {
			b.releases.add(h.number, now)
		}
	}
	overdue := b.releases.lastUntil(now.Add(-patience))
	b.queues[urgent].overdue, b.queues[ordinary].overdue = overdue, overdue // Spare heads were promised nothing.
	if n > 0 {                                                              // A copy gives a long wait's memory back.
		b.uncrowded, b.swept = append([]held(nil), b.uncrowded[n:]...), 0
	}
}

// Next returns the urgent or other head whose turn it is, among the logs that have room on the road.
// One that was on the disk is read under logs.
func (b *Backlog) Next(isUrgent bool, hasRoom func(head.LogID) bool, logs *head.Logs) (t Turn, ok bool) {
	b.mu.Lock()
	if t.slot, ok = b.pop(isUrgent, hasRoom); ok {
		t.Entry = b.shelf.takeFromMemory(t.slot.number)
		b.counts.Queued--
	}
	b.mu.Unlock()
	if ok && t.Head.IsZero() {
		t.Entry = b.shelf.takeFromDisk(t.slot.number, logs)
	}
	return t, ok
}

func (b *Backlog) pop(isUrgent bool, hasRoom func(head.LogID) bool) (slot, bool) {
	if isUrgent {
		return b.queues[urgent].pop(hasRoom)
	}
	first, second := ordinary, spare
	if b.turns%spareTurns == spareTurns-1 {
		first, second = spare, ordinary
	}
	s, ok := b.queues[first].pop(hasRoom)
	if !ok && (second != spare || b.sparesOut < sparesOut || b.Congested == nil || !b.Congested()) {
		s, ok = b.queues[second].pop(hasRoom)
	}
	if ok {
		b.turns++
	}
	if ok && s.class == spare {
		b.sparesOut++
	}
	return s, ok
}

// Postpone ends a turn, and has its head wait for another crowd.
func (b *Backlog) Postpone(t Turn, came time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.endTurn(t.slot)
	t.slot.turn = b.hash(t.Head.LogID(), uint64(t.slot.account), t.Index%seatsPerClient)
	b.hold(t.Entry, t.slot, came)
}

// End ends a turn, and frees its head's room.
func (b *Backlog) End(t Turn) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.counts.Ended++
	b.endTurn(t.slot)
	b.free(t.Entry, t.slot)
}

func (b *Backlog) endTurn(s slot) {
	if b.counts.add(s, -1); s.class != spare {
		b.releases.end(s.number)
	} else {
		b.sparesOut--
	}
}

func (b *Backlog) free(e Entry, s slot) {
	b.Saver.Forget(e.Saved)
	b.giveRoom(s)
}

func (b *Backlog) giveRoom(s slot) {
	b.countSpare(s, -1)
	b.rooms[s.class].Give(s.place(), int(s.bytes))
	if s.copy == 0 {
		return
	}
	if b.copies[s.copy]--; b.copies[s.copy] == 0 {
		delete(b.copies, s.copy)
	}
}

// Sweep asks about the next few heads in memory that have no crowd yet, going round and round,
// and forgets those that are done. It must not run beside Release.
func (b *Backlog) Sweep(most int, done func(head.Head) bool) {
	b.mu.Lock()
	if b.swept >= len(b.uncrowded) {
		b.swept = 0
	}
	heads := make([]head.Head, min(most, len(b.uncrowded)-b.swept))
	for i := range heads {
		heads[i] = b.shelf.inMemory[b.uncrowded[b.swept+i].number].Head
	}
	b.mu.Unlock()
	isDone := make([]bool, len(heads))
	for i, h := range heads {
		isDone[i] = !h.IsZero() && done(h)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	end := b.swept + len(heads)
	for i, h := range b.uncrowded[b.swept:end] {
		if isDone[i] {
			b.counts.addUncrowded(h.slot, -1)
			b.free(b.shelf.takeFromMemory(h.number), h.slot)
		} else {
			b.uncrowded[b.swept] = h
			b.swept++
		}
	}
	b.uncrowded = slices.Delete(b.uncrowded, b.swept, end)
}

// Counts returns the present counts.
func (b *Backlog) Counts() Counts {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.counts
}

// Bytes is the size of the heads, but for spare ones.
func (b *Backlog) Bytes() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.rooms[ordinary].Used()
}

// LongestInLine is the time since the crowd of the oldest Waiting head that has not had its turn.
// Unlike LongestWait, it shows nothing of what the road does with any one head.
func (b *Backlog) LongestInLine(now time.Time) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	l := b.queues[ordinary].oldest(func(head.LogID) bool { return true })
	if l == nil {
		return 0
	}
	return now.Sub(b.releases.of(l.slots[0].number).at)
}

// LongestWait is the time since the crowd of the oldest head that is no spare and has not ended.
func (b *Backlog) LongestWait(now time.Time) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.releases) == 0 {
		return 0
	}
	return now.Sub(b.releases[0].at)
}
