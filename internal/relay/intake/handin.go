package intake

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/timing"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/entry"
)

const (
	// turnHeads is how many heads a source has checked in one turn.
	turnHeads = 8
	// turnBytes is what a turn takes, however long its heads: the memory of hand-ins has counted those.
	turnBytes  = 8 << 10
	shortQueue = fewSources * turnBytes
)

// A desk verifies the heads of hand-ins, and takes them to the backend.
type desk struct {
	backend Backend
	metrics *metrics
	flood   *floodMeter
	// checks has the work that clients wait for, and late the heads that got "retry" or 429 unread.
	checks *queue
	late   *pool
	// collects has the tickets, so that they take no room from hand-ins.
	collects  *queue
	elsewhere Elsewhere

	pollen, fullPollen atomic.Pointer[snapshot]
}

func newDesk(backend Backend, l limits, m *metrics) *desk {
	return &desk{
		backend: backend, metrics: m, flood: newFloodMeter(),
		checks: newQueue(l.queue, l.sources), late: newPool(l.unread/2, backend.Spool(), m.dropped), collects: newQueue(l.queue, l.sources),
	}
}

// decide is a hand-in's whole way: it gives every item of x its result. It reports false if it has refused the whole request.
func (d *desk) decide(ctx context.Context, x *exchange, pollen *Pollen) (ticket string, ok bool) {
	if !d.holdItems(x) {
		return "", false
	}
	caughtUp := d.backend.Ready() // First, so that it speaks of these logs.
	logs := d.backend.Logs()
	d.findPublic(x, logs, pollen) // In a mature network that finds 99 heads of 100.
	hasRoom := d.checkTheRest(x, logs)
	if !d.shedUnread(x, hasRoom) {
		return "", false
	}
	if x.shed {
		pollen = nil
	}
	ticket = d.admit(ctx, x, pollen)
	if !caughtUp {
		x.retryUnknownKeys()
	}
	if slices.ContainsFunc(x.items, func(it item) bool { return it.result.Status == api.Retry }) {
		x.retryAfter = d.backend.RetryAfter()
	}
	return ticket, true
}

// holdItems takes the memory for many heads, or refuses the request.
func (d *desk) holdItems(x *exchange) bool {
	if len(x.items) <= turnHeads || x.hold(len(x.items)*itemBytes) {
		return true
	}
	if !d.flood.flooding(x.from, x.suspect) {
		d.readLater(x, x.unread())
	}
	x.failBusy()
	return false
}

// checkTheRest verifies the heads that are not public. It reports whether there are some, and the road has room for them.
func (d *desk) checkTheRest(x *exchange, logs *head.Logs) (hasRoom bool) {
	if unread := x.unread(); len(unread) > 0 {
		hasRoom = d.backend.Takes(x.client)
		d.check(x, logs, unread, hasRoom)
		d.backend.Backlog(d.checks.backlog() * turnHeads / 2 / turnBytes)
	}
	return hasRoom
}

// shedUnread leaves the heads that found no check for later. It reports false if it has refused a flooder's request.
func (d *desk) shedUnread(x *exchange, hasRoom bool) bool {
	unread := x.unread()
	if len(unread) == 0 {
		return true
	}
	d.metrics.shed.Add(float64(len(unread)))
	flooding := d.flood.flooding(x.from, x.suspect)
	// A few heads may be from an honest client that shares the flooder's address.
	if !flooding || len(unread) <= 2*turnHeads {
		d.readLater(x, unread)
	}
	if flooding {
		d.admit(ended, x, nil)
		x.failFlooding()
		return false
	}
	// The client must go to another relay anyway. So this one spares itself the proofs and the pollen, unless only its road is full.
	x.shed = hasRoom || !x.isMostlyPublic(len(unread))
	return true
}

// retryUnknownKeys is for a relay that may have started from an old directory.
func (x *exchange) retryUnknownKeys() {
	for i := range x.items {
		if it := &x.items[i]; it.result.Reason == api.UnknownKey {
			it.result = api.Result{Status: api.Retry}
		}
	}
}

// ended is a ctx with which the backend mixes heads, and makes no copies.
var ended = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

// admit has the backend decide the valid heads. Those that were not read get "retry".
func (d *desk) admit(ctx context.Context, x *exchange, pollen *Pollen) (ticket string) {
	x.cutTails()
	for i := range x.items {
		x.heads = append(x.heads, x.items[i].head)
	}
	var results []api.Result
	// A visitor without a valid head is no part of a crowd.
	if slices.ContainsFunc(x.heads, func(h head.Head) bool { return !h.IsZero() }) {
		results, ticket = d.backend.Admit(ctx, HandIn{Client: x.client, Heads: x.heads, Recalled: x.recalled, Pollen: pollen})
	}
	for i := range x.items {
		switch it := &x.items[i]; {
		case !it.head.IsZero():
			it.result = results[i]
		case it.result.Status == "":
			it.result.Status = api.Retry
		}
	}
	return ticket
}

