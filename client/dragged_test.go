package client_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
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
		if took := time.Since(began); took > 3*time.Minute {
			t.Errorf("the round takes %v, though the next relay is fast", took.Round(time.Second))
		}
	})
}

func TestASlowRelayGetsTheRestOfABacklogIfNoOtherAnswers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		net := network{"slow": honestRelay()}
		cfg := config(net.relays("slow", "dead"), "")
		cfg.Relays.HTTP.Transport = dragging{net, "slow"}
		c := open(t, cfg)
		for n := range int64(api.MaxHeads) {
			must.Do(c.Add(signer.Head(history.Tree(1 + n))))
		}
		if _, err := c.Pollinate(t.Context()); err != nil || len(net["slow"].got) != api.MaxHeads {
			t.Errorf("the relay has %d heads, and the round gives %v", len(net["slow"].got), err)
		}
	})
}
