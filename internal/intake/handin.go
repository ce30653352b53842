package intake

import (
	"context"
	"errors"
	"sync/atomic"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/api"
	"keelstone.example/treepollen/internal/clock"
)

const (
	// sealingPlaces bounds the hand-ins that wait for custodians. If those are
	// stuck, a front proxy must have connections left for settled heads.
	sealingPlaces = 1024
	headsPerPlace = 8
	// A hand-in with so few unknown heads is kept for later even from an address
	// that floods: it may be from an honest client that shares the address.
	fewHeads = 16
)

// A desk decides what becomes of each head of a hand-in.
type desk struct {
	backend   Backend
	metrics   *metrics
	gate      *gate
	flood     *floodMeter
	sealing   *quota
	leftovers *leftovers
	settled   atomic.Pointer[table]
	pollen    atomic.Pointer[snapshot]
	proofs    proofCache
	batch     head.Batch
}

func newDesk(backend Backend, m *metrics) *desk {
	return &desk{
		backend: backend, metrics: m, gate: newGate(), flood: newFloodMeter(),
		sealing: newQuota(sealingPlaces), leftovers: newLeftovers(),
	}
}

// table returns the settled heads under today's logs. A new directory may have
// removed a key, so it starts a new table.
func (d *desk) table() *table {
	t := d.settled.Load()
	if logs := d.backend.Logs(); t == nil || t.logs != logs {
		t = newTable(logs, tableHeads)
		d.settled.Store(t)
	}
	return t
}

// lookUp is the fast path. It returns how many items it could not decide.
func (t *table) lookUp(items []item) (misses int) {
	for i := range items {
		it := &items[i]
		it.spelling = spellingOf(it.format, it.raw)
		if it.logTree, it.settled = t.find(it.spelling); it.settled {
			it.valid = true
		} else {
			misses++
		}
	}
	return misses
}

