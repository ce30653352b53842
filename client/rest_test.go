package client_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
)

// busyRelay answers every hand-in with a Retry-After, and notes when it came.
func busyRelay(retryAfter string, asked *[]time.Time) *relay {
	return &relay{broken: func(w http.ResponseWriter, _ *http.Request) {
		*asked = append(*asked, time.Now())
		w.Header().Set("Retry-After", retryAfter)
		w.WriteHeader(http.StatusServiceUnavailable)
	}}
}

func TestAClientStaysAwayForAsLongAsARelayAsksAndARandomPartMore(t *testing.T) {
	for retryAfter, want := range map[string]time.Duration{"2": 2 * time.Second, "60": time.Minute, "86400": 2 * time.Minute} {
		bubble.Test(t, func(t *testing.T) {
			var asked []time.Time
			c := open(t, config(network{"busy": busyRelay(retryAfter, &asked)}.relays("busy"), ""), signer.Head(history.Tree(5)))
			for len(asked) < 20 {
				if _, err := c.Pollinate(t.Context()); err == nil {
					t.Fatal("a round in which no relay took the head gave no error")
				}
				time.Sleep(time.Second)
			}
			var gaps []time.Duration
			for i, at := range asked[1:] {
				gaps = append(gaps, at.Sub(asked[i]))
			}
			if least, most := slices.Min(gaps), slices.Max(gaps); least < want || most > want*3/2 || most-least < want/10 {
				t.Errorf("after Retry-After: %s, the client stayed away for %v to %v", retryAfter, least, most)
			}
		})
	}
}

func TestARelayThatRestsHoldsNoRoundUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var asked []time.Time
		c := open(t, config(network{"busy": busyRelay("60", &asked), "honest": honestRelay()}.relays("busy", "honest"), ""))
		began := time.Now()
		for size := range int64(4) {
			if err := c.Add(signer.Head(history.Tree(5 + size))); err != nil {
				t.Fatal(err)
			}
			if _, err := c.Pollinate(t.Context()); err != nil {
				t.Error(err)
			}
		}
		if len(asked) != 1 || time.Since(began) > 0 {
			t.Errorf("the busy relay was asked %d times, in %v", len(asked), time.Since(began))
		}
	})
}
