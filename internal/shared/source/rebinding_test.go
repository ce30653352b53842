package source

import (
	"errors"
	"net/http"
	"net/url"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
)

// The mock has no sockets. Its proxy gets another answer for the name than the guard did.
func TestARedirectsNameThatChangesItsAddressLeadsNoProxyInside(t *testing.T) {
	var symptom error
	log, checked := newLog(simlog.Tiles, 200), mockNames["cdn.test"][0]
	m := &mockNetwork{proxy: &url.URL{Scheme: "http", Host: "proxy.test"}, handler: func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Hostname() {
		case "log.test":
			http.Redirect(w, r, "http://cdn.test"+r.URL.Path, http.StatusFound)
		case checked:
			log.ServeHTTP(w, r)
		default:
			symptom = errors.New("the proxy looks the name up again, and asks an inner host")
			http.NotFound(w, r)
		}
	}}
	client := m.client()
	defer client.CloseIdleConnections()
	logs := must.Get(head.NewLogs([]head.LogConfig{{Origin: log.Origin(), Key: log.Key(), URL: "http://log.test/"}}))
	if _, _, err := New(logs.All()[0], client).Link(t.Context(), head.Tree{N: 7}, log.Tree(200)); err != nil && symptom == nil {
		t.Error(err)
	}
	knownbug.Expect(t, "K210", symptom)
}
