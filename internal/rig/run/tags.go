package run

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/rig/plan"
	"keelstone.example/treepollen/internal/rig/scenario"
	"keelstone.example/treepollen/internal/rig/simlog"
)

// private is the kind of the honest heads that no node can poll. Only a client can have brought one
// into the network, so they are the checker's probes for durability and for the mix.
const private simlog.TagKind = "private"

func (m *machine) startTags(c *crew) {
	streams := slices.Clone(m.Plan.Tags)
	if m.Plan.Scenario.Load.PrivateRate > 0 {
		streams = append(streams, m.privateHeads())
	}
	for i, stream := range streams {
		c.start(func(ctx context.Context) { m.handOutTags(ctx, c, stream, i) })
	}
}

func (m *machine) privateHeads() plan.Tags {
	s := m.Plan.Scenario
	roomiest := slices.MaxFunc(m.Plan.Logs, func(a, b *plan.Log) int { return cmp.Compare(a.HeadsPerHour, b.HeadsPerHour) })
	return plan.Tags{Of: roomiest, Tags: scenario.Tags{By: private, For: s.Duration, Rate: s.Load.PrivateRate}}
}

// handOutTags gives each tag to another client, who hands it in once.
func (m *machine) handOutTags(ctx context.Context, c *crew, stream plan.Tags, serial int) {
	random, honest := m.Plan.Rand(fmt.Sprint("tags ", serial)), m.Plan.HonestRelays()
	first := random.IntN(len(honest))
	for i := range int(stream.Rate * stream.For.Seconds()) {
		at := stream.At.Duration + time.Duration(float64(i)/stream.Rate*float64(time.Second))
		client, relay := m.clients.Someone(random), cmp.Or(stream.Relay, honest[(first+i)%len(honest)])
		if !m.isMine(i) {
			continue
		}
		if !m.until(ctx, at) {
			return
		}
		c.start(func(context.Context) {
			note := m.tag(stream, m.zero.Add(at), int64(i+1)).Note
			m.records[0].Tag(note, string(stream.By))
			m.clients.Once(relay, client, note)
		})
	}
}

func (m *machine) tag(stream plan.Tags, at time.Time, n int64) simlog.Head {
	sim := m.logs[stream.Of]
	switch stream.By {
	case private:
		// Every other one takes the road of old heads. No log signs a head at just that moment and size.
		then := at.Add(-scenario.AgeAt(time.Minute, m.Plan.Rand(fmt.Sprint("private ", n)).Float64()))
		if n%2 == 0 && stream.Of.Growth > 0 && sim.SizeAt(then) > 0 {
			return sim.SignAt(sim.SizeAt(then)+1, then, fmt.Sprint("Private: ", n))
		}
		// Ahead of the tree, nothing covers it until the log catches up, so its custody matters.
		return sim.SignAt(sim.SizeAt(at)+1+n%max(1, int64(stream.Of.Growth)), at, fmt.Sprint("Private: ", n))
	case simlog.TagSize:
		return sim.Tag(stream.By, sim.HeadAt(m.zero.Add(-m.Plan.Scenario.Warmup.Duration/2)), n)
	case simlog.TagBackdated:
		return sim.Tag(stream.By, sim.HeadAt(m.epoch.Add(-2*time.Hour)), n)
	}
	return sim.Tag(stream.By, sim.HeadAt(at.Add(-mirrored)), n)
}
