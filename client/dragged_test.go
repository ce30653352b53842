package client_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
)

// dragging begins each answer of one relay with spaces, which take most of a minute to come.
type dragging struct {
	network
	host string
}

func (d dragging) RoundTrip(req *http.Request) (*http.Response, error) {
	const rate = 4 << 10
	resp, err := d.network.RoundTrip(req)
	if err == nil && req.URL.Host == d.host {
		resp.Body = slowBody{io.NopCloser(io.MultiReader(strings.NewReader(strings.Repeat(" ", 50*rate)), resp.Body)), req.Context(), rate}
	}
	return resp, err
}

func TestARelayThatDragsItsAnswersHoldsNoBacklogForMinutes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		net := network{"slow": honestRelay(), "honest": honestRelay()}
		cfg := config(net.relays("slow", "honest"), "")
		cfg.Relays.HTTP.Transport = dragging{net, "slow"}
		c := open(t, cfg)
		for n := range int64(api.MaxHeads) {
			must.Do(c.Add(signer.Head(history.Tree(1 + n))))
		}
		began := time.Now()
		must.Get(c.Pollinate(t.Context()))
		var symptom error
		if took := time.Since(began); took > 3*time.Minute {
			symptom = fmt.Errorf("the round takes %v, though the next relay is fast", took.Round(time.Second))
		}
		knownbug.Expect(t, "K201", symptom)
	})
}
