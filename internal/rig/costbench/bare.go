package main

import (
	"context"
	"errors"
	"time"
)

// spell is how long a server has the load before the other's turn. A shared
// machine's speed moves by a third from one second to the next.
const spell = 200 * time.Millisecond

// againstBare is a row that gives the same load to the yardstick and to a relay.
func againstBare(name, about string, newLoad func(*bench) load) row {
	return row{name, about, func(ctx context.Context, b *bench) ([]figure, error) {
		l, relay, bare := newLoad(b), b.relay, b.bare
		if l.tls != nil {
			relay, bare = b.relayTLS, b.bareTLS
		}
		if err := errors.Join(b.settle(ctx), warmUp(ctx, relay, l)); err != nil {
			return nil, err
		}
		base, got, err := b.alternate(ctx, bare, relay, l)
		return []figure{
			{"bare /s", base.rate()},
			{"relay /s", got.rate()},
			{"ratio", got.rate() / base.rate()},
			{"p99 ms", quantile(got.acknowledged, 0.99)},
			{"bare CPU µs", base.cpuEach()},
			{"relay CPU µs", got.cpuEach()},
			{"retries", float64(len(got.retried))},
		}, err
	}}
}

// alternate gives each server the load for b.duration, in spells.
func (b *bench) alternate(ctx context.Context, bare, relay target, l load) (base, got measurement, err error) {
	brief, forBare := *b, asBare(l)
	if b.profiles == "" { // a profile needs the load in one piece
		brief.duration = min(spell, b.duration)
	}
	forBare.proxy, l.proxy = new(proxy), new(proxy)
	defer forBare.proxy.close()
	defer l.proxy.close()
	for err == nil && got.elapsed < b.duration {
		first, firstErr := brief.measure(ctx, bare, forBare)
		second, secondErr := brief.measure(ctx, relay, l)
		base, got, err = base.plus(first), got.plus(second), errors.Join(firstErr, secondErr)
	}
	b.profilesSaved = brief.profilesSaved
	return base, got, err
}

func (m measurement) plus(more measurement) measurement {
	m.elapsed, m.cpu = m.elapsed+more.elapsed, m.cpu+more.cpu
	m.acknowledged, m.retried = append(m.acknowledged, more.acknowledged...), append(m.retried, more.retried...)
	return m
}
