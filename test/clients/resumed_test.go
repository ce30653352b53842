package clients

import (
	"encoding/pem"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestNoTLSTicketLinksTheRequestsOfJavaScriptClients(t *testing.T) {
	var requests, resumed atomic.Int64
	relay := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if requests.Add(1); r.TLS.DidResume {
			resumed.Add(1)
		}
		w.Header().Set("Connection", "close")
		http.NotFound(w, r)
	}))
	defer relay.Close()
	certificate := filepath.Join(t.TempDir(), "relay.pem")
	must.Do(os.WriteFile(certificate, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: relay.Certificate().Raw}), 0o600))
	t.Setenv("NODE_EXTRA_CA_CERTS", certificate)
	runInNode(t, `import { Client } from "./treepollen.js";
		for (let i = 0; i < 3; i++) await new Client({ keeper: "A".repeat(43) + "=", directory: "`+relay.URL+`", timeout: 60_000 }).refresh().catch(() => {});`)
	if requests.Load() != 3 {
		t.Fatalf("the relay got %d requests", requests.Load())
	}
	if resumed.Load() > 0 { // Node forgets a ticket when it collects garbage.
		knownbug.Allow(t, "K735", errors.New("a new client shows the ticket that the relay gave another"))
	}
}
