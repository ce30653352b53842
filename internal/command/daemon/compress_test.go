package daemon

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"keelstone.example/treepollen/internal/machine/must"
)

func TestAnAuditorCompressesLongAnswers(t *testing.T) {
	g := newGuard(nil)
	server := httptest.NewUnstartedServer(g.wrap(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, strings.Repeat(r.RequestURI, 1000))
	})))
	server.Config.ConnContext = g.open
	server.Start()
	defer server.Close()
	for target, isLong := range map[string]bool{"/": false, "/v1/feed": true, "/v1/directory": true, "/v1/directory?after=1": true} {
		response, err := server.Client().Get(server.URL + target)
		must.Do(err)
		body := must.Get(io.ReadAll(response.Body))
		must.Do(response.Body.Close())
		if string(body) != strings.Repeat(target, 1000) || response.Uncompressed != isLong || !strings.HasPrefix(response.Header.Get("Content-Type"), "text/plain") {
			t.Errorf("%s: compressed %v, with %v: %.40q", target, response.Uncompressed, response.Header, body)
		}
	}
}
