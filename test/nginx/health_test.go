package nginx

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/test/harness"
)

func TestTheSiteDoesNotAnswerForItsRelaysHealth(t *testing.T) {
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "the relay") }))
	defer relay.Close()
	site, _ := startSite(t, findNginx(t), relay.URL)
	answeredBySite := func(route string) error {
		status, answer := harness.Do(http.DefaultClient, must.Get(http.NewRequest(http.MethodGet, site+route, nil)))
		if status == http.StatusOK && string(answer) != "the relay" {
			return fmt.Errorf("%s gets 200 and %q", route, answer)
		}
		return nil
	}
	if err := answeredBySite(api.PollenPath); err != nil {
		t.Fatal(err)
	}
	if err := answeredBySite("/v1/status"); err != nil {
		t.Error(err)
	}
	relay.Close()
	if err := answeredBySite("/readyz"); err != nil {
		t.Error(err)
	}
}
