package intake

import (
	"context"
	"net/http"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/api"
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
	t := d.table()
	if !d.decide(ctx, x, t, t.lookUp(x.items)) {
		return
	}
	var pollen []byte
	if withPollen {
		s := d.snapshot()
		d.link(x, s)
		pollen = s.checkpointsMember
	}
	x.writeResults(http.StatusUnprocessableEntity, pollen)
}

// writeResults encodes an api.Answer with one more member, already in JSON.
// The route chooses the HTTP status that stands for a refused head.
func (x *exchange) writeResults(refusedStatus int, member []byte) {
	x.status, x.contentType = http.StatusOK, jsonType
	x.answer = append(x.answer[:0], `{"heads":[`...)
	for i := range x.items {
		it := &x.items[i]
		if i > 0 {
			x.answer = append(x.answer, ',')
		}
		x.answer = it.appendResult(x.answer)
		switch {
		case it.result.Status == api.Retry:
			x.status = http.StatusServiceUnavailable
		case it.result.Status == api.Refused && x.status == http.StatusOK:
			x.status = refusedStatus
		}
	}
	x.answer = append(x.answer, ']')
	if member != nil {
		x.answer = append(append(x.answer, ','), member...)
	}
	x.answer = append(x.answer, "}\n"...)
}

// appendResult keeps encoding/json off the fast path, and off the overloaded one.
func (it *item) appendResult(b []byte) []byte {
	if it.result.Status == api.Refused {
		return appendJSON(b, it.result)
	}
	b = append(append(append(b, `{"status":"`...), it.result.Status...), '"')
	if it.proof != nil {
		b = append(append(b, `,"proof":`...), it.proof...)
	}
	return append(b, '}')
}
