package cli

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"keelstone.example/treepollen/internal/shared/api"
)

func TestStatusReachesARelayBehindASite(t *testing.T) {
	for _, elsewhere := range []int{http.StatusOK, http.StatusNotFound} {
		site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/gossip"+api.CheckPath {
				_ = json.NewEncoder(w).Encode(api.Check{Status: api.Status{Name: "acme", Role: "relay", Ready: true}})
				return
			}
			w.WriteHeader(elsewhere)
			_, _ = io.WriteString(w, "the site")
		}))
		expectRun(t, "", 0, "acme (relay): ready", "status", site.URL+"/gossip")
		expectRun(t, "", 1, "answer", "status", site.URL)
		site.Close()
	}
}
