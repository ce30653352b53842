package client_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
)

// slowLink delivers answers at so many bytes a second.
type slowLink struct {
	network
	rate int
}

func (l slowLink) RoundTrip(req *http.Request) (*http.Response, error) {
	resp, err := l.network.RoundTrip(req)
	if err == nil {
		resp.Body = slowBody{resp.Body, req.Context(), l.rate}
	}
	return resp, err
}

// slowBothWays is as slow for requests, and has the relay give each a ticket of its own.
type slowBothWays struct{ slowLink }

func (l slowBothWays) RoundTrip(req *http.Request) (*http.Response, error) {
	body, err := io.ReadAll(slowBody{req.Body, req.Context(), l.rate})
	if err != nil {
		return nil, err
	}
	req.Body = io.NopCloser(bytes.NewReader(body))
	l.network[req.URL.Host].ticket += "+"
	return l.slowLink.RoundTrip(req)
}

type slowBody struct {
	io.ReadCloser
	ctx  context.Context
	rate int
}

func (b slowBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p[:min(len(p), b.rate)])
	select {
	case <-b.ctx.Done():
		return 0, context.Cause(b.ctx)
	case <-time.After(time.Duration(n) * time.Second / time.Duration(b.rate)):
		return n, err
	}
}

func TestABacklogIsProvenOverASlowLink(t *testing.T) {
	if err := proveBacklog(t, 16<<10); err != nil {
		t.Error(err)
	}
}

func TestABacklogIsProvenOverAVerySlowLink(t *testing.T) {
	if err := proveBacklog(t, 2<<10); err != nil {
		t.Error(err)
	}
}

// proveBacklog runs a round with a full hand-in of old heads. The error counts those that stay.
func proveBacklog(t *testing.T, rate int) (stay error) {
	bubble.Test(t, func(t *testing.T) {
		newest, cfg := signer.Head(history.Tree(300)), config(network{}.relays("relay"), "")
		net := network{}
		cfg.Relays.HTTP.Transport = slowBothWays{slowLink{net, rate}}
		c := open(t, cfg)
		for n := range int64(api.MaxHeads) {
			if err := c.Add(signer.Head(history.Tree(1 + n))); err != nil {
				t.Fatal(err)
			}
		}
		tickets := map[string][]api.Collected{}
		net["relay"] = ticketing(func(w http.ResponseWriter, r *http.Request) {
			collected(tickets[string(must.Get(io.ReadAll(r.Body)))]...)(w, r)
		})
		net["relay"].say = func(h head.Head) api.Result {
			r := net["relay"]
			tickets[r.ticket] = append(tickets[r.ticket], api.Collected{State: api.Consistent, Common: cosigned(newest, auditorA, auditorB), Proof: history.Proof(h.Size(), 300)})
			return api.Result{Status: api.Durable}
		}
		if _, err := c.Pollinate(t.Context()); err != nil {
			t.Error(err)
		}
		if n := len(c.Held()); n > 0 {
			stay = fmt.Errorf("%d heads stay", n)
		}
	})
	return stay
}

func TestARelayCannotDragItsAnswerOutForLong(t *testing.T) {
	for rate, limit := range map[int]time.Duration{1 << 10: client.DefaultTimeout, 4 << 10: time.Minute} {
		bubble.Test(t, func(t *testing.T) {
			relays, start := network{}.relays("relay"), time.Now()
			relays.HTTP.Transport = slowLink{network{"relay": answering(http.StatusOK, strings.Repeat(" ", 1<<20))}, rate}
			if _, err := relays.Submit(t.Context(), [][]byte{public.Bytes()}); err == nil || time.Since(start) > limit {
				t.Errorf("at %d bytes a second, after %v: %v", rate, time.Since(start), err)
			}
		})
	}
}

func TestALongRequestHasTimeToCrossASlowUplink(t *testing.T) {
	large := signer.Sign(history.Tree(10), strings.Repeat("x", 3200)) // as long as one with ML-DSA
	for _, c := range []struct {
		heads, rate int
		arrives     bool
		within      time.Duration
	}{{8, 2 << 10, true, 15 * time.Second}, {1, 1, false, client.DefaultTimeout}, {api.MaxHeads, 1, false, 20 * time.Second}} {
		bubble.Test(t, func(t *testing.T) {
			relays, start := network{}.relays("relay"), time.Now()
			relays.HTTP.Transport = slowBothWays{slowLink{network{"relay": ticketing(nil)}, c.rate}}
			if _, err := relays.Submit(t.Context(), slices.Repeat([][]byte{large}, c.heads)); (err == nil) != c.arrives || time.Since(start) > c.within {
				t.Errorf("%+v, after %v: %v", c, time.Since(start), err)
			}
		})
	}
}

func TestAnAnswerDoesNotShareItsTimeoutWithTheRequest(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		relays, answer := network{}.relays("relay"), `{"heads": [{"status": "durable"}]}`+strings.Repeat(" ", 16<<10)
		relays.HTTP.Transport = slowBothWays{slowLink{network{"relay": answering(http.StatusOK, answer)}, 2000}}
		if _, err := relays.Submit(t.Context(), [][]byte{signer.Sign(history.Tree(10), strings.Repeat("x", 3800))}); err != nil {
			t.Error(err)
		}
	})
}
