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
	"keelstone.example/treepollen/internal/machine/knownbug"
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

// watchBesideAuditors runs a relay's watch for a time, on a machine whose clock has stepped like those of three auditors.
func watchBesideAuditors(t *testing.T, span time.Duration, machine func() time.Time) (follows bool) {
	cluster := hosttest.New(t, 3, 3)
	var watch stepWatch
	for _, name := range []string{"auditor-0", "auditor-1", "auditor-2", "relay-0"} {
		cluster.Start(name, func(env host.Env) func(context.Context) { watch = watchSteps(env, machine); return nil })
	}
	ctx, cancel := context.WithTimeout(t.Context(), span)
	defer cancel()
	return errors.Is(watch.awaitCorrection(ctx), errClockCorrected)
}

func TestACorrectedClockIsFollowedInTenMinutes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var symptom error
		if !watchBesideAuditors(t, 10*time.Minute, func() time.Time { return clock.Now().Add(time.Hour) }) {
			symptom = errors.New("the node is still an hour behind all machines")
		}
		knownbug.Expect(t, "K54", symptom)
	})
}

func TestAWildStepThatAuditorsShareForAnHourIsNotFollowed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var symptom error
		if watchBesideAuditors(t, time.Hour, func() time.Time { return clock.Now().AddDate(10, 0, 0) }) {
			symptom = errors.New("the node starts anew ten years ahead")
		}
		knownbug.Expect(t, "K54", symptom)
	})
}
