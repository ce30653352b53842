package hostile

import (
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestAChannelThatIsCutOffLeavesItsRateToTheOthers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := &Relay{config: Config{Targets: []string{"relay-1"}, From: time.Now()}}
		r.env = hosttest.New(t, 3, 0).Start("relay-0", func(host.Env) func(context.Context) { return nil })
		f := r.newFlood(1000, func() ([]byte, bool) { return []byte("head"), true })
		for channel, err := range map[string]error{"open": nil, "refusing": peer.ErrRefused, "cut off": errors.New("no connection")} {
			f.push(channel, r.config.Targets, func(context.Context, directory.Node, [][]byte) error { return err })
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
