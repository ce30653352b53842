package main

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"keelstone.example/treepollen/internal/shared/api"
)

const (
	overloadFactor = 3
	// overloadHeads are in flight at most, on nearly as many connections as a relay accepts.
	overloadHeads = 1800 * headsPerHandIn
	// calmRate is enough heads a second for crowds, and calmTime for some forks.
	calmRate, calmTime = 2000, 4 * time.Second
)

// An overload offers a relay three times the rate that it has just sustained.
type overload struct{ nginx bool }

func (o overload) measure(ctx context.Context, b *bench) error {
	relay, err := b.startAtRelay(ctx)
	if err != nil {
		return err
	}
	door := relay.addr
	if o.nginx {
		if door, err = b.startNginx(ctx, relay.addr); err != nil {
			return err
		}
	}
	var sampled sample
	direct := b.unseenLoad(b.relays[:1], b.world.notes, &sampled)
	_, err = direct.run(ctx, busyHeads, calmRate, 2*calmTime) // By then the mirrors reach back to the forks' sizes.
	if err = errors.Join(err, b.forkDuring(ctx, door, func() error {
		_, err := direct.run(ctx, busyHeads, calmRate, calmTime)
		return err
	})); err != nil {
		return err
	}
	inFlight, err := direct.climb(ctx, b)
	if err != nil {
		return err
	}
	sustained, err := direct.run(ctx, inFlight, 0, min(b.duration, 10*time.Second))
	if err != nil {
		return err
	}
	flood := &load{each: direct.each, next: direct.next, dial: func(connection int) sender {
		c := newClient(door)
		if o.nginx { // It names a visitor by the connection's address.
			c.from = netip.AddrFrom4([4]byte{127, byte(1 + connection%250), byte(connection / 250), 1})
		}
		return sampled.from(c.checked(api.PollinatePath, checkResults(direct.each)))
	}}
	if err := b.forkDuring(ctx, door, func() error {
		got, err := b.watch(ctx, relay, func() (tally, error) {
			return flood.run(ctx, overloadHeads, overloadFactor*sustained.rate(), b.duration)
		})
		b.note("offered %.1f and took %.2f times the sustained %.0f", float64(got.offered)/got.elapsed.Seconds()/sustained.rate(),
			got.rate()/sustained.rate(), sustained.rate())
		return err
	}); err != nil {
		return err
	}
	return b.drain(ctx, &sampled)
}

// forkDuring hands in one fork after another while work runs, and notes how long they took to get out.
func (b *bench) forkDuring(ctx context.Context, door string, work func() error) error {
	var took []time.Duration
	working, stop := context.WithCancel(ctx)
	var forking errgroup.Group
	forking.Go(func() error {
		for ; working.Err() == nil; time.Sleep(time.Second) {
			exposure, err := b.expose(ctx, door)
			if took = append(took, exposure); err != nil {
				return err
			}
		}
		return nil
	})
	err := work()
	stop()
	err = errors.Join(err, forking.Wait())
	b.note("%d forks out in %.0f ms at the median and %.0f at worst", len(took), quantile(took, 0.5), quantile(took, 1))
	return err
}

// expose hands in a head that conflicts with every mirror, in one of the flooded logs, until it is
// acknowledged. It returns the time from the first try until the last auditor had evidence.
func (b *bench) expose(ctx context.Context, door string) (time.Duration, error) {
	log, c := b.world.notes[0], newClient(door)
	defer c.close()
	size := log.SizeAt(time.Now().Add(-5 * time.Second))
	fork := log.Fork(strconv.FormatInt(time.Now().UnixNano(), 10), size-1).Sign(size)
	start := time.Now()
	if err := eventually(ctx, func() error {
		taken, err := c.checked(api.PollinatePath, checkResults(1))(fork.Note)
		if err == nil && taken == 0 {
			err = errors.New("a fork gets only \"retry\"")
		}
		return err
	}); err != nil {
		return 0, err
	}
	for _, auditor := range b.auditors {
		if err := eventually(ctx, func() error {
			var found api.Heads
			err := auditor.getJSON(fmt.Sprintf("/v1/heads?origin=%s&size=%d", url.QueryEscape(log.Origin()), fork.Size), &found)
			if !slices.Contains(found.Heads, api.HeldHead{Checkpoint: string(fork.Note), Verdict: api.Conflicting}) {
				err = errors.Join(fmt.Errorf("%s has not proven a fork", auditor.Name), err)
			}
			return err
		}); err != nil {
			return 0, err
		}
	}
	return time.Since(start), nil
}
