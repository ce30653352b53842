package client_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/knownbug"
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
	knownbug.Expect(t, "B9", proveBacklog(t, 2<<10))
}

// proveBacklog runs a round with a full hand-in of old heads. The error counts those that stay.
func proveBacklog(t *testing.T, rate int) (stay error) {
	bubble.Test(t, func(t *testing.T) {
		var verdicts []api.Collected
		newest, cfg := signer.Head(history.Tree(300)), config(network{}.relays("relay"), "")
		net := network{}
		cfg.Relays.HTTP.Transport = slowLink{net, rate}
		c := open(t, cfg)
		for n := range int64(api.MaxHeads) {
			if err := c.Add(signer.Head(history.Tree(1 + n))); err != nil {
				t.Fatal(err)
			}
		}
		for _, held := range c.Held() {
			verdicts = append(verdicts, api.Collected{State: api.Consistent, Common: cosigned(newest, auditorA, auditorB), Proof: history.Proof(held.Head.Size(), 300)})
		}
		net["relay"] = ticketing(collected(verdicts...))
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
