package load

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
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
