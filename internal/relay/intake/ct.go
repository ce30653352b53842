package intake

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/api"
)

// The two addresses of STH pollination. ct-honeybee and the early drafts send
// {"sths": [...]}; draft-ietf-trans-gossip-05 sends {"v1": [...], "v2": [...]},
// whose heads do not name their log. Both addresses take both, and answer in kind.
const (
	honeybeePath = "/.well-known/ct/v1/sth-pollination"
	gossipPath   = "/.well-known/ct-gossip/v1/sth-pollination"
)

var (
	errTooManySTHs = errors.New(tooManyHeads)
	errNoSTHList   = errors.New(`the body must be a JSON object with an array "sths", "v1" or "v2"`)
)

// pollinateCT answers a hand-in of CT heads in JSON. Its clients know no status
// but 200, so that stands for "nothing to try again".
func (d *desk) pollinateCT(ctx context.Context, x *exchange) {
	if len(x.body) > smallMessage && d.refuseFlooder(x) {
		return
	}
	var draft05 bool
	var err error
	if decode := func() { draft05, err = x.decodeSTHs(d.backend.Logs()) }; len(x.body) <= maxPooled {
		decode()
	} else if !d.checks.do(x.from, turnBytes, decode) {
		x.failBusy()
		return
	}
	switch {
	case errors.Is(err, errTooManySTHs):
		d.refuseRequest(x, http.StatusRequestEntityTooLarge, err.Error())
		return
	case err != nil:
		d.refuseRequest(x, http.StatusBadRequest, errNoSTHList.Error())
		return
	}
	if _, ok := d.decide(ctx, x, nil); !ok {
		return
	}
	if s := d.snapshot(); draft05 {
		x.writeCTResults(s.v1Member)
	} else {
		x.writeCTResults(s.sthsMember)
	}
}

// decodeSTHs fills x.items from the body, and says which form that had.
func (x *exchange) decodeSTHs(logs *head.Logs) (draft05 bool, err error) {
	if draft05, ok := x.decodePlainSTHs(logs); ok {
		return draft05, nil
	}
	clear(x.items)
	x.items = x.items[:0]
	var request struct{ STHs, V1, V2 sthList }
	if err := json.Unmarshal(bytes.TrimPrefix(x.body, []byte("\uFEFF")), &request); err != nil {
		return false, err
	}
	if request.STHs == nil && request.V1 == nil && request.V2 == nil {
		return false, errNoSTHList
	}
	if len(request.STHs)+len(request.V1)+len(request.V2) > api.MaxHeads {
		return false, errTooManySTHs
	}
	for _, raw := range slices.Concat(request.STHs, request.V1) {
		x.items = append(x.items, item{format: ctJSON, raw: raw, sth: parseSTH(logs, raw)})
	}
	for _, raw := range request.V2 {
		x.items = append(x.items, item{format: ctV2JSON, raw: raw})
	}
	return request.STHs == nil, nil
}

// decodePlainSTHs reads a body of one list of flat, well-formed heads. Package json takes longer over that than the rest of the hand-in.
func (x *exchange) decodePlainSTHs(logs *head.Logs) (draft05, ok bool) {
	rest, ok := cutTokens(x.body, "{", `"sths"`, ":", "[")
	if draft05 = !ok; draft05 {
		rest, ok = cutTokens(x.body, "{", `"v1"`, ":", "[")
	}
	for ok && len(x.items) < api.MaxHeads && bytes.HasPrefix(rest, []byte("{")) {
		raw := rest[:bytes.IndexByte(rest, '}')+1]
		it := item{format: ctJSON, raw: raw, sth: parseSTH(logs, raw)}
		if it.sth == nil {
			break
		}
		x.items = append(x.items, it)
		if after, isLast := cutTokens(rest[len(raw):], "]", "}"); isLast {
			return draft05, len(after) == 0
		}
		rest, ok = cutTokens(rest[len(raw):], ",")
	}
	return false, false
}

// cutTokens returns what follows some tokens of JSON and the white space around them.
func cutTokens(b []byte, tokens ...string) (rest []byte, ok bool) {
	const space = " \t\r\n"
	for _, token := range tokens {
		if b, ok = bytes.CutPrefix(bytes.TrimLeft(b, space), []byte(token)); !ok {
			return nil, false
		}
	}
	return bytes.TrimLeft(b, space), true
}

// A parsedSTH is a CT head that nobody has verified. It has a checkpoint if it names a known log.
type parsedSTH struct {
	head.STH
	checkpoint []byte
}

func parseSTH(logs *head.Logs, raw []byte) *parsedSTH {
	sth, err := head.ParseSTH(raw)
	if err != nil {
		return nil // Its check says why.
	}
	return &parsedSTH{sth, logs.Checkpoint(sth)}
}

// An sthList is a JSON array that stops decoding at the limit of a hand-in.
type sthList []json.RawMessage

func (l *sthList) UnmarshalJSON(data []byte) error {
	*l = sthList{}
	decoder := json.NewDecoder(bytes.NewReader(data))
	if open, _ := decoder.Token(); open != json.Delim('[') && open != nil { // Go clients write null for none
		return errNoSTHList
	}
	for decoder.More() {
		if len(*l) == api.MaxHeads {
			return errTooManySTHs
		}
		var raw json.RawMessage
		if err := decoder.Decode(&raw); err != nil {
			return err
		}
		*l = append(*l, raw)
	}
	return nil
}

// openSTH verifies a CT head in JSON, and says how often it guessed the log wrong.
func (d *desk) openSTH(logs *head.Logs, raw []byte) (h head.Head, guesses int, err error) {
	sth, err := head.ParseSTH(raw)
	if err != nil {
		return h, 0, err
	}
	if len(sth.LogID) > 0 {
		h, err = logs.OpenSTH(sth)
		return h, 0, err
	}
	for _, log := range d.likeliestFirst(logs, int64(sth.TreeSize)) {
		h, err = log.OpenSTH(raw)
		if err == nil {
			return h, guesses, nil
		}
		switch resultOfRefusal(err).Reason {
		case api.Malformed:
			return h, guesses, err
		case api.BadSignature:
			guesses++
		}
	}
	return h, guesses, &head.Refusal{Reason: api.UnknownKey, Detail: "no CT log of this network signed this head"}
}

// likeliestFirst orders the logs by how near their pollen is to a size. A head
// that does not name its log then costs one signature check, not one for each.
func (d *desk) likeliestFirst(logs *head.Logs, size int64) []*head.Log {
	pollen := d.backend.Pollen()
	distance := func(log *head.Log) int64 {
		grain, _ := pollen.Of(log.ID())
		return max(grain.Head.Size()-size, size-grain.Head.Size())
	}
	return slices.SortedFunc(slices.Values(logs.All()), func(a, b *head.Log) int {
		return cmp.Compare(distance(a), distance(b))
	})
}

func (x *exchange) writeCTResults(pollenMember []byte) {
	x.beginResults(http.StatusOK, nil)
	x.answer = append(x.answer, pollenMember...)
	x.endResults("")
}
