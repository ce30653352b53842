package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"keelstone.example/treepollen/internal/machine/clock"
	clients "keelstone.example/treepollen/internal/rig/load"
	"keelstone.example/treepollen/internal/rig/scenario"
	"keelstone.example/treepollen/internal/shared/api"
)

const pollenPath = api.PollinatePath + "?pollen=1&brief=1"

// measureTarget gives one relay the traffic that the network is made for, at a fixed rate: heads
// of every age, a proof for each, and a new connection for each hand-in and each collect.
func measureTarget(ctx context.Context, b *bench) error {
	relay, err := b.startAtRelay(ctx)
	if err != nil {
		return err
	}
	v := &visits{addr: relay.addr}
	l := &load{each: headsPerHandIn, next: b.world.ofEveryAge, dial: func(int) sender { return v.sender(ctx) }}
	run := func(length time.Duration) (tally, error) {
		return l.run(ctx, 8*busyHeads, float64(b.rate*headsPerHandIn), length)
	}
	if _, err := run(2 * warmTime); err != nil {
		return err
	}
	_, err = b.watch(ctx, relay, func() (tally, error) { return run(b.duration) })
	err = errors.Join(err, v.collecting.Wait())
	b.note("%.2f collects a hand-in, %.1f%% of heads proven",
		float64(v.collects.Load()*headsPerHandIn)/float64(v.taken.Load()), 100*float64(v.proven.Load())/float64(v.taken.Load()))
	return err
}

// ofEveryAge makes a hand-in from some of the logs.
func (w *world) ofEveryAge() (body []byte) {
	logs := w.all()
	for _, i := range rand.Perm(len(logs))[:headsPerHandIn] {
		body = append(body, logs[i].HeadAt(time.Now().Add(-scenario.AgeAt(scenario.Youngest, rand.Float64()))).Note...)
	}
	return body
}

// visits are clients that follow their tickets.
type visits struct {
	addr                    string
	collecting              errgroup.Group
	taken, proven, collects atomic.Int64
}

func (v *visits) sender(ctx context.Context) sender {
	c := newClient(v.addr)
	c.once = true
	return c.checked(pollenPath, func(status int, body []byte) (int, error) {
		var answer api.Answer
		if err := json.Unmarshal(body, &answer); err != nil {
			return 0, err
		}
		taken, err := countResults(headsPerHandIn, status, answer)
		if taken < headsPerHandIn {
			return taken, err
		}
		v.taken.Add(headsPerHandIn)
		if answer.Ticket != "" {
			v.collecting.Go(func() error { return v.collect(ctx, answer.Ticket) })
		} else if !slices.ContainsFunc(answer.Heads, func(r api.Result) bool { return r.Proof == nil }) {
			v.proven.Add(headsPerHandIn)
		}
		return taken, nil
	})
}

func (v *visits) collect(ctx context.Context, ticket string) error {
	answered, proven := time.Now(), 0
	for _, after := range clients.CollectAt {
		if proven == headsPerHandIn || !clock.Sleep(ctx, time.Until(answered.Add(after))) {
			break
		}
		c := newClient(v.addr)
		c.once = true
		v.collects.Add(1)
		now, err := c.checked(api.CollectPath, countConsistent)([]byte(ticket))
		if proven = max(proven, now); err != nil {
			return err
		}
	}
	v.proven.Add(int64(proven))
	return nil
}

func countConsistent(status int, body []byte) (consistent int, err error) {
	if status == http.StatusNotFound || status == http.StatusServiceUnavailable {
		return 0, nil
	}
	var collection api.Collection
	if err := json.Unmarshal(body, &collection); err != nil {
		return 0, err
	}
	for _, c := range collection.Heads {
		if c.State == api.Consistent {
			consistent++
		} else if c.State != api.Waiting && c.State != api.Held {
			return 0, fmt.Errorf("an honest head is %q", c.State)
		}
	}
	return consistent, nil
}
