package load

import (
	"bytes"
	"cmp"
	"encoding/json"
	"math/bits"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/internal/rig/record"
	"keelstone.example/treepollen/internal/shared/api"
)

// CollectAt is how long after its answer a client collects, for as long as a head is waiting.
var CollectAt = [...]time.Duration{2 * time.Second, 4 * time.Second, 7 * time.Second, 12 * time.Second, 20 * time.Second}

// Fates counts what became of the heads that honest relays took during the duration. A head is
// let go on a proof. Only the proofs of audited hand-ins are verified.
type Fates struct {
	Taken int64 `json:"taken"`
	// LetGo counts the proofs that came with the answer, and then those of each collection.
	LetGo       [1 + len(CollectAt)]int64 `json:"let_go"`
	Held        int64                     `json:"held"`
	Conflicting int64                     `json:"conflicting"`
	Forgotten   int64                     `json:"forgotten"` // tickets, not heads
}

// Add adds more to f.
func (f *Fates) Add(more Fates) {
	for i, n := range more.LetGo {
		f.LetGo[i] += n
	}
	f.Taken += more.Taken
	f.Held += more.Held
	f.Conflicting += more.Conflicting
	f.Forgotten += more.Forgotten
}

// Released is how many heads were let go in all.
func (f Fates) Released() (sum int64) {
	for _, n := range f.LetGo {
		sum += n
	}
	return sum
}

// tickets is what all clients' tickets share. It has no mutex: after a stall, thousands of timers
// would queue at one, and the garbage collector takes quadratic time over such a queue.
type tickets struct {
	fates  atomic.Pointer[Fates]
	open   atomic.Int64 // of the duration or staged
	closed atomic.Bool
}

func (t *tickets) add(more Fates) {
	for {
		old, sum := t.fates.Load(), more
		if old != nil {
			sum.Add(*old)
		}
		if t.fates.CompareAndSwap(old, &sum) {
			return
		}
	}
}

// A ticket waits on a timer and not in a goroutine, since a slow network leaves 200,000 of them.
type ticket struct {
	handIn
	clients  *Clients
	text     []byte
	answered time.Time
	round    int
	fates    Fates
	proven   uint64   // a bit for each head that has had its proof
	followed []int    // the heads whose fate is recorded
	states   []string // of all heads at the last collection, if any is followed and the relay answered
}

func (c *Clients) followTicket(h handIn, text string, taken, proofs int, followed []int, proven uint64) {
	t := &ticket{handIn: h, clients: c, text: []byte(text), answered: time.Now(), fates: Fates{Taken: int64(taken)}, followed: followed, proven: proven}
	if text == "" && proofs > 0 {
		t.states = slices.Repeat([]string{"consistent"}, len(h.heads))
	}
	t.fates.LetGo[0] = int64(proofs)
	if t.matters() {
		c.tickets.open.Add(1)
	}
	if t.matters() && !t.staged { // at once, so that a ticket which outlasts the run counts against the network
		c.tickets.add(Fates{Taken: t.fates.Taken})
	}
	t.goOnIf(text != "")
}

// matters reports whether the run is to wait for the ticket.
func (t *ticket) matters() bool {
	return t.relay.Malicious == nil && t.clients.isMeasured(t.due)
}

func (t *ticket) goOnIf(waiting bool) {
	all := &t.clients.tickets
	if waiting && t.round < len(CollectAt) && !all.closed.Load() {
		time.AfterFunc(time.Until(t.answered.Add(CollectAt[t.round])), func() { t.goOnIf(t.collect()) })
		return
	}
	for _, i := range t.followed {
		fate := record.Fate{Relay: t.relay.Name, Head: t.relay.record.Ref(t.heads[i]), At: time.Now()}
		if len(t.states) == len(t.heads) {
			fate.State = t.states[i]
		}
		t.relay.record.Fate(fate)
	}
	if t.matters() {
		if !t.staged {
			t.fates.Taken = 0
			all.add(t.fates)
		}
		all.open.Add(-1)
	}
}

// collect asks once, and reports whether to ask again.
func (t *ticket) collect() (waiting bool) {
	a := attempts.Get().(*attempt)
	defer attempts.Put(a)
	t.round, t.states = t.round+1, nil
	skip := t.proven
	if !t.audited && len(t.followed) > 0 { // The record lacks their proofs, so it needs the last word on them.
		skip = 0
	}
	target := api.CollectTarget(len(t.heads), func(place int) bool { return skip>>place&1 == 1 })
	a.request = appendRequest(a.request[:0], &t.handIn, target, t.text)
	err := t.relay.collecting.do(a.request, t.fresh, usualPatience, &a.response)
	if err == nil && a.status == http.StatusNotFound {
		t.fates.Forgotten++
		return false
	}
	if err != nil || a.status != http.StatusOK {
		return true
	}
	skipsAsAsked := true
	if t.audited || len(t.followed) > 0 {
		t.states, skipsAsAsked = a.states(skip)
	}
	t.proven |= a.withProofs()
	t.fates.LetGo[t.round] = max(0, int64(bits.OnesCount64(t.proven))-t.fates.Released())
	t.fates.Held, t.fates.Conflicting = int64(a.count(`"state":"held"`)), int64(a.count(`"state":"conflicting"`))
	waiting = int64(a.count(`"state":"waiting"`)) > int64(len(t.heads))-t.fates.Taken // a head that was not taken waits for ever
	if last := !waiting || t.round == len(CollectAt); t.audited || last && t.fates.Conflicting > 0 {
		var answer record.Answer
		if skipsAsAsked { // The record shows an answer without results as wrong.
			_ = json.Unmarshal(a.body, &answer)
		}
		t.relay.record.Collected(t.relay.Name, t.heads, answer.Heads, t.audited)
	}
	return waiting
}

// states skims the answer to a ticket for the state of each head. Those to skip have had their proofs.
func (a *attempt) states(skip uint64) (states []string, skipsAsAsked bool) {
	var skipped uint64
	for rest := range a.after(`"state":"`) {
		state, _, _ := bytes.Cut(rest, []byte(`"`))
		place := uint64(1) << len(states)
		if string(state) == "skipped" {
			skipped |= place
		}
		if skip&place != 0 {
			state = []byte("consistent")
		}
		states = append(states, string(state))
	}
	return states, skipped == skip
}

// Collecting reports whether a client of the duration still follows its ticket.
func (c *Clients) Collecting() bool { return c.tickets.open.Load() > 0 }

// Fates returns what has become of the heads so far.
func (c *Clients) Fates() Fates { return *cmp.Or(c.tickets.fates.Load(), &Fates{}) }
