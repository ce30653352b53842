package intake

import (
	"bytes"
	"context"
	"net/http"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/api"
)

const tooManyHeads = "a hand-in holds at most 256 heads"

// pollinate answers a hand-in of checkpoints.
func (d *desk) pollinate(ctx context.Context, x *exchange, asked wishes) {
	// A large body waits for its turn, or a flooder's connections would all be busy at once, and
	// custody's every step would queue behind them. If there is no room it may still hold a fork.
	if len(x.body) <= maxPooled || !d.checks.do(x.from, turnBytes, x.split) {
		x.split()
	}
	if len(x.items) > api.MaxHeads {
		d.refuseRequest(x, http.StatusRequestEntityTooLarge, tooManyHeads)
		return
	}
	if len(x.items) == 0 {
		d.refuseRequest(x, http.StatusBadRequest, "the body holds no checkpoint")
		return
	}
	s := &noPollen
	if asked.pollen && asked.allCosigners {
		s = d.fullSnapshot()
	} else if asked.pollen {
		s = d.snapshot()
	}
	if ticket, ok := d.decide(ctx, x, s.pollen); ok {
		if x.shed {
			s = &noPollen
		}
		x.beginResults(http.StatusUnprocessableEntity, s.pollen)
		x.answer = s.appendMembers(x.answer, func(common head.Head) bool { return !asked.brief || x.hasUseFor(common) })
		x.endResults(ticket)
	}
}

// hasUseFor reports whether the client can compare one of its heads with a common one:
// by a proof, or because both have one size. It may know a key that this relay does not.
func (x *exchange) hasUseFor(common head.Head) bool {
	for i := range x.items {
		if it := &x.items[i]; it.head.IsZero() || it.head.LogID() == common.LogID() && (it.result.Proof != nil || it.head.Size() == common.Size()) {
			return true
		}
	}
	return false
}

// split fills x.items from the body, up to one more than a hand-in may hold.
func (x *exchange) split() {
	for raw := range head.Split(x.body) {
		if x.items = append(x.items, item{format: checkpoints, raw: raw}); len(x.items) > api.MaxHeads {
			return
		}
	}
}

// collect answers a ticket, and returns the number of its heads.
func (d *desk) collect(x *exchange, asked wishes) int {
	var heads []api.Collected
	var known bool
	ticket := string(bytes.TrimSpace(x.body))
	skip, err := api.ParseSkip(asked.skip)
	switch {
	case err != nil:
		x.fail(http.StatusBadRequest, err.Error())
	case ticket == "":
		x.fail(http.StatusBadRequest, `the body must be the "ticket" of a hand-in's answer`)
	case !d.collects.do(x.from, turnBytes, func() { heads, known = d.backend.Collect(ticket, skip...) }):
		x.failBusy()
	case !known:
		return d.collectElsewhere(x, ticket, skip)
	default:
		x.answer = appendCollection(x.begin(http.StatusOK, jsonType), heads)
	}
	return len(heads)
}

// collectElsewhere waits outside the queue, which must not stand still for another relay.
func (d *desk) collectElsewhere(x *exchange, ticket string, skip []int) int {
	var got Collection
	var err error
	if d.elsewhere != nil {
		got, err = d.elsewhere(x.from, ticket, skip)
	}
	switch {
	case err != nil:
		x.fail(http.StatusServiceUnavailable, "the relay that gave this ticket cannot be asked now")
	case got.Body == nil:
		x.fail(http.StatusNotFound, api.UnknownTicket)
	default:
		x.answer = append(x.begin(http.StatusOK, jsonType), got.Body...)
	}
	return got.Heads
}