// decide gives every item of x its result, after lookUp has left so many
// misses. It reports false if it has refused the whole request.
func (d *desk) decide(ctx context.Context, x *exchange, t *table, misses int) bool {
	if misses > 0 && !d.verifyMisses(x, t, misses) {
		flooding := d.flood.flooding(x.from, x.suspect)
		if !flooding || misses <= fewHeads {
			d.leftovers.add(x.client, x.items)
		}
		if flooding {
			d.passOn(ctx, x)
			x.failFlooding()
			return false
		}
	}
	places := (x.freshItems() + headsPerPlace - 1) / headsPerPlace
	switch {
	case !d.backend.Ready():
		d.passOn(ctx, x)
	case places == 0:
		d.acknowledge(ctx, x)
	case d.sealing.take(x.from, places):
		defer d.sealing.give(x.from, places)
		d.acknowledge(ctx, x)
	default:
		d.acknowledge(ended(ctx), x)
	}
	for i := range x.items {
		if result := &x.items[i].result; result.Status == "" {
			result.Status = api.Retry
		}
	}
	return true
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

func (d *desk) blame(x *exchange, badHeads int) {
	x.suspect = true
	d.flood.charge(x.from, badHeads)
}

// refuseRequest answers a request that is no hand-in at all.
func (d *desk) refuseRequest(x *exchange, status int, cause string) {
	d.blame(x, 1)
	x.fail(status, cause)
}

// verifyMisses checks the items that missed the table, and reports whether it got to all.
func (d *desk) verifyMisses(x *exchange, t *table, misses int) bool {
	if d.flood.flooding(x.from, x.suspect) {
		return false
	}
	if !d.gate.reserve(x.from, misses) {
		d.metrics.shed.Add(float64(misses))
		return false
	}
	next, verified := 0, 0
	d.gate.run(x.from, misses, func(int) {
		for x.items[next].settled {
			next++
		}
		if it := &x.items[next]; !d.flood.flooding(x.from, x.suspect) {
			guesses := d.begin(t, it)
			// A CT client sends the head of every log that it knows, whether or not
			// this network does. Those that cost no check count as one at most.
			free := it.format != checkpoints && it.result.Reason == api.UnknownKey && guesses == 0 && next > 0
			if it.result.Status == api.Refused && !free {
				d.blame(x, max(guesses, 1))
			}
			verified++
		}
		next++
	})
	// By now the gate has begun the heads of other hand-ins too.
	var pacer clock.Pacer
	for i := range x.items {
		if pacer.Pace(); !d.finish(t, &x.items[i]) {
			d.blame(x, 1)
		}
	}
	d.metrics.verified.Add(float64(verified))
	d.metrics.shed.Add(float64(misses - verified))
	return verified == misses
}

// begin does the costly part of an item's check, and says how often it guessed the log wrong.
func (d *desk) begin(t *table, it *item) (guesses int) {
	var err error
	switch it.format {
	case ctJSON:
		var h head.Head
		h, guesses, err = d.openSTH(t.logs, it.raw)
		it.opening = head.Opened(h)
	case ctV2JSON:
		err = &head.Refusal{Reason: api.UnknownKey, Detail: "this network has no CT version 2 logs"}
	default:
		it.opening, err = d.batch.Begin(t.logs, it.raw)
	}
	if err != nil {
		it.result = resultOfRefusal(err)
	}
	return guesses
}

// finish decides an item whose check has begun well. It reports false if it refuses one.
func (d *desk) finish(t *table, it *item) bool {
	h, err := it.opening.Finish()
	if err != nil {
		it.result = resultOfRefusal(err)
	}
	if h.IsZero() {
		return err == nil
	}
	it.logTree, it.valid = logTreeOf(h), true
	if it.settled = d.backend.Settled(h); it.settled {
		t.add(it.spelling, h)
	} else {
		it.fresh = h
	}
	return true
}

func resultOfRefusal(err error) api.Result {
	refusal, ok := errors.AsType[*head.Refusal](err)
	if !ok {
		refusal = &head.Refusal{Reason: api.Malformed, Detail: err.Error()}
	}
	return api.Result{Status: api.Refused, Reason: refusal.Reason, Detail: refusal.Detail}
}

// acknowledge hands the valid heads to the backend and records its outcomes.
func (d *desk) acknowledge(ctx context.Context, x *exchange) {
	fresh, settled := make([]head.Head, 0, x.freshItems()), 0
	for i := range x.items {
		if it := &x.items[i]; it.settled {
			it.result.Status = api.Durable
			settled++
		} else if it.valid {
			fresh = append(fresh, it.fresh)
		}
	}
	switch {
	case len(fresh) > 0:
		d.admit(ctx, x, fresh, settled)
	case settled > 0:
		d.backend.Visit(x.client, settled)
	}
}

// passOn gives the valid heads to the backend when none may be acknowledged, so that
// a fork gets out all the same. It neither waits for the outcomes nor believes them.
func (d *desk) passOn(ctx context.Context, x *exchange) {
	d.acknowledge(ended(ctx), x)
	for i := range x.items {
		if it := &x.items[i]; it.valid {
			it.result = api.Result{Status: api.Retry}
		}
	}
}

// ended returns a ctx with which the backend mixes heads, and does not wait for their copies.
func ended(ctx context.Context) context.Context {
	ctx, cancel := context.WithCancel(ctx)
	cancel()
	return ctx
}

func (d *desk) admit(ctx context.Context, x *exchange, fresh []head.Head, settled int) {
	d.backend.Backlog(int(d.gate.backlog.Load()))
	outcomes := d.backend.Admit(ctx, x.client, fresh, settled)
	for i := range x.items {
		if it := &x.items[i]; it.isFresh() && len(outcomes) > 0 {
			it.result, outcomes = outcomes[0].result(), outcomes[1:]
		}
	}
}

func (o Outcome) result() api.Result {
	if o.Status != api.Refused {
		return api.Result{Status: o.Status}
	}
	return api.Result{
		Status: api.Refused,
		Reason: api.HeadRate,
		Detail: "this head does not fit in the log's budget of heads; hold the common head instead",
		Common: string(o.Common),
		Proof:  append(head.Proof{}, o.Proof...), // present even when empty
	}
}
