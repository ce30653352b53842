package mix

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/hop"
	"keelstone.example/treepollen/internal/shared/receipt"
)

// shun is how long an exit prefers other upstream nodes to one that did not answer.
const shun = 5 * time.Second

// exit is the last relay of a road.
type exit struct {
	*stage
	submit *hop.Sender
	// failed has the time of each upstream node's last failure.
	failed sync.Map
	// detours has the heads that are with an upstream relay now.
	detours sync.Map
}

type detour struct {
	head head.ID
	to   string
}

func newExit(m *Mix) *exit {
	return &exit{stage: newStage(m, hop.Pass), submit: hop.NewSender(m.env, hop.Submit)}
}

// handOver gives a step's heads to an auditor or, if there is none, to a relay nearer to one.
func (x *exit) handOver(ctx context.Context, items []hop.Item) {
	auditors, relays := x.mix.hooks.Upstream()
	sender, to := x.submit, ""
	switch {
	case len(auditors) > 0:
		to = x.draw(auditors)
	case len(relays) > 0:
		sender, to = x.mix.pass, x.draw(relays)
		items = x.withoutCircles(items, to)
	default:
		for _, item := range items {
			item.Done(receipt.Receipt{}, false)
		}
		return
	}
	x.mix.calls.Go(func() {
		if send(ctx, sender, to, items) != nil {
			x.failed.Store(to, time.Now())
		}
	})
}

// probe asks an upstream node whether it keeps up. It shuns none, since only heads make one fail.
func (x *exit) probe(ctx context.Context) (keepsUp, asked bool) {
	names, relays := x.mix.hooks.Upstream()
	sender := x.submit
	if len(names) == 0 {
		names, sender = relays, x.mix.pass
	}
	if len(names) == 0 {
		return false, false
	}
	return sender.KeepsUp(ctx, names[rand.IntN(len(names))]), true
}

func (x *exit) draw(names []string) string {
	good := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		found, _ := x.failed.Load(name)
		at, _ := found.(time.Time)
		return time.Since(at) < shun
	})
	if len(good) == 0 {
		good = names
	}
	return good[rand.IntN(len(good))]
}

// withoutCircles drops the heads that are with that relay already. While routes change, two
// relays may each take the other to be nearer to an auditor.
func (x *exit) withoutCircles(items []hop.Item, to string) (rest []hop.Item) {
	for _, item := range items {
		key, done := detour{receipt.SubjectOf(item.Head), to}, item.Done
		if _, there := x.detours.LoadOrStore(key, true); there {
			done(receipt.Receipt{}, false)
			continue
		}
		item.Done = func(r receipt.Receipt, ok bool) {
			x.detours.Delete(key)
			done(r, ok)
		}
		rest = append(rest, item)
	}
	return rest
}
