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
func (d *desk) pollinate(ctx context.Context, x *exchange, withPollen bool) {
	for raw := range head.Split(x.body) {
		if len(x.items) == api.MaxHeads {
			d.refuseRequest(x, http.StatusRequestEntityTooLarge, tooManyHeads)
			return
		}
		x.items = append(x.items, item{format: checkpoints, raw: raw})
	}
	if len(x.items) == 0 {
		d.refuseRequest(x, http.StatusBadRequest, "the body holds no checkpoint")
		return
	}
	s := &noPollen
	if withPollen {
		s = d.snapshot()
	}
	if ticket, ok := d.decide(ctx, x, s.pollen); ok {
		if x.shed {
			s = &noPollen
		}
		x.writeResults(http.StatusUnprocessableEntity, s.pollen, s.checkpointMembers, ticket)
	}
}

// collect answers a ticket.
func (d *desk) collect(x *exchange) {
	var heads []api.Collected
	var known bool
	ticket := string(bytes.TrimSpace(x.body))
	switch {
	case ticket == "":
		x.fail(http.StatusBadRequest, `the body must be the "ticket" of a hand-in's answer`)
	case !d.collects.do(x.from, turnBytes, func() { heads, known = d.backend.Collect(ticket) }):
		x.failBusy()
	case !known:
		x.fail(http.StatusNotFound, "the ticket is unknown or forgotten; hand the heads in again")
	default:
		x.writeCollection(heads)
	}
}
