package intake

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"net/http"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/api"
)

const encodedHash = 44

// The common answers are written by hand: encoding/json takes longer over a proof
// than the mirror takes to build it.

// beginResults encodes the heads of an api.Answer. More members may follow before endResults.
// The route chooses the HTTP status that stands for a refused head.
func (x *exchange) beginResults(refusedStatus int, pollen *Pollen) {
	b := append(x.begin(http.StatusOK, jsonType), `{"heads":[`...)
	for i := range x.items {
		result := &x.items[i].result
		b = appendResult(appendComma(b, i), &x.items[i], pollen)
		switch {
		case result.Status == api.Retry:
			x.status = http.StatusServiceUnavailable
		case result.Status == api.Refused && x.status == http.StatusOK:
			x.status = refusedStatus
		}
	}
	b = append(b, ']')
	x.answer = b
}

func (x *exchange) endResults(ticket string) {
	if ticket != "" {
		x.answer = appendText(append(x.answer, `,"ticket":`...), ticket)
	}
	x.answer = append(x.answer, "}\n"...)
}

func appendResult(b []byte, it *item, pollen *Pollen) []byte {
	r := &it.result
	if r.Status == api.Refused || r.Evidence != nil || r.OverBudget {
		return appendJSON(b, *r)
	}
	b = append(append(append(b, `{"status":"`...), r.Status...), '"')
	if r.Proof == nil {
		return append(b, '}')
	}
	grain, _ := pollen.Of(it.head.LogID())
	if ready, ok := grain.Proofs[it.head.Tree()]; ok {
		return append(append(b, ready.member...), '}')
	}
	return append(appendProof(b, r.Proof), '}')
}

// A Collection is the encoded answer to a ticket, or zero if that is unknown.
type Collection struct {
	Body  []byte `cbor:",omitzero"`
	Heads int    `cbor:",omitzero"`
}

// NewCollection encodes an answer that another relay will send.
func NewCollection(heads []api.Collected) Collection {
	return Collection{appendCollection(nil, heads), len(heads)}
}

func appendCollection(b []byte, heads []api.Collected) []byte {
	b = append(b, `{"heads":[`...)
	for i, c := range heads {
		if b = appendComma(b, i); c.Reason != "" || c.Evidence != nil {
			b = appendJSON(b, c)
			continue
		}
		if b = appendText(append(b, `{"state":`...), c.State); c.Common != "" {
			b = appendText(append(b, `,"common":`...), c.Common)
		}
		b = append(appendProof(b, c.Proof), '}')
	}
	return append(b, "]}\n"...)
}

// proofBytes is the most that appendProof adds.
func proofBytes(proof head.Proof) int {
	return len(`,"proof":[]`) + len(proof)*(encodedHash+len(`"",`))
}

// appendProof adds the member "proof", unless there is no proof.
func appendProof(b []byte, proof head.Proof) []byte {
	if proof == nil {
		return b
	}
	b = append(b, `,"proof":[`...)
	for i := range proof {
		b = append(base64.StdEncoding.AppendEncode(append(appendComma(b, i), '"'), proof[i][:]), '"')
	}
	return append(b, ']')
}

// appendText adds valid UTF-8 as a JSON string.
func appendText(b []byte, text string) []byte {
	start := len(b)
	b = append(b, '"')
	for i := range len(text) {
		switch c := text[i]; {
		case c == '\n':
			b = append(b, `\n`...)
		case c < ' ' || c == '"' || c == '\\':
			return appendJSON(b[:start], text)
		default:
			b = append(b, c)
		}
	}
	return append(b, '"')
}

func appendComma(b []byte, index int) []byte {
	if index > 0 {
		return append(b, ',')
	}
	return b
}

// appendJSON encodes one of the API's own types, which cannot fail.
func appendJSON(b []byte, value any) []byte {
	out := bytes.NewBuffer(b)
	encoder := json.NewEncoder(out)
	encoder.SetEscapeHTML(false) // A log could make six bytes of each one in its heads.
	if err := encoder.Encode(value); err != nil {
		panic(err)
	}
	return bytes.TrimSuffix(out.Bytes(), []byte("\n"))
}