// cutTails makes an item of each valid head that a damaged one had run into. It keeps x.recalled in step.
func (x *exchange) cutTails() {
	for i := len(x.items) - 1; i >= 0; i-- {
		if it := x.items[i]; it.isTail {
			x.items = slices.Replace(x.items, i, i+1, item{result: it.result}, item{head: it.head})
			if i < len(x.recalled) {
				x.recalled = slices.Replace(x.recalled, i, i+1, almanac.Query{}, almanac.Query{})
			}
		}
	}
}

// check verifies as many items as the queue has room for. Without room on the road, those are the conflicts alone.
func (d *desk) check(x *exchange, logs *head.Logs, items []*item, hasRoom bool) {
	if d.flood.flooding(x.from, x.suspect) {
		return
	}
	var done sync.WaitGroup
	var blamed atomic.Bool
	// A CT head that names no log may take a check for each, so it is a turn by itself.
	perTurn := turnHeads
	if items[0].format != checkpoints {
		perTurn = 1
	}
	add := func(at place, turn []*item) bool {
		queued := time.Now()
		return d.checks.add(job{at: at, bytes: turnBytes * perTurn / turnHeads, done: &done, run: func() {
			timing.CheckWait.Since(queued)
			defer timing.Check.Since(time.Now())
			for _, it := range turn {
				if d.flood.flooding(x.from, x.suspect || blamed.Load()) {
					return
				}
				if d.open(logs, it, it == items[0]) {
					blamed.Store(true)
					d.flood.charge(x.from, 1)
				}
			}
		}})
	}
	addConflicts := func(items []*item) (others []*item) {
		return slices.DeleteFunc(slices.Clone(items), func(it *item) bool {
			return d.claimsConflict(logs, it) && add(place{Urgent: true, Sender: x.from}, []*item{it})
		})
	}
	// The look at the mirror costs, and gains nothing for a head that joins a short queue.
	rest, looked := items, d.checks.backlog() > shortQueue
	if looked {
		rest = addConflicts(items)
	}
	welcome := hasRoom && !d.checks.isCrowded() && (x.hasLeft == nil || !x.hasLeft())
	for turn := range slices.Chunk(rest, perTurn) {
		if added := welcome && add(place{Sender: x.from}, turn); !added && !looked {
			addConflicts(turn)
		}
	}
	done.Wait()
	x.suspect = x.suspect || blamed.Load()
}

// claimsConflict reports whether an item, if it proves valid, conflicts with the mirror or with a page that was read for it.
func (d *desk) claimsConflict(logs *head.Logs, it *item) bool {
	log, tree, ok := claimOf(logs, it.checkpoint())
	it.conflicts = it.conflicts || ok && d.backend.Conflicts(log, tree)
	return it.conflicts
}

// open verifies an item, and reports whether it counts as a bad head.
func (d *desk) open(logs *head.Logs, it *item, first bool) (bad bool) {
	d.metrics.verified.Inc()
	var err error
	guesses := 0
	switch it.format {
	case ctJSON:
		it.head, guesses, err = d.openSTH(logs, it.raw)
	case ctV2JSON:
		err = &head.Refusal{Reason: api.UnknownKey, Detail: "this network has no CT version 2 logs"}
	default:
		it.head, err = logs.Open(it.raw)
	}
	if err == nil {
		return false
	}
	it.result = resultOfRefusal(err)
	if tail := head.Tail(it.raw); tail != nil && it.format == checkpoints {
		it.head, err = logs.Open(tail)
		it.isTail = err == nil
	}
	if it.result.Reason == api.UnknownKey && guesses == 0 && !d.backend.Ready() { // It gets "retry".
		return false
	}
	// A CT client sends the head of every log that it knows, whether or not this
	// network does. Those that cost no check count as one at most.
	return it.format == checkpoints || it.result.Reason != api.UnknownKey || first || guesses > 0
}

func resultOfRefusal(err error) api.Result {
	refusal, ok := errors.AsType[*head.Refusal](err)
	if !ok {
		refusal = &head.Refusal{Reason: api.Malformed, Detail: err.Error()}
	}
	return api.Result{Status: api.Refused, Reason: refusal.Reason, Detail: refusal.Detail}
}

// refuseFlooder turns a large hand-in away before the cost of parsing it. It
// asks for room for a full one, or each would be parsed for a single check.
func (d *desk) refuseFlooder(x *exchange) bool {
	if !d.flood.lacks(x.from, x.suspect, api.MaxHeads) {
		return false
	}
	x.failFlooding()
	return true
}

// refuseRequest answers a request that is no hand-in at all.
func (d *desk) refuseRequest(x *exchange, status int, cause string) {
	x.suspect = true
	d.flood.charge(x.from, 1)
	x.fail(status, cause)
}

// claimOf reads the log and tree that a checkpoint names, and verifies nothing. It is for
// deciding whose turn it is: a liar who claims the front of a queue is found out there.
func claimOf(logs *head.Logs, checkpoint []byte) (id head.LogID, tree head.Tree, ok bool) {
	origin, tree, ok := entry.Claim(checkpoint)
	log, known := logs.ByOrigin(string(origin))
	if !ok || !known {
		return id, tree, false
	}
	return log.ID(), tree, true
}
