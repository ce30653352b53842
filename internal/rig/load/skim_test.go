package load

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/record"
)

func TestProofsAreSkimmedByPlace(t *testing.T) {
	for body, want := range map[string]uint64{
		`{"heads":[{"status":"durable"},{"status":"durable","proof":[]},{"status":"durable","evidence":{"proofs":[[],[]]}}],"pollen":[]}`: 0b010,
		`{"heads":[{"state":"consistent","common":"a\":","proof":["x"]},{"state":"skipped"},{"state":"consistent","proof":[]}]}`:          0b101,
		``: 0,
	} {
		if got := (&attempt{response: response{body: []byte(body)}}).withProofs(); got != want {
			t.Errorf("%s: got %b", body, got)
		}
	}
}

func TestAHeadThatARelaySkipsUnaskedIsNotLetGo(t *testing.T) {
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `{"heads":[{"state":"skipped"},{"state":"skipped"}]}`)
	}))
	defer relay.Close()
	c, _ := newClients(t, oneLog, 1, func(int) string { return relay.URL })
	h := handIn{relay: c.relays[0], client: Addresses.Addr(), heads: make([][]byte, 2)}
	followed := &ticket{handIn: h, clients: c, proven: 0b01, fates: Fates{Taken: 2, LetGo: [6]int64{1}}}
	if followed.collect(); followed.fates.Released() != 1 {
		t.Errorf("%d heads are let go, and one has had a proof", followed.fates.Released())
	}
}

func TestEveryAuditedAnswerWithASkipIsRecorded(t *testing.T) {
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, map[string]string{
			"0":   `{"heads":[{"state":"skipped"},{"state":"consistent","proof":["second"]},{"state":"waiting"}]}`,
			"0,1": `{"heads":[{"state":"skipped"},{"state":"consistent","proof":["again"]},{"state":"skipped"}]}`,
		}[r.URL.Query().Get("skip")])
	}))
	defer relay.Close()
	c, dir := newClients(t, oneLog, 1, func(int) string { return relay.URL })
	h := handIn{relay: c.relays[0], client: Addresses.Addr(), heads: make([][]byte, 3), audited: true}
	audited := &ticket{handIn: h, clients: c, proven: 0b001, followed: []int{0, 1, 2}, fates: Fates{Taken: 3, LetGo: [6]int64{1}}}
	audited.collect()
	audited.collect()
	must.Do(h.relay.record.Flush())
	got := must.Get(record.Read(dir))
	if len(got.Links) != 1 || string(got.Blobs[got.Links[0].Proof]) != "second" {
		t.Errorf("the record has the proofs %+v", got.Links)
	}
	if len(got.Shapes) != 1 || got.Shapes[0].Complete || audited.fates.Released() != 2 || audited.states[0] != "consistent" {
		t.Errorf("after a skip of the wrong place, %d heads are let go, as %q, and the record has %+v", audited.fates.Released(), audited.states, got.Shapes)
	}
}
