// Package offline keeps tests that know real logs' addresses from contacting them.
package offline

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"

	"keelstone.example/treepollen/internal/machine/must"
)

// Main runs a package's tests behind a proxy that fails the run at its first request. Go sends
// all requests there but those for loopback.
func Main(m *testing.M) {
	proxy := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(os.Stderr, "a test has tried to contact %q\n", r.Host)
		os.Exit(1)
	}))
	defer proxy.Close()
	for name, value := range map[string]string{"HTTP_PROXY": proxy.URL, "HTTPS_PROXY": proxy.URL, "NO_PROXY": "localhost"} {
		must.Do(os.Setenv(name, value))
	}
	m.Run()
}
