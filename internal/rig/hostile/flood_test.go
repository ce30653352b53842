package hostile

import (
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/bubble"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/host"
	"keelstone.example/treepollen/internal/host/hosttest"
	"keelstone.example/treepollen/internal/peer"
)

func TestAChannelThatIsCutOffLeavesItsRateToTheOthers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := &Relay{config: Config{Targets: []string{"relay-1"}, From: time.Now()}}
		r.env = hosttest.New(t, 3, 0).Start("relay-0", func(host.Env) func(context.Context) { return nil })
		f := r.newFlood(1000, func() (shot, bool) { return shot{note: []byte("head")}, true })
		for channel, err := range map[string]error{"open": nil, "refusing": peer.ErrRefused, "cut off": errors.New("no connection")} {
			f.push(channel, func(context.Context, directory.Node, [][]byte) error { return err })
		}
		for _, job := range r.jobs {
			go job(t.Context())
		}
		time.Sleep(time.Minute)
		if rates := f.rates(); math.Abs(rates["open"]+rates["refusing"]-1000) > 10 || len(rates) != 2 {
			t.Errorf("delivered %v, want 1000 a second over two channels", rates)
		}
	})
}
