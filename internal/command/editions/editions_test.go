package editions

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestNodesWithTwoEditionsUnderOneSerialComeTogether(t *testing.T) {
	for _, odd := range []string{"relay-2", "auditor-1"} {
		for _, oddHasLater := range []bool{false, true} {
			bubble.Test(t, func(t *testing.T) {
				c := hosttest.New(t, 6, 4, headtest.NewSigner("example.com/log").Config())
				spec := c.Directory().Spec()
				spec.Serial++
				earlier := must.Get(directory.SignAt(spec, hosttest.Key("keeper"), time.Now())).Bytes()
				spec.Timing.Lease = time.Minute
				later := must.Get(directory.SignAt(spec, hosttest.Key("keeper"), time.Now().Add(time.Hour))).Bytes()
				var nodes []host.Env
				for _, node := range spec.Nodes {
					env := c.Start(node.Name, func(env host.Env) func(context.Context) { return New(env).Run })
					if nodes = append(nodes, env); (node.Name == odd) == oddHasLater {
						must.Do(env.Directory.Offer(later))
					} else {
						must.Do(env.Directory.Offer(earlier))
					}
				}
				time.Sleep(4 * pause)
				for _, env := range nodes {
					if err := env.Directory.Settle(earlier); !errors.Is(err, directory.ErrNotNewer) || !bytes.Equal(env.Directory.Get().Bytes(), later) {
						t.Errorf("%s differed, and %s lacks the later edition; a replay of the earlier gave %v", odd, env.Self, err)
					}
				}
			})
		}
	}
}

func TestRelaysSettleTwoEditionsWithoutAnAuditor(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := hosttest.New(t, 5, 1, headtest.NewSigner("example.com/log").Config())
		spec := c.Directory().Spec()
		spec.Serial++
		earlier := must.Get(directory.SignAt(spec, hosttest.Key("keeper"), time.Now())).Bytes()
		later := must.Get(directory.SignAt(spec, hosttest.Key("keeper"), time.Now().Add(time.Hour))).Bytes()
		var relays []host.Env
		for _, node := range c.Directory().Relays() {
			env := c.Start(node.Name, func(env host.Env) func(context.Context) { return New(env).Run })
			relays = append(relays, env)
			must.Do(env.Directory.Offer(earlier))
		}
		must.Do(relays[0].Directory.Settle(later))
		time.Sleep(6 * pause)
		for _, env := range relays {
			if !bytes.Equal(env.Directory.Get().Bytes(), later) {
				t.Errorf("%s lacks the later edition", env.Self)
			}
		}
	})
}
