package daemon

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
)

func TestANodeStartsAnewOnlyForAStepThatLastsAndThatOtherMachinesShare(t *testing.T) {
	const day, year = 24 * time.Hour, 365 * 24 * time.Hour
	for name, c := range map[string]struct {
		step, lasts time.Duration
		// others says how far the machines that answer are from the node's clock.
		others  []time.Duration
		follows bool
	}{
		"a year behind at the start": {year, day, []time.Duration{year, year, 0}, true},
		"a year ahead at the start":  {-year, day, []time.Duration{-year}, true},
		"a wild step":                {year, day, []time.Duration{0, 0, year}, false},
		"a wild step of all, mended": {year, 10 * time.Minute, []time.Duration{year, year, year}, false},
		"nobody answers":             {year, day, nil, false},
		"a small step":               {time.Minute, day, []time.Duration{time.Minute}, false},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				cluster, began := hosttest.New(t, 3, 3), time.Now()
				start := func(name string, step time.Duration) (watch stepWatch) {
					cluster.Start(name, func(env host.Env) func(context.Context) {
						watch = watchSteps(env, func() time.Time {
							if time.Since(began) > c.lasts {
								return clock.Now()
							}
							return clock.Now().Add(step)
						})
						return nil
					})
					return watch
				}
				for i, step := range c.others {
					start(fmt.Sprint("auditor-", i), step)
				}
				ctx, cancel := context.WithTimeout(t.Context(), 31*time.Minute)
				defer cancel()
				err := start(cluster.Directory().Relays()[0].Name, c.step).awaitCorrection(ctx)
				if errors.Is(err, errClockCorrected) != c.follows {
					t.Errorf("after %v, the watch ends with %v", time.Since(began), err)
				}
			})
		})
	}
}
